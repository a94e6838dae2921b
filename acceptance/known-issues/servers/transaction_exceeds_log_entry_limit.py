#!/usr/bin/env python3
"""The COMMIT of a transaction within the 32 MiB limit builds a log entry above 48 MiB, and ends the primary.

usage: transaction_exceeds_log_entry_limit.py SCHEMALOG_PATH BASE_PORT [--control]
The statements alternate between two tables whose names have 64 three-byte characters. Each change of table starts a
RowBatch, which repeats the name, but OpenTransaction.measureBytes charges 128 bytes for a row, whatever the name.
The keys are small, since the entry exceeds its limit by only 0.03%.
--control: all rows go to the first table.
"""
import time

from pipelining import execute_pipelined
from temporary_cluster import SetupError, execute, run_script, try_execute

MAX_STATEMENT_COUNT = 260_000
PIPELINE_LENGTH = 200
TRANSACTION_TOO_LARGE = 1197


def check_commit(cluster, is_control):
    cluster.start_cluster()
    connection = cluster.connect()
    tables = [character * 64 for character in "\u6ce8\u6587"]
    for table in tables:
        execute(connection, f"CREATE TABLE `{table}` (id MEDIUMINT PRIMARY KEY)")
    execute(connection, "BEGIN")
    row_count, deadline = 0, time.monotonic() + 190
    for first in range(0, MAX_STATEMENT_COUNT, PIPELINE_LENGTH):
        errors = execute_pipelined(connection, [f"INSERT INTO `{tables[0 if is_control else number % 2]}` VALUES ({number if is_control else number // 2 - 60_000})"
                                                for number in range(first, first + PIPELINE_LENGTH)])
        row_count += errors.count(0)
        if TRANSACTION_TOO_LARGE in errors:
            break
        if any(errors) or time.monotonic() > deadline:
            raise SetupError(f"after {row_count} rows: errors {set(errors)}, or a timeout")
    result = try_execute(connection, "COMMIT")
    time.sleep(3)
    exited = [node for node in cluster.ports if not cluster.find_pid(node)]
    print("expected: no server exits")
    print(f"actual:   after {row_count} rows COMMIT returns {result!r}; exited: {exited}")
    for node in exited:
        print(*[line for line in cluster.read_log(node).splitlines() if "Exception" in line or "Error" in line][:1])
    return not exited


run_script(check_commit)
