# Equal shards stayed in conflict over a temporary name

- **Found by** an independent tester (a model).
- **Symptom.** Two shards had each added a different column as `draft` and renamed it. Reads of both got 9001 for ever.
- **Cause.** Any common former name made two columns correspond.
- **Fix.** It does not if each has a never renamed namesake with its id, and neither has had the other's name.
- **Left.** With different ids the conflict stays until `RENAME COLUMN a TO a`. No rule can end it: `DROP height`, a rename of `width` through `draft` to `height`, and `ADD width` on one shard give the same definitions, and there the conflict is real. So is it if `draft` held values on both shards before they renamed it differently, which gives the same histories too. The error names the statement that ends the conflict.
- **Test.** `ShardsDifferTest.mergesEqualShardsThatUsedOneTemporaryName`.
- **Cost.** None.
