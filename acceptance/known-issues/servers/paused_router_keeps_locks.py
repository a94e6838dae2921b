#!/usr/bin/env python3
"""A paused router keeps its transaction's locks, so autocommit writes through a healthy router fail for 60 s.

usage: paused_router_keeps_locks.py SCHEMALOG_PATH BASE_PORT [--control]
Only OpenTransaction.checkIdleTime ends the transaction; the server does not detect that the router is silent.
--control: the router is killed instead.
"""
import signal
import time

from temporary_cluster import execute, run_script, try_execute

MAX_SECONDS = 30


def check_locks(cluster, is_control):
    cluster.start_cluster(router_count=2)
    holder, writer = cluster.connect(), cluster.connect(router="router1")
    for statement in ("CREATE TABLE stock (id INT PRIMARY KEY, quantity INT)", "INSERT INTO stock VALUES (1, 10)", "BEGIN",
                      "UPDATE stock SET quantity = 9 WHERE id = 1"):
        execute(holder, statement)
    cluster.send_signal("router0", signal.SIGKILL if is_control else signal.SIGSTOP)
    start, errors = time.monotonic(), []
    while isinstance(result := try_execute(writer, "UPDATE stock SET quantity = 8 WHERE id = 1"), Exception) and time.monotonic() - start < 90:
        errors.append(result.args[0])
        time.sleep(0.1)
    elapsed_seconds = time.monotonic() - start
    print(f"expected: the UPDATE succeeds within {MAX_SECONDS} s\nactual:   {result!r} after {elapsed_seconds:.0f} s and the errors {errors}")
    return elapsed_seconds < MAX_SECONDS


run_script(check_locks)
