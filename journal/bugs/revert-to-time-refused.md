# A revert to `TIME` refused `'12:30'`

**Found by** an independent tester (a model).

**Cause.** The scan for values that MySQL would reject knew only `H:MM:SS` below 800 hours.

**Fix.** It also knows times without seconds, with days or without colons, up to 838:59:59.

The first version also passed trailing spaces, of which a second tester (a model) found that MySQL rejects some. All are refused again.

**Test.** `RevertFormsTest.textReturnsToTimeExactlyIfMysqlAcceptsIt`. There is no cost.
