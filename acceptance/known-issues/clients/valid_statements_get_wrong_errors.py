#!/usr/bin/env python3
"""Statements that MySQL 8.4 runs fail with 1690, 1525, 9006 or 1064, and an assignment to a row alias, which it refuses, is applied.

Error 1235 is accepted. With --control each statement is replaced by a similar one without the difference.
"""
from cluster_fixture import Cluster, execute, get_error_number, report_case, run_script, try_execute

UPSERT = "INSERT INTO line (order_id, id, amount) VALUES (1, 1, 7) AS proposed ON DUPLICATE KEY UPDATE "
# The statement, its control, and the rows, affected-row count or error number of both.
CASES = [("SELECT SUM(amount) * 2 FROM line WHERE order_id = 1 AND id = 1", "SELECT SUM(amount) * 2 FROM line WHERE order_id = 1",
          [(2 ** 64 - 2,)]),
         ("SELECT id FROM line WHERE added > '2020-01-02T00:00:00.000Z'", "SELECT id FROM line WHERE added > '2020-01-02T00:00:00.000'", [(1,)]),
         ("(SELECT id FROM line WHERE id = 1)", "SELECT id FROM line WHERE id = 1", [(1,)]),
         (UPSERT + "proposed.amount = 3", UPSERT + "other.amount = 3", 1054),
         ("DELETE FROM line WHERE (order_id = 1 AND id = 1) OR (order_id = 1 AND id = 2)",
          "DELETE FROM line WHERE order_id = 1 AND (id = 1 OR id = 2)", 2)]


def check_statements(arguments):
    with Cluster(arguments, shard_count=2) as cluster:
        connection = cluster.connect()
        execute(connection, "CREATE TABLE line (order_id INT, id INT, amount BIGINT, added DATETIME(3), PRIMARY KEY (order_id, id))")
        execute(connection, f"INSERT INTO line VALUES (1, 1, {2 ** 63 - 1}, '2021-01-02'), (1, 2, 0, NULL)")
        results = []
        for statement, control_statement, expected in CASES:
            sql = control_statement if arguments.control else statement
            outcome = try_execute(connection, sql)
            results.append(report_case(sql, expected, outcome, (get_error_number(outcome) or outcome) in (expected, 1235)))
        return all(results)


run_script(check_statements, __doc__)
