# An index lacked its prefix after SET became VARCHAR

Found by a seeded comparison with MySQL.

- Symptom: MySQL had `KEY (a(1))`, and Schemalog `KEY (a)`.
- Cause: MySQL takes the packed key of an `ENUM` or `SET` for a prefix, unless it has as many bytes as the longest value.
- Fix: `IndexListBuilder` applies that rule.
- Test: `UnusualStatementsTest.keepsTheKeyLengthOfAFormerSet`.
- Cost: none known.
