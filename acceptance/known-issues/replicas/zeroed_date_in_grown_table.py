#!/usr/bin/env python3
"""A table copy zeroes an invalid date with no event and no refusal, if the table grows past the scan's row limit before the leader scans.

The cluster is down during the copy and the growth. With --control the table stays small.
"""
from mysql_shard import read_events, run_check, wait_until

DIGITS = "(" + " UNION ALL ".join(f"SELECT {digit}" for digit in range(10)) + ")"
# The scan's limit is 2,000,000 rows if the copy starts and ends in the same second.
BATCH_COUNT = 20


def check_reader(environment, is_control):
    primary = environment.primary
    primary.execute("CREATE TABLE orders.invoice (id INT AUTO_INCREMENT PRIMARY KEY, due DATE)")
    environment.start_cluster()
    primary.execute("SET sql_mode = 'ALLOW_INVALID_DATES'", "INSERT INTO orders.invoice VALUES (1, '2021-02-31')")
    environment.run_command("cluster", "down")
    environment.replicas[1].stop()
    primary.execute("SET sql_mode = '', old_alter_table = ON", "DO SLEEP(1.02 - MICROSECOND(NOW(6)) / 1e6)", "OPTIMIZE TABLE orders.invoice")
    insert = "INSERT INTO orders.invoice (due) SELECT NULL FROM " + ", ".join(f"{DIGITS} AS d{index}" for index in range(5))
    primary.execute(*[insert] * (1 if is_control else BATCH_COUNT))
    environment.run_command("cluster", "up")
    reader = environment.start_stream("--from", "earliest")
    wait_until(lambda: reader.poll() is not None or reader.output_path.stat().st_size > 100_000, 90, "a refusal, or events after the copy")
    status = reader.poll()
    reader.kill()
    streamed = [event["after"]["due"] for event in read_events(reader) if "op" in event and event["after"]["id"] == 1][-1]
    stored = primary.execute("SELECT CAST(due AS CHAR) FROM orders.invoice WHERE id = 1")[0][0]
    print(f"expected: a refusal, or the date {stored}\nactual: exit status {status}, and the date {streamed}")
    return status == 1 or streamed == stored


run_check(check_reader)
