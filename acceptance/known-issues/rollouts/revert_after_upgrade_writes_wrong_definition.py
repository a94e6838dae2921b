#!/usr/bin/env python3
"""After an upgrade from 0.4.0, a revert writes definitions that 0.4.0 misread under HIGH_NOT_PRECEDENCE or REAL_AS_FLOAT.

PREVIOUS_SCHEMALOG is the launcher of 0.4.0. With --control the cluster runs SCHEMALOG_PATH from the start.
"""
import os

from support import Cluster, require, run_main


def check_revert(arguments):
    first_launcher = arguments.schemalog_path if arguments.control else os.environ.get("PREVIOUS_SCHEMALOG")
    require(first_launcher, "PREVIOUS_SCHEMALOG is not set")
    with Cluster(first_launcher, arguments.base_port, 1, uses_mysql=True) as cluster:
        primary = cluster.get_primary()
        cluster.wait_for_history()
        primary.execute("SET sql_mode = CONCAT(@@sql_mode, ',HIGH_NOT_PRECEDENCE,REAL_AS_FLOAT')",
                        "CREATE TABLE item (id INT PRIMARY KEY, negated INT AS (NOT id BETWEEN 1 AND 5),"
                        " rounded DOUBLE AS (CAST(id AS REAL)))", "INSERT INTO item (id) VALUES (16777217)")
        cluster.wait_for_history()
        cluster.run_checked("cluster", "down")
        cluster.launcher = Cluster(arguments.schemalog_path, arguments.base_port, 1).launcher
        cluster.run_checked("cluster", "up")
        cluster.wait_for_history()
        query = "SELECT negated, rounded FROM item"
        [expected] = primary.execute(query)
        rollout_id = cluster.run_rollout("ALTER TABLE item MODIFY negated INT AS (7), MODIFY rounded DOUBLE AS (7)", "--allow-breaking")
        revert = cluster.run("rollout", "revert", rollout_id, "--allow-breaking", "--wait")
        print(f"the revert exited with {revert.returncode}: {revert.text}")
        if revert.returncode == 1:
            return True
        require(revert.returncode == 0, "rollout revert did not run")
        [actual] = primary.execute(query)
        for mode, expected_value, actual_value in zip(("HIGH_NOT_PRECEDENCE", "REAL_AS_FLOAT"), expected, actual):
            print(f"{mode}: expected {expected_value}, actual {actual_value}")
        return expected == actual


run_main(check_revert)
