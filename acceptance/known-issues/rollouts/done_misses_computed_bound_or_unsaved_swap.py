#!/usr/bin/env python3
"""A MySQL rollout is `done` although other DDL undid a partition bound that is an expression, or a swap of two equal tables.

The swap is undone while the replicas' appliers are stopped. With --control no other DDL runs.
"""
from support import Cluster, run_main

PARTITIONING = "ALTER TABLE sale PARTITION BY RANGE (id) (PARTITION p0 VALUES LESS THAN ({}))"
SWAP = "RENAME TABLE blue TO spare, green TO blue, spare TO green"


def check_audit(arguments):
    with Cluster(arguments.schemalog_path, arguments.base_port, 2, uses_mysql=True) as cluster:
        canary, *replicas = cluster.shards[0]
        cluster.run_rollout("; ".join(f"CREATE TABLE {table} (id INT PRIMARY KEY)" for table in ("sale", "blue", "green")))
        labels = []
        for change, undo, stopped_replicas in ((PARTITIONING.format("10 * 100"), PARTITIONING.format(10), []), (SWAP, SWAP, replicas)):
            rollout_id = cluster.run_rollout(change, "--allow-breaking", "--pause-after", 1)
            for replica in stopped_replicas:
                replica.execute("STOP REPLICA SQL_THREAD")
            if not arguments.control:
                canary.execute(undo)
            cluster.run_checked("rollout", "resume", rollout_id)
            labels.append(cluster.wait_for_rollout(rollout_id))
        expected = ["done" if arguments.control else "failed"] * 2
        print(f"statuses: expected {expected}, actual {labels}")
        return labels == expected


run_main(check_audit)
