#!/usr/bin/env python3
"""A revert is refused for a zero date, although MySQL would restore a plain and a virtual column without a copy.

With --control the date is valid.
"""
from support import Cluster, run_main


def check_revert(arguments):
    statements = ["CREATE TABLE item (id INT PRIMARY KEY, day DATE, code INT, twice INT AS (id * 2), KEY ((id + 1)))",
                  f"INSERT IGNORE INTO item (id, day) VALUES (1, {20270102 if arguments.control else 0})"]
    with Cluster(arguments.schemalog_path, arguments.base_port, 1, uses_mysql=True, first_statements=statements) as cluster:
        cluster.wait_for_history()
        rollout_id = cluster.run_rollout("ALTER TABLE item DROP twice; ALTER TABLE item DROP code", "--allow-breaking")
        result = cluster.run("rollout", "revert", rollout_id, "--wait")
        print(f"expected exit status 0, actual {result.returncode}: {result.text}")
        return result.returncode == 0


run_main(check_revert)
