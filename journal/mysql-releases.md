# MySQL 8.0, 8.4 and 9.x

## Problem

Only 8.4 was accepted, by a test of the version's prefix among the requirements. Requirements are reported for a replica and not enforced, so a replica that was upgraded to 9.6 was named in `status` and still saved transactions alone.

## Decisions

- **The refusal is in the two places that open connections**, `MysqlSession` and `MysqlDialer`. An unsupported server is then down for every purpose, and no user of a connection needs a rule. It could not stay among the requirements: before 8.0.30 the session's first `SET` fails with an unknown variable. `ClientLogin` was the first choice for the second place, but the load generator uses it against proxies that greet as 5.7.
- **A logged statement is read by the release in its GTID event**, the lower of `immediate_server_version` and `original_server_version`. The followed server's own release would be wrong: a 9.6 replica of an 8.0.33 primary ignored a column's `REFERENCES`, and its log keeps such statements after its promotion. A server also blanks the `!` of each versioned comment that it skips, so the remaining ones were executed.
- **Rollouts refuse what releases read differently**, on the primary, at the check and before each attempt. The alternative was a plan for each release. That makes one rollout leave different tables, a failover can change the release after planning, and ten callers parse a rollout's text. The refusal names a spelling that means the same everywhere.
- **A cascade's table stays refused on 9.6.** It logs the child's rows, but `innodb_native_foreign_keys` or a failover ends that without any event, and a 9.6 replica of an older primary logs none.

## What the existing tests found

The `binlog` tests and the acceptance tests of routing and following ran on 8.0.33 and 9.6.0. The sentinel guard, its fallback, snapshots and failovers needed no change.

| Release | Difference | Effect | Change |
|---|---|---|---|
| 8.0 | No `SHOW BINARY LOG STATUS` | Nothing was followed | The statement comes from `MysqlVersion` |
| 8.0 | No `restrict_fk_on_non_standard_key` | Every revert and repair failed in the scratch database | Set only where it exists |
| 9.6 | `ENUM('0','1') DEFAULT 1` means the label | Streams gave existing rows the wrong value | The server's definition decides; the release only if later DDL has replaced it |
| 9.6 | A converted constant is spelled `TIME'...'` | False drift | Both spellings are normalized |
| 9.6 | A sorted `GROUP BY` of a `TIME` puts NULL rows into the next value's group, or each into its own | A merged `COUNT(DISTINCT t)` was 3 where one database gave 2 | Shards also group by `t IS NULL` |
| 9.6 | SIGSEGV in a thread of the parallel index build, when it reports a duplicate of a new unique or primary key and the row has a `TIME` | Any such rollout or revert crashed the primary; seed 2 of `SeededRevertTest` found it | Sessions on 9.x set `innodb_parallel_read_threads = 1` |

That crash needs only `CREATE TABLE t (a INT, c TIME)`, two rows with one `a`, and `ADD UNIQUE (a)`. `innodb_ddl_threads = 1` does not prevent it. One reading thread did, also with 300,000 rows,
several new keys and a rebuild. `ALGORITHM=COPY` does too, but blocks writes. The slower index build was not timed.

Seven merged queries differed on 9.6. At first all looked like MySQL's own error, since the reference database had several NULL groups. One had a right reference and a wrong merge: the router adds the argument of `DISTINCT` to `GROUP BY`, and so met a defect that the client's query did not.

Found by reading: routers accepted versioned comments up to `80400`, so on 8.0 `DELETE ... /*!80400 WHERE seller_id = 7 */` would have been routed by a condition that the server skips.

Reserved words needed nothing: the list was already the intersection of the three releases.

`MysqlRolloutFaultTest`, `FaultHarnessOnMysqlTest`, `MysqlKafkaTest` and `ShardListKafkaTest`, which has a database for each shard, then passed once on each of the two, with no change of the product.
