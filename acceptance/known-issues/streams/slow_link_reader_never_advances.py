#!/usr/bin/env python3
"""A reader never passes a transaction that takes over 3 s to transfer: it reconnects and requests it again for ever.

Usage: slow_link_reader_never_advances.py SCHEMALOG_PATH BASE_PORT [--control]

The reader has its own copy of cluster.yaml, whose addresses are TCP proxies that forward 2.5 MB/s (20 Mbit/s) and lose
nothing. The log has a small insert, one transaction of 12 MB (the limit is 32 MiB), and another small insert.
With --control the same rows are written as 12 transactions of 1 MB.
"""
import contextlib
import shutil
import subprocess
import time

import random
import re
import socket
import threading

from schemalog_env import Cluster, SetupError, execute_sql, run_script

BYTES_PER_SECOND = 2_500_000
ROW_COUNT = 12
ROW_BYTES = 1_000_000
TIMEOUT_SECONDS = 60
PROXY_PORT_OFFSET = 50


class ThrottlingProxy:
    """Forwards listen_port to target_port, with at most BYTES_PER_SECOND from the target on each connection."""

    def __init__(self, listen_port, target_port):
        self.target_port = target_port
        self.received_bytes = 0
        self.listener = socket.create_server(("127.0.0.1", listen_port))
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            client, _ = self.listener.accept()
            server = socket.create_connection(("127.0.0.1", self.target_port))
            threading.Thread(target=self.copy_bytes, args=(client, server, False), daemon=True).start()
            threading.Thread(target=self.copy_bytes, args=(server, client, True), daemon=True).start()

    def copy_bytes(self, source, destination, is_throttled):
        due_time = 0
        with contextlib.suppress(OSError):
            while chunk := source.recv(65536):
                destination.sendall(chunk)
                if is_throttled:
                    self.received_bytes += len(chunk)
                    due_time = max(due_time, time.monotonic() - 0.1) + len(chunk) / BYTES_PER_SECOND
                    time.sleep(max(0, due_time - time.monotonic()))
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_RDWR)


def check_bug(environment):
    cluster = Cluster(environment, "--shards", 1)
    connection = cluster.connect()
    execute_sql(connection, "CREATE TABLE document (id BIGINT PRIMARY KEY, content MEDIUMBLOB)")
    execute_sql(connection, "INSERT INTO document VALUES (0, 'first')")
    if not environment.is_control:
        execute_sql(connection, "BEGIN")
    for key in range(1, ROW_COUNT + 1):
        execute_sql(connection, f"INSERT INTO document VALUES ({key}, x'{random.Random(key).randbytes(ROW_BYTES).hex()}')")
    execute_sql(connection, "COMMIT")
    execute_sql(connection, f"INSERT INTO document VALUES ({ROW_COUNT + 1}, 'last')")

    proxies = []

    def replace_address(match):
        port = int(match.group(2))
        proxies.append(ThrottlingProxy(port + PROXY_PORT_OFFSET, port))
        return f"{match.group(1)}{port + PROXY_PORT_OFFSET}"

    reader_directory = environment.directory / "reader"
    (reader_directory / "secrets").mkdir(parents=True)
    shutil.copy(cluster.directory / "secrets/stream.secret", reader_directory / "secrets")
    (reader_directory / "cluster.yaml").write_text(
        re.sub(r'(shard\d+-\w: "127\.0\.0\.1:)(\d+)', replace_address, (cluster.directory / "cluster.yaml").read_text()))
    output_path, error_path = environment.directory / "events.jsonl", environment.directory / "errors.txt"
    start_time = time.monotonic()
    with open(output_path, "w") as output, open(error_path, "w") as errors:
        reader = environment.start_process(
            [environment.launcher, "stream", "--cluster", reader_directory, "--from", "earliest", "--until", "now"], stdout=output, stderr=errors)
    with contextlib.suppress(subprocess.TimeoutExpired):
        reader.wait(TIMEOUT_SECONDS)
    row_count = sum('"op":"c"' in line for line in output_path.read_text().splitlines())
    state = "still running" if reader.poll() is None else f"exit status {reader.returncode}"
    print(f"expected: {ROW_COUNT + 2} rows and exit status 0 after about {ROW_COUNT * ROW_BYTES / BYTES_PER_SECOND:.0f} s of transfer")
    print(f"actual: {row_count} rows, {state} after {time.monotonic() - start_time:.0f} s;"
          f" {sum(proxy.received_bytes for proxy in proxies) / 1e6:.0f} MB transferred")
    print("last lines of standard error:", error_path.read_text().splitlines()[-3:])
    if sum(proxy.received_bytes for proxy in proxies) < ROW_BYTES:
        raise SetupError("the reader has received no rows through the proxies")
    return row_count != ROW_COUNT + 2


run_script(check_bug)
