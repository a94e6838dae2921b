# A revert replaced ENUM and SET values

An independent tester (a model) saw a revert without `--allow-breaking` turn the label `'2'` into the second label, and `'MB'` into `'Mb'`.

The check under the table lock left labels to strict mode. But MySQL reads a missing label of digits as an index or a bit mask, and matches
others by the new collation. Labels are now compared exactly. One is left to strict mode only if it is not a number, the collation stays,
and the revert adds no label.

Test: `RevertFormsTest`. Cost: the other reverts of labels lock the table, and so are refused past 3 s.
