#!/usr/bin/env python3
"""Two "retryable" 9001 errors that no retry clears.

1. Two shards reach equal definitions through one temporary column name, and stay in conflict.
2. A column that one shard has dropped gives 1054 there, and 9001 once that shard's log is pruned.
With --control the shards use different temporary names, and nothing is pruned.
"""
import time

from cluster_fixture import Cluster, execute, get_error_number, report_case, run_script, try_execute


def check_errors(arguments):
    with Cluster(arguments, shard_count=2) as cluster:
        connection, shards = cluster.connect(), [cluster.connect(f"orders:{shard}") for shard in range(2)]
        execute(connection, "CREATE TABLE parcel (id INT PRIMARY KEY)")
        execute(connection, "CREATE TABLE invoice (id INT PRIMARY KEY, fax INT)")
        second_name = "other_draft" if arguments.control else "draft"
        for shard, clause in [(0, "ADD draft INT"), (0, "RENAME COLUMN draft TO width"), (0, "ADD height INT"), (1, "ADD width INT"),
                              (1, f"ADD {second_name} INT"), (1, f"RENAME COLUMN {second_name} TO height")]:
            execute(shards[shard], f"ALTER TABLE parcel {clause}")
        execute(shards[0], "ALTER TABLE invoice DROP fax")
        execute(shards[0], "CREATE TABLE later (id INT PRIMARY KEY)")
        if not arguments.control:
            cluster.run_command("prune", "--through", cluster.list_servers(0, "primary")[0]["applied_position"])
        time.sleep(12)
        return all([report_case("SELECT * on equal shards, 12 s later", [], try_execute(connection, "SELECT * FROM parcel")),
                    report_case("error for a dropped column", 1054, get_error_number(try_execute(shards[0], "SELECT fax FROM invoice")))])


run_script(check_errors, __doc__)
