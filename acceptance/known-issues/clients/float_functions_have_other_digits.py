#!/usr/bin/env python3
"""Two functions of a FLOAT give other digits than MySQL 8.4, whose results are the expected values.

With --control the columns are DOUBLE.
"""
from cluster_fixture import Cluster, execute, report_case, run_script


def check_digits(arguments):
    with Cluster(arguments, shard_count=1) as cluster:
        connection = cluster.connect()
        columns = "weight DOUBLE, price DOUBLE" if arguments.control else "weight FLOAT, price FLOAT(8,2)"
        execute(connection, f"CREATE TABLE item (id INT PRIMARY KEY, {columns})")
        execute(connection, "INSERT INTO item VALUES (1, 1.1, 19.99)")
        return all([report_case(sql, [(expected,)], execute(connection, sql)) for sql, expected in [
            ("SELECT COALESCE(weight, 0) FROM item", 1.1),
            ("SELECT CONCAT(SUM(price)) FROM item", "19.99" if arguments.control else "19.989999771118164")]])


run_script(check_digits, __doc__)
