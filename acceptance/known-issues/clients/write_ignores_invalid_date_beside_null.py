#!/usr/bin/env python3
"""An UPDATE with an invalid date in BETWEEN or IN succeeds with 0 rows if the column is NULL. MySQL 8.4 gives error 1292.

With --control the column has a date, and both statements are refused.
"""
from cluster_fixture import Cluster, execute, get_error_number, report_case, run_script, try_execute


def check_writes(arguments):
    with Cluster(arguments, shard_count=1) as cluster:
        connection = cluster.connect()
        execute(connection, "CREATE TABLE house (id INT PRIMARY KEY, sold DATE, price INT)")
        execute(connection, "INSERT INTO house VALUES (1, %s, 0)", ["2020-01-02" if arguments.control else None])
        outcomes = [try_execute(connection, f"UPDATE house SET price = 1 WHERE id = 1 AND sold {predicate}")
                    for predicate in ("BETWEEN '2020-01-01' AND 5", "IN (5, 'b')")]
        are_refused = all(get_error_number(outcome) in (1235, 1292, 1525) for outcome in outcomes)
        return report_case("affected rows or errors", "two errors", outcomes, are_refused)


run_script(check_writes, __doc__)
