#!/usr/bin/env python3
"""A read fails while only some shards have widened a column, although the change is compatible.

With --control both shards have widened it.
"""
from cluster_fixture import Cluster, execute, get_error_number, report_case, run_script, try_execute


def check_read(arguments):
    with Cluster(arguments, shard_count=2) as cluster:
        connection = cluster.connect()
        execute(connection, "CREATE TABLE invoice (id INT PRIMARY KEY, fee INT)")
        for key in range(8):
            execute(connection, f"INSERT INTO invoice VALUES ({key}, {key})")
        cluster.run_command("rollout", "start", "--sql", "ALTER TABLE invoice MODIFY fee DECIMAL(12,2)", "--duration", "0s", "--wait",
                            *([] if arguments.control else ["--pause-after", "1"]))
        sql = "SELECT id FROM invoice ORDER BY fee / 3"
        return report_case(sql, None, get_error_number(try_execute(connection, sql)))


run_script(check_read, __doc__)
