# Leads about rollouts that needed no new fix

Independent testers (models) listed these without reproducing them.

| Lead | Result |
|---|---|
| A late `resume` follows a `pause` | Fixed in `late-resume-after-pause.md`. |
| A queued `complete` does not check readers again | Fixed in `queued-rollout-outlasts-usage-check.md`. |
| The audit omits the column order | Fixed in `rollout-done-without-its-change.md`. |
| `PrunedChanges.sizeBytes` differs from that of 0.4.0 | By reading: it adds the labels of `ENUM` and `SET`, and so is never smaller. It decides only which oldest pruned changes a server evicts, and is computed anew at each load. During an upgrade, a new server's `history` can therefore report its gap sooner. The first pruning after the upgrade leaves all three with the same changes. |
| A revert's backup lock makes `STOP REPLICA` fail | Reproduced: MySQL gives error 3857 on the server that has the lock, even if it is no replica. A rollout takes it only on a writable server that replicates from no other, where that statement has nothing to stop. `STOP REPLICA IO_THREAD` and `super_read_only` work there. No other lock excludes all DDL without blocking writes, so it stays: `LOCK TABLES` would block writes for the whole statement, and a transaction's metadata lock would let the other DDL go first. See the known issue `backup_lock_fails_stop_replica`. |

**Cost.** None: these leads changed no code. The three fixes state their own.
