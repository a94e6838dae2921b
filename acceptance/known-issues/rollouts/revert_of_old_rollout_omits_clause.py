#!/usr/bin/env python3
"""The revert of a DROP KEY that release 0.4.0 rolled out omits USING BTREE, if the table preceded the cluster.

PREVIOUS_SCHEMALOG is the launcher of 0.4.0. With --control the history has the statement that added the index.
"""
import os

from support import Cluster, run_main

ADD_INDEX = "ALTER TABLE item ADD KEY by_code (code) USING BTREE"


def check_revert(arguments):
    statements = ["CREATE TABLE item (id INT PRIMARY KEY, code INT)", "DO 0" if arguments.control else ADD_INDEX]
    with Cluster(os.environ["PREVIOUS_SCHEMALOG"], arguments.base_port, 1, uses_mysql=True, first_statements=statements) as cluster:
        primary = cluster.get_primary()
        cluster.wait_for_history()
        primary.execute(ADD_INDEX if arguments.control else "DO 0")
        cluster.wait_for_history()
        rollout_id = cluster.run_rollout("ALTER TABLE item DROP KEY by_code")
        cluster.run_checked("cluster", "down")
        cluster.launcher = Cluster(arguments.schemalog_path, arguments.base_port, 1).launcher
        cluster.run_checked("cluster", "up")
        cluster.wait_for_history()
        cluster.run_checked("rollout", "revert", rollout_id, "--wait")
        index = next(line.strip() for line in primary.execute("SHOW CREATE TABLE item")[0][1].splitlines() if "by_code" in line)
        print(f"expected USING BTREE, actual [{index}]")
        return "USING BTREE" in index


run_main(check_revert)
