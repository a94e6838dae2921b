#!/usr/bin/env python3
"""After an upgrade from 0.4.0, a revert restores a FULLTEXT index without its parser, and MATCH finds no row.

PREVIOUS_SCHEMALOG is the launcher of 0.4.0. With --control the cluster runs SCHEMALOG_PATH from the start.
"""
import os

from support import Cluster, require, run_main


def check_revert(arguments):
    first_launcher = arguments.schemalog_path if arguments.control else os.environ.get("PREVIOUS_SCHEMALOG")
    require(first_launcher, "PREVIOUS_SCHEMALOG is not set")
    with Cluster(first_launcher, arguments.base_port, 1, uses_mysql=True) as cluster:
        primary = cluster.get_primary()
        primary.execute("CREATE TABLE item (id INT PRIMARY KEY, title TEXT, FULLTEXT search (title) WITH PARSER ngram)",
                        "INSERT INTO item VALUES (1, '红色运动鞋')")
        cluster.wait_for_history()
        cluster.run_checked("cluster", "down")
        cluster.launcher = Cluster(arguments.schemalog_path, arguments.base_port, 1).launcher
        cluster.run_checked("cluster", "up")
        cluster.wait_for_history()
        query = "SELECT id FROM item WHERE MATCH (title) AGAINST ('运动')"
        expected = primary.execute(query)
        rollout_id = cluster.run_rollout("ALTER TABLE item DROP INDEX search", "--allow-breaking")
        revert = cluster.run("rollout", "revert", rollout_id, "--wait")
        print(f"the revert exited with {revert.returncode}: {revert.text}")
        if revert.returncode == 1:
            return True
        actual = primary.execute(query)
        print(f"matches: expected {expected}, actual {actual}")
        return expected == actual


run_main(check_revert)
