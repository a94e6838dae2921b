#!/usr/bin/env python3
"""Results that differ from MySQL 8.4, whose results are the expected values. Error 1235 is accepted.

With --control each statement is replaced by a similar one without the difference.
"""
from cluster_fixture import Cluster, execute, get_error_number, report_case, run_script, try_execute

CASES = [("SELECT id FROM slot WHERE opens = ''", []),
         ("SELECT *, id AS weight FROM slot ORDER BY weight", 1052),
         ("SELECT id FROM event WHERE at IN ('2020-01-01 12:00:00+02:00', '2021-01-01')", []),
         ("SELECT DISTINCT weight FROM slot", [(0.0,)]),
         ("SELECT id FROM slot WHERE id IN (1.4, '2.4')", [])]
CONTROL_CASES = [("SELECT id FROM slot WHERE opens = '00:00:00'", [(1,)]),
                 ("SELECT id AS weight FROM slot ORDER BY weight", [(1,), (2,)]),
                 ("SELECT id FROM event WHERE at = '2020-01-01 12:00:00+02:00'", [(1,)])]


def check_results(arguments):
    with Cluster(arguments, shard_count=2) as cluster:
        connection = cluster.connect()
        for sql in ("CREATE TABLE slot (id INT PRIMARY KEY, weight DOUBLE, opens TIME)", "INSERT INTO slot VALUES (1, 0, '00:00:00')",
                    "INSERT INTO slot VALUES (2, -0e0, '01:00:00')", "CREATE TABLE event (at DATETIME PRIMARY KEY, id INT)",
                    "INSERT INTO event VALUES ('2020-01-01 10:00:00', 1)"):
            execute(connection, sql)
        results = []
        for sql, expected in CONTROL_CASES if arguments.control else CASES:
            outcome = try_execute(connection, sql)
            actual = get_error_number(outcome) or outcome
            results.append(report_case(sql, expected, actual, actual in (expected, 1235)))
        return all(results)


run_script(check_results, __doc__)
