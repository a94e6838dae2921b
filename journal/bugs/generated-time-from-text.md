# Treat a time generated from text as zone-dependent

Found by an independent tester (a model).

- Symptom: a rollout shifted a DATETIME generated from ISO 8601 text.
- Cause: MySQL converts text with an offset in the session time zone.
- Fix: copying or indexing such a column is breaking, and a copy refuses readers.
- Test: `MysqlScriptAnalysisTest`.
- Cost: also applies to text without an offset. Speed was not measured.
