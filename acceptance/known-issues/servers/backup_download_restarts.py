#!/usr/bin/env python3
"""A backup from a machine 40 ms away fails while a shard logs 5 MB/s.

usage: backup_download_restarts.py SCHEMALOG_PATH BASE_PORT [--control]
ShardCopy.copyCheckpoint reads 128 KiB per round trip, and starts again whenever the source has written a new checkpoint.
--control: the updates log 1 MB/s.
"""
import threading
import time

from delayed_link import add_delay
from temporary_cluster import execute, run_script, wait_until

ROW_BYTES, ROW_COUNT = 100_000, 200
TIMEOUT_SECONDS = 150


def check_backup(cluster, is_control):
    cluster.start_cluster()
    connection = cluster.connect()
    execute(connection, "CREATE TABLE listing (id INT PRIMARY KEY, revision INT, description MEDIUMTEXT)")
    for id in range(ROW_COUNT):
        execute(connection, f"INSERT INTO listing VALUES ({id}, 0, '{'d' * ROW_BYTES}')")
    [primary] = [server for server in cluster.get_servers() if server["role"] == "primary"]
    cluster.run_command("prune", "--through", primary["applied_position"])
    wait_until(lambda: all(server["log_bytes"] < 16 << 20 for server in cluster.get_servers()), 60, "deletion of the first segment")
    with open(f"{cluster.directory}/cluster.yaml") as file:
        cluster.create_node_directory("remote", file.read())
    for proxy in cluster.proxies.values():
        add_delay(proxy)
    is_finished = threading.Event()

    def update_rows():
        interval_seconds = 2 * ROW_BYTES / (1e6 if is_control else 5e6)
        start = time.monotonic()
        for number in range(int(TIMEOUT_SECONDS / interval_seconds)):
            if is_finished.wait(max(0, start + number * interval_seconds - time.monotonic())):
                break
            execute(connection, f"UPDATE listing SET revision = revision + 1 WHERE id = {number % ROW_COUNT}")

    writer = threading.Thread(target=update_rows)
    writer.start()
    start = time.monotonic()
    try:
        result = cluster.run_command("backup", f"{cluster.root}/backup", directory=cluster.node_directories["remote"], check=False, timeout=190)
    finally:
        is_finished.set()
        writer.join()
    print("expected: `backup` exits with 0")
    print(f"actual:   exit status {result.returncode} after {time.monotonic() - start:.0f} s: {result.stderr.strip()[-200:]}")
    return result.returncode == 0


run_script(check_backup)
