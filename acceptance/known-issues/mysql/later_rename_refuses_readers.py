#!/usr/bin/env python3
"""Readers of a table without any zero or invalid date are refused, if OPTIMIZE or a non-strict ALTER is followed by a rename.

The leader's scan for zero dates names the old column, fails with 1054, and records an unlogged change for ever.
Consecutive statements trigger it with no fault; the script pauses the Schemalog servers to make the order deterministic.
With --control the first statement is saved before the second runs.
"""
import os
import signal

from mysql_shard import run_check

FIRST_STATEMENTS = {"invoice": ["SET sql_mode = ''", "ALTER TABLE orders.invoice ADD note TEXT"],
                    "payout": ["OPTIMIZE TABLE orders.payout"]}


def check_readers(environment, is_control):
    primary = environment.primary
    for table in FIRST_STATEMENTS:
        primary.execute(f"CREATE TABLE orders.{table} (id INT PRIMARY KEY, due DATE)", f"INSERT INTO orders.{table} VALUES (1, '2020-01-02')")
    environment.start_cluster()
    paused_pids = [] if is_control else [environment.get_node_pid(f"shard0-{member}") for member in "abc"]
    try:
        for pid in paused_pids:
            os.kill(pid, signal.SIGSTOP)
        for table, statements in FIRST_STATEMENTS.items():
            primary.execute(*statements)
            if is_control:
                environment.wait_for_saved()
            primary.execute(f"ALTER TABLE orders.{table} RENAME COLUMN due TO due_on", f"INSERT INTO orders.{table} (id) VALUES (2)")
    finally:
        for pid in paused_pids:
            os.kill(pid, signal.SIGCONT)
    environment.wait_for_saved()
    is_right = True
    for table in FIRST_STATEMENTS:
        status, events, error = environment.read_stream("--from", "earliest", "--tables", table, timeout=20)
        keys = [event["after"]["id"] for event in events if "op" in event]
        print(f"{table}: expected status 0 and keys [2], actual status {status} and keys {keys} {error.strip()[:170]}")
        is_right &= (status, keys) == (0, [2])
    return is_right


run_check(check_readers)
