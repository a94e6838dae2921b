# A 0.4.0 router took over a rollout and rounded values

**Found by** an independent tester (a model). Other DDL widened a column on a later shard. The driver was killed, and a 0.4.0 router, which lacks the check
on each shard, narrowed the column without `--allow-breaking`.

**Fix.** `SpecFormat` stores each statement that needs that check in a trailer, and a placeholder that resolves on no shard where earlier routers read it. Such a router fails
the shard, and `resume` goes through a current one. It can still pause and cancel the rollout, queue behind it, and finish one that only adds columns or indexes to stand-in tables.

| Rejected | Why |
|---|---|
| A new format version | Earlier routers could not read the queue, so their clients' DDL would fail. |
| The primary refuses an earlier router | The primary may run 0.4.0 too, and does not know `--allow-breaking`. |
| Fence epochs that earlier routers never reach | Their `pause` would no longer fence a current driver. |

**Test.** `EarlierRouterTest`.

**Cost.** During an upgrade such a takeover needs a `resume`, and an earlier router's page shows the placeholders. The record grows by 32 bytes for each such statement.
