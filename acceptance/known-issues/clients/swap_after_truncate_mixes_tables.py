#!/usr/bin/env python3
"""A multi-shard read still mixes two swapped tables if one shard has ever truncated the table.

It also mixes them in a rotation of three tables. With --control only a swap without TRUNCATE runs.
Promise: docs/sql.md, "a table that only some have swapped with another: 9001 for a read".
"""
from cluster_fixture import Cluster, execute, get_error_number, report_case, run_script, try_execute

SWAP = "RENAME TABLE live TO hold, spare TO live, hold TO spare"
ROTATION = "RENAME TABLE previous TO hold, live TO previous, spare TO live, hold TO spare"
TABLES = ("live", "spare", "previous")


def check_reads(arguments):
    cases = [("swap after an earlier TRUNCATE on shard 0", True, SWAP), ("rotation", False, ROTATION)]
    with Cluster(arguments, shard_count=2) as cluster:
        connection = cluster.connect()
        results = []
        for name, truncates, rename in [("swap", False, SWAP)] if arguments.control else cases:
            for table in TABLES:
                execute(connection, f"CREATE TABLE {table} (id INT PRIMARY KEY, source VARCHAR(9))")
            if truncates:
                execute(connection, "INSERT INTO live VALUES (1, 'obsolete')")
                execute(cluster.connect("orders:0"), "TRUNCATE live")
            for table in TABLES:
                for key in (1, 3):
                    execute(connection, f"INSERT INTO {table} VALUES ({key}, '{table}')")
            execute(cluster.connect("orders:1"), rename)
            outcome = try_execute(connection, "SELECT * FROM live ORDER BY id")
            results.append(report_case(name, "error 9001", outcome, get_error_number(outcome) == 9001))
            execute(connection, "DROP TABLE " + ", ".join(TABLES))
        return all(results)


run_script(check_reads, __doc__)
