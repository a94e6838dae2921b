#!/usr/bin/env python3
"""SET accepts sql_mode='STRICT_TRANS_TABLES' and NAMES ascii, and then behaves as under other values.

usage: set_accepts_unhonoured_values.py SCHEMALOG_PATH BASE_PORT [--control]
SqlMode.normalize adds the modes that the value omits. The character set ascii becomes latin1.
Each case passes if SET is refused or the statement behaves as in MySQL 8.4.
--control: the same statements after SETs of the default values.
"""
from temporary_cluster import execute, run_script, try_execute

# The SET, the statement, MySQL's result after that SET, and MySQL's result by default.
CASES = [("sql_mode = 'STRICT_TRANS_TABLES'", "UPDATE item SET ratio = 1 / 0 WHERE id = 1", 1, 1365),
         ("NAMES ascii", "UPDATE item SET name = '\u00e9' WHERE id = 1", 1366, 1)]


def check_settings(cluster, is_control):
    cluster.start_cluster()
    execute(cluster.connect(), "CREATE TABLE item (id INT PRIMARY KEY, ratio INT, name VARCHAR(10))")
    execute(cluster.connect(), "INSERT INTO item VALUES (1, 5, '')")
    is_correct = True
    for assignment, statement, result_after_set, default_result in CASES:
        assignment, expected = ("NAMES utf8mb4", default_result) if is_control else (assignment, result_after_set)
        connection = cluster.connect()
        is_refused = isinstance(try_execute(connection, f"SET {assignment}"), Exception)
        result = try_execute(connection, statement)
        actual = result.args[0] if isinstance(result, Exception) else result
        print(f"SET {assignment}; {statement}\nexpected: SET is refused, or {expected}\nactual:   {'SET is refused' if is_refused else actual}")
        is_correct &= is_refused or actual == expected
    print(f"stored name: {execute(cluster.connect(), 'SELECT name FROM item')}")
    return is_correct


run_script(check_settings)
