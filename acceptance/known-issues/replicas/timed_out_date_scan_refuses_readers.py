#!/usr/bin/env python3
"""If the scan after OPTIMIZE TABLE takes 45 s, all tables' events wait, and then the readers are refused although no date is zero.

A table lock delays the scan. With --control the lock is released at once.
"""
import time

from mysql_shard import execute, format_current_time, run_check


def check_reader(environment, is_control):
    primary = environment.primary
    primary.execute("USE orders", "CREATE TABLE invoice (id INT PRIMARY KEY, created DATETIME)", "CREATE TABLE payout (id INT PRIMARY KEY)",
                    "INSERT INTO invoice VALUES (1, NOW())")
    environment.start_cluster()
    start_time = format_current_time()
    with primary.connect("orders") as connection:
        execute(connection, "LOCK TABLES invoice WRITE", "OPTIMIZE TABLE invoice", "UNLOCK TABLES" if is_control else "DO 0")
        primary.execute("INSERT INTO orders.payout VALUES (1)")
        environment.wait_for_replicas()
        replicated_at = time.monotonic()
        environment.wait_for_saved(70)
        delay_seconds = time.monotonic() - replicated_at
    status, _, error_text = environment.read_stream("--from", start_time)
    print(f"the row of payout was saved {delay_seconds:.0f} s after both replicas had executed it")
    print(f"expected exit status 0, actual {status}: {error_text}")
    return status == 0


run_check(check_reader)
