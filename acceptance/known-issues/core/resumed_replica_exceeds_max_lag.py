#!/usr/bin/env python3
"""A paused replica that resumes in a partition counts its lag from the resume, and answers @replica reads beyond max_replica_lag.

The primary's last messages wait in the replica's socket during the pause. With --control the replica is partitioned without a pause.
"""
import signal
import time

from temporary_cluster import execute, run_script, try_execute, wait_until

MAX_LAG_SECONDS = 5
PAUSE_SECONDS = 12
QUERY = "SELECT quantity FROM stock WHERE id = 1"


def check_replica_lag(cluster, is_control):
    cluster.start_cluster(router_count=2, settings=[f"max_replica_lag={MAX_LAG_SECONDS}s", "datagrams=never"], uses_proxies=True)
    writer, reader = cluster.connect(router="router1"), cluster.connect("orders@replica", router="router0")
    execute(writer, "CREATE TABLE stock (id INT PRIMARY KEY, quantity INT)")
    execute(writer, "INSERT INTO stock VALUES (1, 10)")
    wait_until(lambda: try_execute(reader, QUERY) == [(10,)], 30, "a replica has the row")
    replica = cluster.list_nodes(0, "replica")[0]
    if not is_control:
        cluster.send_signal(replica, signal.SIGSTOP)
    time.sleep(0.5)
    minority = [replica, "router0"]
    cluster.set_partition(minority, [node for node in cluster.ports if node not in minority], True)
    time.sleep(0.5)
    execute(writer, "UPDATE stock SET quantity = 0 WHERE id = 1")
    time.sleep(PAUSE_SECONDS)
    cluster.send_signal(replica, signal.SIGCONT)
    deadline = time.monotonic() + 2 * MAX_LAG_SECONDS
    while (result := try_execute(reader, QUERY)) != [(10,)] and time.monotonic() < deadline:
        time.sleep(0.05)
    print(f"expected, {PAUSE_SECONDS} s after the UPDATE, with max_replica_lag={MAX_LAG_SECONDS}s: [(0,)] or an error\nactual: {result!r}")
    return result != [(10,)]


run_script(check_replica_lag)
