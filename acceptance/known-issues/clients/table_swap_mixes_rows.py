#!/usr/bin/env python3
"""While only some shards have swapped two equally defined tables, a read merges rows of both.

With --control every shard swaps them.
"""
from cluster_fixture import Cluster, execute, is_retryable, report_case, run_script, try_execute


def check_swap(arguments):
    with Cluster(arguments, shard_count=2) as cluster:
        connection = cluster.connect()
        for table in ("live", "archive"):
            execute(connection, f"CREATE TABLE {table} (id INT PRIMARY KEY, origin VARCHAR(9))")
            for row_id in range(10):
                execute(connection, f"INSERT INTO {table} VALUES (%s, %s)", (row_id, table))
        execute(cluster.connect("orders" if arguments.control else "orders:0"),
                "RENAME TABLE live TO swap, archive TO live, swap TO archive")
        actual = try_execute(connection, "SELECT DISTINCT origin FROM live")
        return report_case("origins of the rows of `live`", "one table, or 9001", actual, is_retryable(actual) or len(actual) == 1)


run_script(check_swap, __doc__)
