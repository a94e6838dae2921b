# Computed and merged TINYINT columns were booleans

Found by an independent tester (a model): Connector/J returned `true` for a `MAX` of 3, and for a `TINYINT` that a lower shard still had as `TINYINT(1)`.

**Cause and fix.** Aggregates, `COALESCE` and merges kept the display width, and now drop it. There is no cost.

**Test.** `ResultMergerTest`.
