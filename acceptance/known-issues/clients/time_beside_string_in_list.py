#!/usr/bin/env python3
"""A string before BETWEEN or IN is compared with a TIME as a time, where MySQL 8.4 compares text.

With --control the strings have the form HH:MM:SS, for which both orders agree.
"""
from cluster_fixture import Cluster, execute, report_case, run_script


def check_conditions(arguments):
    with Cluster(arguments, shard_count=1) as cluster:
        connection = cluster.connect()
        execute(connection, "CREATE TABLE shop (id INT PRIMARY KEY, opens TIME, closes TIME)")
        execute(connection, "INSERT INTO shop VALUES (1, '09:00:00', '17:00:00')")
        text, expected = ("09:00:00", [1, 1]) if arguments.control else ("9:00", [0, 0])
        actual = [len(execute(connection, f"SELECT id FROM shop WHERE '{text}' {predicate}"))
                  for predicate in ("BETWEEN opens AND closes", "IN (opens, closes)")]
        return report_case("matching rows", expected, actual)


run_script(check_conditions, __doc__)
