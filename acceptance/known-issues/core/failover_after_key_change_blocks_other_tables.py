#!/usr/bin/env python3
"""After a primary-key change and a second ALTER of that table, a failover blocks writes to all tables until the replica has moved every row.

usage: failover_after_key_change_blocks_other_tables.py SCHEMALOG_PATH BASE_PORT [--control]
The replicas serve reads, so they pace their work. --control leaves out the second ALTER.
"""
import concurrent.futures
import signal
import threading
import time

from temporary_cluster import execute, run_script, try_execute

ROW_COUNT, BATCH_SIZE = 800_000, 20_000
MAX_LATENCY_SECONDS = 1.5


def read_replicas(connection, stopping):
    while not stopping.wait(0.005):
        try_execute(connection, "SELECT COUNT(*) FROM unchanged")


def check_unchanged_table(cluster, is_control):
    cluster.start_cluster()
    connection = cluster.connect("orders:0", timeout=180)
    execute(connection, "CREATE TABLE invoice (id INT PRIMARY KEY, line INT, total INT, INDEX (line), INDEX (total), INDEX (line, total))")
    execute(connection, "CREATE TABLE unchanged (id INT PRIMARY KEY)")
    for first in range(0, ROW_COUNT, BATCH_SIZE):
        execute(connection, "INSERT INTO invoice VALUES " + ",".join(f"({key},{key % 10},{key})" for key in range(first, first + BATCH_SIZE)))
    primary = cluster.list_nodes(0, "primary")[0]
    stopping = threading.Event()
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        executor.submit(read_replicas, cluster.connect("orders@replica"), stopping)
        try:
            execute(connection, "ALTER TABLE invoice DROP PRIMARY KEY, ADD PRIMARY KEY (id, line)")
            execute(connection, "SELECT * FROM invoice WHERE id = 1" if is_control else "ALTER TABLE invoice ADD note TEXT")
            start = time.monotonic()
            cluster.send_signal(primary, signal.SIGKILL)
            result = try_execute(connection, "INSERT INTO unchanged VALUES (1)")
            latency = time.monotonic() - start
        finally:
            stopping.set()
    print(f"expected: an INSERT into the unchanged table returns 1 within {MAX_LATENCY_SECONDS} s of the kill")
    print(f"actual:   {result!r} after {latency:.2f} s")
    return result == 1 and latency < MAX_LATENCY_SECONDS


run_script(check_unchanged_table)
