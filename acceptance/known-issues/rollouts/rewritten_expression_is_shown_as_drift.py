#!/usr/bin/env python3
"""Two equal MySQL tables differ in schema diff if MySQL rewrites their check, and only one preceded the cluster.

With --control the check has a form that the history spells as MySQL does.
"""
from support import Cluster, run_main


def check_diff(arguments):
    create = f"CREATE TABLE item (id INT PRIMARY KEY, code TEXT, CHECK (code {'<>' if arguments.control else 'NOT LIKE'} 'x%'))"
    with Cluster(arguments.schemalog_path, arguments.base_port, 2, uses_mysql=True, first_statements=[create]) as cluster:
        cluster.wait_for_history()
        cluster.get_primary(1).execute(create)
        cluster.wait_for_history()
        result = cluster.run("schema", "diff", "--exit-code")
        print(f"expected no difference, actual: {result.text}")
        return result.returncode == 0


run_main(check_diff)
