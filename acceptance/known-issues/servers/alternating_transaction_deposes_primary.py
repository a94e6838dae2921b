#!/usr/bin/env python3
"""The COMMIT of a transaction that alternates between two tables, within all limits, causes an election and gets 1213.

usage: alternating_transaction_deposes_primary.py SCHEMALOG_PATH BASE_PORT [--control]
110,000 purchases, each followed by its line, with default settings. Each change of table starts a TableWrites, and
CommitAttempt.commit and WritePath.commit process all of them in one event, which outlasts the replicas' failure detection.
--control: the same rows, first all purchases and then all lines.
"""
import time

from pipelining import execute_pipelined
from temporary_cluster import SetupError, execute, run_script, try_execute

PURCHASE_COUNT = 110_000
PIPELINE_LENGTH = 200


def check_commit(cluster, is_control):
    cluster.start_cluster()
    connection = cluster.connect()
    for table in ("purchase", "purchase_line"):
        execute(connection, f"CREATE TABLE {table} (id INT PRIMARY KEY)")
    statements = [f"INSERT INTO {table} VALUES ({id})" for id in range(PURCHASE_COUNT) for table in ("purchase", "purchase_line")]
    if is_control:
        statements = statements[0::2] + statements[1::2]
    execute(connection, "BEGIN")
    deadline = time.monotonic() + 190
    for first in range(0, len(statements), PIPELINE_LENGTH):
        errors = execute_pipelined(connection, statements[first:first + PIPELINE_LENGTH])
        if any(errors) or time.monotonic() > deadline:
            raise SetupError(f"after {first} statements: errors {set(errors)}, or a timeout")
    primary = cluster.list_nodes(0, "primary")
    result = try_execute(connection, "COMMIT")
    time.sleep(3)
    later_primary = cluster.list_nodes(0, "primary")
    print(f"expected: COMMIT succeeds, and {primary} stays primary")
    print(f"actual:   COMMIT returns {result!r}; the primary is {later_primary}")
    return result == 0 and later_primary == primary


run_script(check_commit)
