#!/usr/bin/env python3
"""Two shards rename one column differently, and add each other's name. They are then equal, but no retry clears error 9001.

Only `RENAME COLUMN a TO a` does. With --control the shards use different temporary names.
"""
from cluster_fixture import Cluster, execute, report_case, run_script, try_execute


def check_errors(arguments):
    with Cluster(arguments, shard_count=2) as cluster:
        connection, shards = cluster.connect(), [cluster.connect(f"orders:{shard}") for shard in range(2)]
        execute(connection, "CREATE TABLE parcel (id INT PRIMARY KEY)")
        second_name = "other_draft" if arguments.control else "draft"
        for shard, clause in [(0, "ADD draft INT"), (0, "RENAME COLUMN draft TO width"), (0, "ADD height INT"),
                              (1, f"ADD {second_name} INT"), (1, f"RENAME COLUMN {second_name} TO height"), (1, "ADD width INT AFTER id")]:
            execute(shards[shard], f"ALTER TABLE parcel {clause}")
        return report_case("SELECT * on equal shards", [], try_execute(connection, "SELECT * FROM parcel"))


run_script(check_errors, __doc__)
