#!/usr/bin/env python3
"""A MySQL rollout is `done` although its canary shard has lost its partitioning, AUTO_INCREMENT value, column type or index.

The type is reverted between two statements on its column, and the index is dropped while the replicas' appliers are stopped.
With --control no other DDL runs.
"""
from support import Cluster, execute, run_main, wait_until


def check_audit(arguments):
    with Cluster(arguments.schemalog_path, arguments.base_port, 2, uses_mysql=True) as cluster:
        canary, *replicas = cluster.shards[0]
        for shard in range(2):
            cluster.get_primary(shard).execute(*[f"CREATE TABLE {table} (id INT AUTO_INCREMENT PRIMARY KEY, code VARCHAR(10))"
                                                 for table in ("event", "invoice", "parcel", "payment", "shop")])
        cluster.wait_for_history()

        def has_text(table, text):
            return text in canary.execute(f"SHOW CREATE TABLE {table}")[0][1]

        def undo_change(sql):
            if not arguments.control:
                canary.execute(sql)

        def report_case(name, rollout_id, table, text):
            label = cluster.wait_for_rollout(rollout_id)
            expected = "done" if has_text(table, text) else "not done"
            print(f"{name}: expected {expected}, actual {label}", flush=True)
            return (label == "done") == (expected == "done")

        def check_paused_rollout(name, table, change, undo, text, stopped_replicas=()):
            rollout_id = cluster.run_rollout(f"ALTER TABLE {table} {change}", "--allow-breaking", "--pause-after", 1)
            for replica in stopped_replicas:
                replica.execute("STOP REPLICA SQL_THREAD")
            undo_change(f"ALTER TABLE {table} {undo}")
            cluster.run_checked("rollout", "resume", rollout_id)
            return report_case(name, rollout_id, table, text)

        results = [check_paused_rollout("partitioning", "event", "PARTITION BY HASH (id) PARTITIONS 2", "REMOVE PARTITIONING", "PARTITION"),
                   check_paused_rollout("AUTO_INCREMENT", "invoice", "AUTO_INCREMENT = 1000", "AUTO_INCREMENT = 1", "AUTO_INCREMENT=1000")]
        with canary.connect() as blocker:
            execute(blocker, "LOCK TABLES shop READ")
            rollout_id = cluster.run_checked(
                "rollout", "start", "--duration", "0s", "--allow-breaking", "--sql", "ALTER TABLE parcel MODIFY code VARCHAR(20);"
                " ALTER TABLE shop ADD note INT; ALTER TABLE parcel ALTER code SET DEFAULT 'new'").stdout.split()[0]
            wait_until(lambda: has_text("parcel", "varchar(20)"), 60, "the first statement")
            undo_change("ALTER TABLE parcel MODIFY code VARCHAR(10)")
        results.append(report_case("undo between two statements", rollout_id, "parcel", "varchar(20)"))
        results.append(check_paused_rollout("unreplicated undo", "payment", "ADD INDEX by_code (code)", "DROP INDEX by_code", "by_code", replicas))
        return all(results)


run_main(check_audit)
