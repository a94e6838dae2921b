# DBD::MariaDB got 9001 for values that it reads correctly

- **Found by** an independent tester (a model).
- **Symptom.** It did after `MEDIUMINT` or `YEAR` became `INT`, and for '5' after `INT` became `VARCHAR`, or 19.99 after `FLOAT(7,2)` became `DECIMAL`.
- **Cause.** [The check](perl-cached-result-types.md) used the range of the SQL type, and refused all strings.
- **Fix.** It uses the range of the driver's buffer, and accepts a value whose text the conversion leaves unchanged.
- **Test.** `CachedColumnTypesTest`.
- **Cost.** None: the same values are decoded.
