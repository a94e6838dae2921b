# Two faults with character sets in expressions

| Symptom | Found by | Cause | Fix | Test |
|---|---|---|---|---|
| A revert of `CONVERT(s USING 'latin1')` was invalid SQL | An independent tester (a model) | Every string got an introducer | A string after `USING`, `CHARSET`, `CHARACTER SET` or `COLLATE` is recorded as a name. Earlier text is refused. | `SeededExpressionTest` |
| `ALTER TABLE t CHARSET utf16` passed the check, and doubled `LENGTH(CONCAT(n))` | `SeededRevertTest`, seed 46 | MySQL rewrites expressions for a default character set that is no superset of ASCII | It is breaking for a table with expressions, and its revert is refused. | `MysqlScriptAnalysisTest` |

**Cost.** Such a change needs `--allow-breaking`, and the reverts above are refused. The time was not measured.
