# Errant DDL that shifts columns or labels gave wrong snapshots

Found by an independent tester (a model). A label was inserted on the replicas first, and their snapshot had 'refunded' for 'paid'.

**Cause.** Such DDL keeps existing values, so it counted as harmless. But a replica applies later rows by ordinal.

**Fix.** The table is recorded as rearranged. Once the replica's columns fit the primary's, `PriorAuditor` compares both servers' table maps, and a misapplied
row requires a rebuild. Distrusting the statement itself would also have refused replicas that got no row in between. A separately added column whose default
is the time or random always requires a rebuild.

**Test.** `MysqlDivergenceTest.rowThatWasAppliedWithOtherLabelsIsDetected`, `separatelyComputedDefaultIsDetected`.
**Cost.** Not measured: that replica's snapshots wait for a comparison of up to a million transactions of each origin.
