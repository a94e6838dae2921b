# A lower AUTO_INCREMENT was ignored

- **Found by** an independent tester (a model).
- **Symptom.** `ALTER TABLE ... AUTO_INCREMENT = 100` left the counter at 1,000,000.
- **Cause.** The counter could only rise.
- **Fix.** It falls to the highest value of a stored or uncommitted row, found through the column's index. If the column is not the sharding column, other shards may store values below the earlier option, so going below that gets 1235.
- **Test.** `ExplicitKeyTest`.
- **Cost.** DDL on `orders` checks that on all shards first.
