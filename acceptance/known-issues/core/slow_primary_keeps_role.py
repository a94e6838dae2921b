#!/usr/bin/env python3
"""A primary with slow links to both replicas keeps its role during a large entry, and all other statements of the shard fail.

RaftNode.onPartialMessage counts any bytes of an unfinished message as a heartbeat, without a limit. The two replicas reach each
other and the router at full speed, and could serve. --control: the primary's links carry no bytes at all.
"""
import threading
import time

from temporary_cluster import TcpProxy, execute, run_script, try_execute

BYTES_PER_SECOND = 200_000
PROBE_SECONDS = 30


class SmallReadSocket:
    """Limits each read, so that TcpProxy forwards bytes evenly."""

    def __init__(self, source):
        self.source, self.shutdown = source, source.shutdown

    def recv(self, _):
        return self.source.recv(4096)


def check_behaviour(cluster, is_control):
    copy_bytes = TcpProxy.copy_bytes
    TcpProxy.copy_bytes = lambda proxy, source, target: copy_bytes(proxy, SmallReadSocket(source), target)
    cluster.start_cluster(uses_proxies=True)
    connection = cluster.connect()
    execute(connection, "CREATE TABLE document (id INT PRIMARY KEY, body LONGTEXT)")
    execute(connection, "CREATE TABLE probe (id INT PRIMARY KEY)")
    [primary] = cluster.list_nodes(0, "primary")
    for (source, target), proxy in cluster.proxies.items():
        if source.startswith("shard") and primary in (source, target):
            proxy.bytes_per_second = BYTES_PER_SECOND
            if is_control:
                proxy.is_open.clear()
    large_insert = f"INSERT INTO document VALUES (1, '{'x' * 10_000_000}')"
    threading.Thread(target=try_execute, args=(cluster.connect(), large_insert), daemon=True).start()
    time.sleep(3)
    deadline, results = time.monotonic() + PROBE_SECONDS, []
    while time.monotonic() < deadline and 1 not in results:
        for sql in (f"INSERT INTO probe VALUES ({len(results)})", "SELECT id FROM probe WHERE id = -1"):
            result = try_execute(connection, sql)
            results.append(result.args[0] if isinstance(result, Exception) else result)
    print(f"small INSERT within {PROBE_SECONDS} s: expected True, actual {1 in results}; results {results}; "
          f"primary {primary}, then {cluster.list_nodes(0, 'primary')}")
    return 1 in results


run_script(check_behaviour)
