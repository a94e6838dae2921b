#!/usr/bin/env python3
"""A read that compares a date's text across shards fails while only some have widened it, although the change is compatible.

With --control both shards have widened it.
"""
from cluster_fixture import Cluster, execute, get_error_number, report_case, run_script, try_execute


def check_read(arguments):
    with Cluster(arguments, shard_count=2) as cluster:
        connection = cluster.connect()
        execute(connection, "CREATE TABLE invoice (id INT PRIMARY KEY, due DATE)")
        execute(cluster.connect("orders" if arguments.control else "orders:0"), "ALTER TABLE invoice MODIFY due DATETIME")
        sql = "SELECT DISTINCT CONCAT('due ', COALESCE(due, 'never')) FROM invoice"
        return report_case(sql, None, get_error_number(try_execute(connection, sql)))


run_script(check_read, __doc__)
