# A reused GTID that was already purged was not detected

Found by a developer (a model). As in `mysql-reused-early-gtid.md`, but the restored server purged its own write before its promotion.

**Cause.** The bisection took purged transactions for the dump's.

**Fix.** A server that has received its own anchor by replication was restored. If it has also purged the transaction before the replicated ones, and the
newest file that a leader has seen, the shard stops.

**Left.** If it has purged the anchor too, its GTID sets and files equal those of a server that only restarted and purged. Stopping there would stop
ordinary promotions after a long outage. A leader that observes the server between its purge and its promotion also accepts it. See the known issue
`purged_reused_gtid_is_followed`.

Only the rows still differ: a replica that is rebuilt from a dump also resets its log and receives its own GTIDs again. Comparing rows between servers failed under
writes (`mysql-filter-before-first-start.md`).

**Test.** `MysqlResumeTest.reusedEarlyGtidThatIsPurgedStopsTheShard`. **Cost.** The same sequence without a reused GTID needs `cluster resync`.
