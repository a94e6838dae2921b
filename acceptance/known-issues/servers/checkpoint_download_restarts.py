#!/usr/bin/env python3
"""A rebuilt server never finishes its checkpoint download while the shard is written faster than 128 KiB per round trip.

usage: checkpoint_download_restarts.py SCHEMALOG_PATH BASE_PORT [--control]
The rebuilt server's links have a round-trip time of 40 ms and no bandwidth limit, so it downloads about 3 MB/s, but receives
the log at up to 25 MB/s. Updates log 5 MB/s. Its source writes a new checkpoint before the download ends, and
CheckpointTransfer.readChunk then starts again at offset 0. The updates stop after 70 s.
--control: the updates log 1 MB/s.
"""
import os
import shutil
import signal
import threading
import time

from delayed_link import add_delay
from temporary_cluster import execute, run_script, wait_until

ROW_BYTES, ROW_COUNT = 100_000, 200
TIMEOUT_SECONDS = 70


def get_download_bytes(directory):
    try:
        return os.path.getsize(f"{directory}/checkpoint.download")
    except OSError:
        return 0


def check_rebuild(cluster, is_control):
    cluster.start_cluster(uses_proxies=True)
    connection = cluster.connect()
    execute(connection, "CREATE TABLE listing (id INT PRIMARY KEY, revision INT, description MEDIUMTEXT)")
    for id in range(ROW_COUNT):
        execute(connection, f"INSERT INTO listing VALUES ({id}, 0, '{'d' * ROW_BYTES}')")
    [primary] = [server for server in cluster.get_servers() if server["role"] == "primary"]
    cluster.run_command("prune", "--through", primary["applied_position"])
    wait_until(lambda: all(server["log_bytes"] < 16 << 20 for server in cluster.get_servers()), 60, "deletion of the first segment")

    replica = cluster.list_nodes(0, "replica")[0]
    directory = f"{cluster.directory}/data/{replica}"
    cluster.send_signal(replica, signal.SIGKILL)
    shutil.rmtree(directory)
    for nodes, proxy in cluster.proxies.items():
        if replica in nodes:
            add_delay(proxy)
    is_finished, sizes = threading.Event(), [0]

    def update_rows():
        interval_seconds = 2 * ROW_BYTES / (1e6 if is_control else 5e6)
        start = time.monotonic()
        for number in range(int((TIMEOUT_SECONDS + 10) / interval_seconds)):
            if is_finished.wait(max(0, start + number * interval_seconds - time.monotonic())):
                break
            execute(connection, f"UPDATE listing SET revision = revision + 1 WHERE id = {number % ROW_COUNT}")
            sizes.append(get_download_bytes(directory))

    writer = threading.Thread(target=update_rows)
    writer.start()
    cluster.start_node(replica)
    start = time.monotonic()
    while not (has_recovered := replica in cluster.list_nodes(0, "replica")) and time.monotonic() - start < TIMEOUT_SECONDS:
        time.sleep(3)
    is_finished.set()
    writer.join()
    restart_count = sum(later < earlier for earlier, later in zip(sizes, sizes[1:])) - has_recovered
    print(f"expected: {replica} is a replica within {TIMEOUT_SECONDS} s")
    print(f"actual:   {'replica' if has_recovered else 'recovering'} after {time.monotonic() - start:.0f} s; the download of 20 MB restarted"
          f" {restart_count} times and reached {max(sizes) / 1e6:.0f} MB; log bytes {[server['log_bytes'] for server in cluster.get_servers()]}")
    start = time.monotonic()
    wait_until(lambda: replica in cluster.list_nodes(0, "replica"), 60, "recovery without updates")
    print(f"          without updates it is a replica {time.monotonic() - start:.0f} s later")
    return has_recovered


run_script(check_rebuild)
