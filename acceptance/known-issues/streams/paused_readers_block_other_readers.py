#!/usr/bin/env python3
"""Paused reader processes keep a server's working memory, so a healthy reader stops at the next large transaction.

Usage: paused_readers_block_other_readers.py SCHEMALOG_PATH BASE_PORT [--control]

All settings are the defaults. Five readers get SIGSTOP, as when their machine freezes, and a transaction of 30 MB commits
(the limit is 32 MiB). A sixth, healthy reader must deliver it, a second one, and a small insert after them. On a busy
machine the server can lag and disconnect all its readers, so there are up to three attempts.
With --control the five readers are not paused.
"""
import signal
import subprocess
import time
import pymysql

import random

from schemalog_env import Cluster, execute_sql, kill_process, run_script, wait_until

PAUSED_READER_COUNT = 5
ROWS_PER_TRANSACTION = 30
ROWS_PER_ATTEMPT = 2 * ROWS_PER_TRANSACTION + 1
ROW_BYTES = 1_000_000
ATTEMPT_COUNT = 3
TIMEOUT_SECONDS = 40
RETRYABLE_ERRORS = (1213, 9001, 9002, 9004)


def try_write_transaction(connection, keys, row_bytes):
    try:
        execute_sql(connection, "BEGIN")
        for key in keys:
            execute_sql(connection, f"INSERT INTO document VALUES ({key}, x'{random.Random(key).randbytes(row_bytes).hex()}')")
        execute_sql(connection, "COMMIT")
        return True
    except pymysql.OperationalError as error:
        if error.args[0] not in RETRYABLE_ERRORS:
            raise
        return False


def print_large_reads(cluster, connection):
    for server in cluster.get_status()["servers"]:
        cluster.run_command("replica", "promote", server["name"], check=False)
        try:
            outcome = f"{len(execute_sql(connection, 'SELECT * FROM document WHERE id < 28'))} rows"
        except pymysql.OperationalError as error:
            outcome = error
        print(f"a read of 28 MB with {server['name']} as the primary: {outcome}")


def check_bug(environment):
    cluster = Cluster(environment, "--shards", 1)
    connection = cluster.connect()
    execute_sql(connection, "CREATE TABLE document (id BIGINT PRIMARY KEY, content MEDIUMBLOB)")
    output_path, error_path = environment.directory / "events.jsonl", environment.directory / "errors.txt"
    with open(output_path, "w") as output, open(error_path, "w") as errors:
        healthy = environment.start_process(cluster.create_command("stream", "--name", "healthy"), stdout=output, stderr=errors)

    def count_rows():
        return output_path.read_bytes().count(b'"op":"c"')

    for attempt in range(ATTEMPT_COUNT):
        names = {f"other{attempt}-{index}" for index in range(PAUSED_READER_COUNT)}
        others = [environment.start_process(cluster.create_command("stream", "--name", name), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
                  for name in names]
        wait_until(lambda: names | {"healthy"} <= {reader["name"] for reader in cluster.get_status()["readers"] or []}, 60, "all readers are connected", 1)
        if not environment.is_control:
            for reader in others:
                reader.send_signal(signal.SIGSTOP)
        keys = range(attempt * ROWS_PER_ATTEMPT, (attempt + 1) * ROWS_PER_ATTEMPT)
        for part, row_bytes in ((keys[:ROWS_PER_TRANSACTION], ROW_BYTES), (keys[ROWS_PER_TRANSACTION:-1], ROW_BYTES), (keys[-1:], 1)):
            wait_until(lambda: try_write_transaction(connection, part, row_bytes), 40, "the transaction commits")
            time.sleep(2)
        start_time = time.monotonic()
        while count_rows() < keys.stop and time.monotonic() - start_time < TIMEOUT_SECONDS:
            time.sleep(1)
        actual_count = count_rows()
        print(f"expected: the healthy reader delivers {keys.stop} rows")
        print(f"actual: {actual_count} rows after {time.monotonic() - start_time:.0f} s; exit status {healthy.poll()};"
              f" standard error ends with {error_path.read_text().splitlines()[-1:]}")
        if actual_count < keys.stop:
            print_large_reads(cluster, connection)
        for reader in others:
            kill_process(reader)
        if actual_count < keys.stop:
            time.sleep(8)
            print(f"8 s after the paused readers were killed: {count_rows()} rows")
            return True
    return False


run_script(check_bug)
