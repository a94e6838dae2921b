#!/usr/bin/env python3
"""A snapshot keeps its metadata locks while Schemalog is cut off from MySQL, so DDL stalls the replica's applier and queries.

Proxies stop forwarding without closing a connection, as a network partition does. With --control they keep forwarding.
Promise: docs/mysql-tables.md, "After about 4 s, or 12 s if the Schemalog server is paused or cut off, the snapshot ends".
"""
import contextlib
import socket
import subprocess
import threading

from mysql_shard import SetupError, TcpProxy, poll_value, run_check

TIMEOUT_SECONDS = 35
IS_FORWARDING = threading.Event()


class PausableProxy(TcpProxy):
    @staticmethod
    def copy_bytes(source, target):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                IS_FORWARDING.wait()
                target.sendall(data)
        IS_FORWARDING.wait()
        for connection in (source, target):
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)
            connection.close()


def check_replication(environment, is_control):
    primary = environment.primary
    primary.execute("USE orders", "CREATE TABLE document (id INT PRIMARY KEY, body MEDIUMTEXT) ROW_FORMAT=COMPRESSED",
                    "INSERT INTO document WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 1000)"
                    " SELECT i, REPEAT('x', 150000) FROM n")
    IS_FORWARDING.set()
    proxies = [PausableProxy(server.port + 5, server.port) for server in environment.servers]
    environment.start_cluster(ports=[proxy.port for proxy in proxies])
    reader = subprocess.Popen([environment.launcher, "stream", "--cluster", environment.cluster_directory, "--from", "snapshot"],
                              stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
    environment.processes.append(reader)
    if not any('"op":"r"' in line for line in reader.stdout):
        raise SetupError("the snapshot has no row")
    if not is_control:
        IS_FORWARDING.clear()
    primary.execute("ALTER TABLE orders.document RENAME COLUMN body TO content")
    executed = primary.get_executed_set()
    is_applied = poll_value(lambda: all(replica.get_executed_set() == executed for replica in environment.replicas), TIMEOUT_SECONDS)
    waits = [replica.execute("SELECT time, state, info FROM performance_schema.processlist WHERE state LIKE '%metadata lock'")
             for replica in environment.replicas]
    IS_FORWARDING.set()
    print("expected: both replicas execute the ALTER TABLE after about 12 s")
    print(f"actual: executed within {TIMEOUT_SECONDS} s: {bool(is_applied)}; waiting sessions: {waits}")
    return is_applied


run_check(check_replication, ["--binlog-transaction-compression=ON"])
