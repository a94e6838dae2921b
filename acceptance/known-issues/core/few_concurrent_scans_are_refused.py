#!/usr/bin/env python3
"""Eight clients that each send one scan of half a second get error 9004 from an otherwise idle server.

The table grows until one scan takes MIN_SCAN_SECONDS. query_timeout would let all scans run in sequence.
With --control the clients send their scans in sequence.
"""
import time
from concurrent.futures import ThreadPoolExecutor

from temporary_cluster import SetupError, execute, run_script, try_execute

CLIENT_COUNT = 8
MIN_SCAN_SECONDS = 0.5
BATCH_ROW_COUNT = 500
MAX_ROW_COUNT = 64_000
SCAN = "SELECT COUNT(*) FROM item WHERE " + " OR ".join(f"title LIKE '%aaaaaaaa_b{index}%'" for index in range(20))


def measure_scan(connection):
    start = time.monotonic()
    execute(connection, SCAN)
    return time.monotonic() - start


def check_scans(cluster, is_control):
    cluster.start_cluster(settings=["query_timeout=30s"])
    connections = [cluster.connect() for _ in range(CLIENT_COUNT)]
    execute(connections[0], "CREATE TABLE item (id INT PRIMARY KEY, title VARCHAR(200))")
    row_count, scan_seconds = 0, 0
    while scan_seconds < MIN_SCAN_SECONDS:
        if row_count >= MAX_ROW_COUNT:
            raise SetupError(f"a scan of {row_count} rows takes only {scan_seconds:.2f} s")
        for _ in range(1 + row_count // BATCH_ROW_COUNT // 2):
            execute(connections[0], "INSERT INTO item VALUES "
                    + ",".join(f"({row_count + index}, '{'a' * 200}')" for index in range(BATCH_ROW_COUNT)))
            row_count += BATCH_ROW_COUNT
        scan_seconds = min(measure_scan(connections[0]) for _ in range(3))
    with ThreadPoolExecutor(1 if is_control else CLIENT_COUNT) as executor:
        results = list(executor.map(lambda connection: try_execute(connection, SCAN), connections))
    errors = [result for result in results if isinstance(result, Exception)]
    print(f"one scan of {row_count} rows takes {scan_seconds:.2f} s")
    print(f"expected: 0 of {CLIENT_COUNT} scans fail\nactual: {len(errors)} of {CLIENT_COUNT} scans fail: {errors[:1]}")
    return not errors


run_script(check_scans)
