#!/usr/bin/env python3
"""The revert of a CHANGE is refused for a clause that a later statement gave the column.

With --control the later statement adds no clause.
"""
from support import Cluster, run_main


def check_revert(arguments):
    with Cluster(arguments.schemalog_path, arguments.base_port, 1, uses_mysql=True) as cluster:
        primary = cluster.get_primary()
        primary.execute("CREATE TABLE item (id INT PRIMARY KEY, n INT)")
        cluster.wait_for_history()
        rollout_id = cluster.run_rollout("ALTER TABLE item CHANGE n m INT", "--allow-breaking")
        primary.execute("ALTER TABLE item MODIFY m INT" + ("" if arguments.control else " COLUMN_FORMAT FIXED"))
        cluster.wait_for_history()
        result = cluster.run("rollout", "revert", rollout_id, "--wait", "--allow-breaking")
        print(f"expected exit status 0, actual {result.returncode}: {result.text}")
        return result.returncode == 0


run_main(check_revert)
