#!/usr/bin/env python3
"""On MySQL servers outside UTC, a snapshot computes a virtual generated column in UTC, and differs from the table and the log.

With --control the column is STORED. A refusal of the reader is accepted.
"""
from mysql_shard import run_check


def check_snapshot(environment, is_control):
    primary = environment.primary
    storage = "STORED" if is_control else "VIRTUAL"
    primary.execute(f"CREATE TABLE orders.sale (id INT PRIMARY KEY, sold_at TIMESTAMP, sold_on DATE AS (DATE(sold_at)) {storage})")
    environment.start_cluster()
    primary.execute("INSERT INTO orders.sale (id, sold_at) VALUES (1, '2020-01-02 03:00:00')")
    environment.wait_for_replicas()
    environment.wait_for_saved()
    expected = [str(row[0]) for row in primary.execute("SELECT sold_on FROM orders.sale")]
    print(f"expected: {expected}")
    is_right = True
    for start in ("earliest", "snapshot"):
        status, events, _ = environment.read_stream("--from", start, timeout=20)
        actual = [event["after"]["sold_on"] for event in events if "op" in event]
        print(f"actual, --from {start}: {actual}, exit status {status}")
        is_right &= actual == expected or (status == 1 and not actual)
    return is_right


run_check(check_snapshot, mysqld_options=["--default-time-zone=+09:00"])
