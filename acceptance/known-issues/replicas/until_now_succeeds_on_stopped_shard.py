#!/usr/bin/env python3
"""`stream --until now` with a current checkpoint exits with 0 and no warning on a stopped shard, without the rows that MySQL has committed.

With --control the shard is not stopped.
"""
import time

from mysql_shard import run_check, wait_until


def check_reader(environment, is_control):
    primary, replica, _ = environment.servers
    primary.execute("CREATE TABLE orders.invoice (id INT PRIMARY KEY)")
    environment.start_cluster()
    primary.execute("INSERT INTO orders.invoice VALUES (1)")
    environment.wait_for_saved()
    options = ["--from", "earliest", "--name", "billing", "--checkpoint", environment.directory / "checkpoint"]
    environment.read_stream(*options)
    if not is_control:
        replica.execute("STOP REPLICA", "SET GLOBAL read_only = OFF")
        time.sleep(2)
        replica.execute("CREATE DATABASE errant")
        wait_until(lambda: environment.get_source().get("state") == "stopped", 30, "state stopped")
    primary.execute("INSERT INTO orders.invoice VALUES (2)")
    if is_control:
        environment.wait_for_saved()
    status, events, error_text = environment.read_stream(*options, timeout=15)
    print(f"expected: 1 event, or no exit status 0\nactual: {len(events)} events, exit status {status}; {error_text}")
    return len(events) == 1 or status != 0


run_check(check_reader)
