# A replica that converted a column first gave truncated text

Found by an independent tester (a model), after `mysql-errant-ddl-shifts-values.md`. Its snapshot had 'caf' for 'café au lait'.

**Cause.** The compared layouts had no character sets.

**Fix.** They have, and the decoded values of differing columns are compared.

**Test.** `MysqlDivergenceTest.textInAnotherCharacterSetIsDetectedBeforeThePrimarysConversion`. **Cost.** Not measured: that comparison decodes every written value.
