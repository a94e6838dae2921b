#!/usr/bin/env python3
"""A revert does not undo a statement that changed only what the history omits, such as COLUMN_FORMAT.

With --control the statement changes the type too.
"""
from support import Cluster, run_main


def check_revert(arguments):
    create = "CREATE TABLE item (id INT PRIMARY KEY, code INT)"
    with Cluster(arguments.schemalog_path, arguments.base_port, 1, uses_mysql=True, first_statements=[create]) as cluster:
        cluster.wait_for_history()
        rollout_id = cluster.run_rollout(f"ALTER TABLE item MODIFY code {'BIGINT' if arguments.control else 'INT'} COLUMN_FORMAT FIXED")
        result = cluster.run("rollout", "revert", rollout_id, "--wait")
        column = cluster.get_primary().execute("SHOW CREATE TABLE item")[0][1].splitlines()[2].strip()
        print(f"{result.text}\nexpected a refusal or no clause, actual: {column}")
        return result.returncode != 0 or "COLUMN_FORMAT" not in column


run_main(check_revert)
