#!/usr/bin/env python3
"""On MySQL, an event's source.ts_ms is when Schemalog saved the transaction, and not when MySQL committed it.

The cluster is down while MySQL commits an INSERT. With --control it stays up.
"""
import time

from mysql_shard import run_check

OUTAGE_SECONDS = 6
TOLERANCE_SECONDS = 5


def check_time(environment, is_control):
    environment.primary.execute("CREATE TABLE orders.invoice (id INT PRIMARY KEY)")
    environment.start_cluster()
    if not is_control:
        environment.run_command("cluster", "down")
    environment.primary.execute("INSERT INTO orders.invoice VALUES (1)")
    commit_time = time.time()
    time.sleep(OUTAGE_SECONDS)
    environment.run_command("cluster", "up")
    environment.wait_for_saved()
    [event] = [event for event in environment.read_stream("--from", "earliest")[1] if "op" in event]
    error_seconds = event["source"]["ts_ms"] / 1000 - commit_time
    is_right = abs(error_seconds) < TOLERANCE_SECONDS
    print(f"source.ts_ms is within {TOLERANCE_SECONDS} s of the commit: expected True, actual {is_right} ({error_seconds:+.1f} s)")
    return is_right


run_check(check_time)
