#!/usr/bin/env python3
"""One transaction within the size limit ends the stream replica with OutOfMemoryError if its live readers have many distinct filters.

Usage: many_filters_exhaust_server_heap.py SCHEMALOG_PATH BASE_PORT [--control]

600 readers (the limit is 2,048) select invoice and one other table each. server_heap is 128MB, which keeps the script
small: the limits of rows and of a transaction are in proportion to it. With --control all readers have the same filter.
"""
import os
import subprocess
import time
from pathlib import Path

from schemalog_env import Cluster, execute_sql, run_script, wait_until

READER_COUNT = int(os.environ.get("READER_COUNT", 600))
HEAP_MEGABYTES = int(os.environ.get("HEAP_MEGABYTES", 128))
ROW_COUNT = HEAP_MEGABYTES * 440
ROWS_PER_INSERT = 400
ROWS_PER_UPDATE = HEAP_MEGABYTES * 14


def check_bug(environment):
    cluster = Cluster(environment, "--shards", 1, "--set", f"server_heap={HEAP_MEGABYTES}MB")
    connection = cluster.connect()
    execute_sql(connection, "CREATE TABLE invoice (id INT PRIMARY KEY, revision INT, note VARCHAR(2000))")
    for first_key in range(0, ROW_COUNT, ROWS_PER_INSERT):
        execute_sql(connection, "INSERT INTO invoice VALUES " + ",".join(f"({first_key + offset}, 0, '{'x' * 1000}')" for offset in range(ROWS_PER_INSERT)))
    environment.start_process(
        environment.create_java_command("-Xmx6g", Path(__file__).resolve().with_name("ManyReaders.java"), cluster.directory,
                                        READER_COUNT, 1 if environment.is_control else READER_COUNT), stderr=subprocess.DEVNULL)
    wait_until(lambda: len(cluster.get_status()["readers"] or []) == READER_COUNT, 100, "all readers are connected", 2)
    time.sleep(3)
    execute_sql(connection, f"UPDATE invoice SET revision = 1 WHERE id < {ROWS_PER_UPDATE}")
    time.sleep(15)
    exited = [log.stem for log in sorted((cluster.directory / "logs").glob("shard*.log")) if "OutOfMemoryError" in log.read_text()]
    print("expected: no server exits")
    print(f"actual: OutOfMemoryError in {exited}; roles {[server['role'] for server in cluster.get_status()['servers']]}")
    return bool(exited)


run_script(check_bug)
