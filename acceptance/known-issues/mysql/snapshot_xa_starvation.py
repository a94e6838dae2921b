#!/usr/bin/env python3
"""stream --from snapshot never starts while XA transactions on a selected table overlap.

A prepared XA transaction keeps its metadata lock on the replica, so LOCK TABLES ... READ times out whenever one is always
prepared. 16 clients each keep a transaction prepared for 100 to 300 ms. With --control they commit with ONE PHASE.
"""
import time

import random
import threading

from mysql_shard import execute, run_check

SNAPSHOT_TIMEOUT = 60


def run_transactions(environment, client, is_control, stop, counts):
    deadline = time.monotonic() + 150
    with environment.primary.connect("orders") as connection:
        while not stop.is_set() and time.monotonic() < deadline:
            xid = f"'client{client}-{counts[client]}'"
            execute(connection, f"XA START {xid}", f"UPDATE account SET balance = balance + 1 WHERE id = {client}", f"XA END {xid}")
            if not is_control:
                execute(connection, f"XA PREPARE {xid}")
            time.sleep(random.uniform(0.1, 0.3))
            execute(connection, f"XA COMMIT {xid}{' ONE PHASE' if is_control else ''}")
            counts[client] += 1


def check_snapshot(environment, is_control):
    counts = [0] * 16
    environment.primary.execute("CREATE TABLE orders.account (id INT PRIMARY KEY, balance INT)",
                                *[f"INSERT INTO orders.account VALUES ({client}, 0)" for client in range(len(counts))])
    environment.start_cluster()
    stop = threading.Event()
    threads = [threading.Thread(target=run_transactions, args=(environment, client, is_control, stop, counts), daemon=True)
               for client in range(len(counts))]
    for thread in threads:
        thread.start()
    time.sleep(2)
    status, events, errors = environment.read_stream("--from", "snapshot", timeout=SNAPSHOT_TIMEOUT)
    source = environment.get_source()
    stop.set()
    for thread in threads:
        thread.join()
    row_count = sum(event.get("op") == "r" for event in events)
    print(f"expected: a snapshot of {len(counts)} rows within {SNAPSHOT_TIMEOUT} s")
    print(f"actual: exit status {status}, {row_count} rows; {sum(counts)} XA transactions committed, state {source.get('state')}")
    print("standard error:", errors[-600:])
    return status == 0 and row_count == len(counts)


run_check(check_snapshot)
