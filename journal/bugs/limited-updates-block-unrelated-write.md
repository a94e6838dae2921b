# Many updates with `LIMIT` blocked unrelated writes

- **Found by** an independent tester (a model).
- **Symptom.** After 40 with 4 KB values in one transaction, or 3,000 short ones, any other write to the table got 1213.
- **Cause.** [Their new predicate locks](limited-lock-admits-phantom.md) exhausted the work budget of the check, which decoded all parameters of each.
- **Fix.** A write is first compared with the scanned key range (`WrittenKeys`), and a predicate drops the parameters that it does not use.
- **Left.** The documented budget: thousands of unindexed conditions, or tens of thousands of indexed ones, still make a write wait.
- **Test.** `PredicateLockTest.manyConditionsBlockNoUnrelatedWrite`.
- **Cost.** Not measured: one key for each written row and scanned index, and one more encoding of an `UPDATE`'s condition values.
