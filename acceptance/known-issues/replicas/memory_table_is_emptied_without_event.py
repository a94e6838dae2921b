#!/usr/bin/env python3
"""A restart of the primary empties a MEMORY table, and MySQL logs no truncation if a query of statistics opens it first.

With --control a SELECT opens it first.
"""
import signal

from mysql_shard import run_check


def check_reader(environment, is_control):
    primary = environment.primary
    primary.execute("CREATE TABLE orders.cart (id INT PRIMARY KEY) ENGINE = MEMORY")
    environment.start_cluster()
    primary.execute("INSERT INTO orders.cart VALUES (1)")
    environment.wait_for_saved()
    primary.stop(signal.SIGTERM)
    primary.start()
    rows = primary.execute("DO 0" if is_control else "SHOW TABLE STATUS FROM orders", "SELECT id FROM orders.cart")
    environment.wait_for_saved()
    status, events, _ = environment.read_stream("--from", "earliest")
    has_truncation = "TRUNCATE" in str(events)
    print(f"rows {rows}; expected a truncation or exit status 1, actual {has_truncation} and {status}")
    return has_truncation or status == 1


run_check(check_reader)
