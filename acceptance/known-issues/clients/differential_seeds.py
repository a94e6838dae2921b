#!/usr/bin/env python3
"""The two failing differential seeds, run through a router. The expected values are MySQL 8.4's.

With --control the SET column is utf8mb4 and the FLOAT is a whole date.
"""
from cluster_fixture import Cluster, execute, get_error_number, report_case, run_script, try_execute


def check_conversions(arguments):
    with Cluster(arguments, shard_count=1) as cluster:
        connection = cluster.connect()
        character_set = "utf8mb4" if arguments.control else "latin1"
        execute(connection, f"CREATE TABLE tag (id INT PRIMARY KEY, a SET('a', 'b') CHARACTER SET {character_set}, KEY (a))")
        execute(connection, "ALTER TABLE tag MODIFY a VARCHAR(30)")
        prefix_length = execute(connection, "SHOW INDEX FROM tag WHERE Key_name = 'a'")[0][7]
        execute(connection, "CREATE TABLE reading (id INT PRIMARY KEY, f FLOAT)")
        execute(connection, f"INSERT INTO reading VALUES (1, {200102 if arguments.control else 7.126})")
        error_number = get_error_number(try_execute(connection, "ALTER TABLE reading MODIFY f TIMESTAMP NULL"))
        return all([report_case("index prefix after SET to VARCHAR (seed 32081)", None if arguments.control else 1, prefix_length),
                    report_case("FLOAT to TIMESTAMP (seed 2050)", "success, or the 1292 of docs/ddl.md", error_number, error_number in (None, 1292))])


run_script(check_conversions, __doc__)
