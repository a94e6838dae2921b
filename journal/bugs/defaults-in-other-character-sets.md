# Mirrors got wrong fill values, or the converter threw

Found by independent testers (models), and by a matrix of defaults.

- Symptom: `INT DEFAULT (0x31)`, `_binary'1'` and binary defaults in cp1251 gave other values than MySQL's, and `(N'é')` in latin1 stopped the shard.
  Narrowing text with trailing tabs, and replacing an `ENUM` label by an accent-equal one, made the converter throw.
- Cause: a literal was text, although its bytes depend on the introducer and on two character sets of the session. The converter cut only spaces,
  and compared labels by case alone in most collations.
- Fix: `StringLiterals` and `ColumnResolver.resolveEncoding` apply MySQL's rules to both forms of a default. All trailing whitespace is cut. A replaced
  label is marked unless its collation is known.
- Test: `DefaultMatrixTest`, `UnusualStatementsTest`. `SeededFollowTest` again generates a changed type under an expression, `CREATE TABLE ... SELECT` of any
  defaults, `explicit_defaults_for_timestamp`, `DROP DEFAULT` of a `TIMESTAMP`, row formats and invalid dates.
- Still outside the generator: `CONVERT TO` together with an added `UNIQUE` column of 255 or more characters. With no Schemalog running, 14 of 1,114 random conversions that add
  a text column ended mysqld 8.4.2 with signal 11, all with a `VARCHAR(20000) UNIQUE`. A replay of seed 91065 did so with a `CHAR(255) UNIQUE`. The other forms have a test method of their own.
  The test accepts the stop at labels that
  MySQL makes invalid text. Longer runs found two seeds in which only the spelling of an expression differs, which the manual describes.
- The restored cases showed that a revert from `YEAR` left `n <> 1977` for `n <> 77`. It is now refused (`SeededRevertTest`).
- Cost: a query for a literal outside UTF-8.
