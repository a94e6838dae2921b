# DBD::MariaDB got 9001 for values that it reads correctly

- **Found by** an independent tester (a model).
- **Symptom.** It did after `MEDIUMINT` or `YEAR` became `INT`, and for '5' after `INT` became `VARCHAR`.
- **Cause.** [The check](perl-cached-result-types.md) used the range of the SQL type, and refused all strings.
- **Fix.** It uses the range of the driver's buffer, and accepts a string that the conversion leaves unchanged.
- **Test.** `CachedColumnTypesTest`.
- **Cost.** None: the same values are decoded.
