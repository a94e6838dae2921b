# One stalled shard took all of a router's statement memory

- **Found by** an independent tester (a model).
- **Symptom.** With 3,000 lookups waiting for a paused shard, updates of a healthy shard got 9004.
- **Cause.** Charging short statements, which was new, let the calls of one shard fill the common budget.
- **Fix.** Once the budget is half full, a shard with a late call admits short statements only up to its share.
- **Left.** Statements above 16 KiB have no share. They cannot take the reserve of the short ones.
- **Tests.** `OverloadRoutingTest`.
- **Cost.** Under memory pressure, a late shard gets 9004 sooner. Not measured.
