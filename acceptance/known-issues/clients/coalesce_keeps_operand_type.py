#!/usr/bin/env python3
"""In a condition or an assignment, COALESCE has the type of whichever operand supplies the value.

MySQL 8.4, whose results are the expected values, converts it to the operands' common type first. Error 1235,
which the select list already gives, is accepted. With --control the operands have one type.
"""
from cluster_fixture import Cluster, execute, get_error_number, report_case, run_script, try_execute


def check_coalesce(arguments):
    with Cluster(arguments, shard_count=1) as cluster:
        connection = cluster.connect()
        execute(connection, "CREATE TABLE offer (id INT PRIMARY KEY, stock INT, ends DATE, grade ENUM('a', 'b', '1'))")
        execute(connection, "INSERT INTO offer VALUES (1, 3, '2020-01-02', 'b')")
        if arguments.control:
            cases = [("SELECT id FROM offer WHERE COALESCE(stock, 9) < '10'", None, [(1,)]),
                     ("UPDATE offer SET grade = IFNULL('1', grade)", "SELECT grade FROM offer", [("1",)])]
        else:
            cases = [("SELECT id FROM offer WHERE COALESCE(stock, '9') < '10'", None, []),
                     ("SELECT id FROM offer WHERE COALESCE(ends, '2000-01-01') >= '2020-01-02 00:00:00'", None, []),
                     ("UPDATE offer SET grade = IFNULL(1, grade)", "SELECT grade FROM offer", [("1",)])]
        results = []
        for sql, read_sql, expected in cases:
            actual = try_execute(connection, sql)
            is_refused = get_error_number(actual) == 1235
            actual = execute(connection, read_sql) if read_sql and not is_refused else actual
            results.append(report_case(sql, expected, actual, is_refused or actual == expected))
        return all(results)


run_script(check_coalesce, __doc__)
