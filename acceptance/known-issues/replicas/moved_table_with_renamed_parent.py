#!/usr/bin/env python3
"""A table that is renamed from another database stops the shard if its foreign key's parent is renamed before the leader reads it.

The Schemalog nodes are paused during the statements. With --control each is saved before the next, and no parent is moved.
"""
import os
import re
import signal

from mysql_shard import poll_value, run_check


def run_statements(environment, is_control, *statements):
    pids = [] if is_control else [environment.get_node_pid(server["name"]) for server in environment.get_status()["servers"]]
    try:
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        for sql in statements:
            environment.primary.execute("USE orders", sql)
            if is_control:
                environment.wait_for_saved()
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)
    poll_value(lambda: environment.is_saved() or environment.get_source().get("state") == "stopped", 20)


def check_history(environment, is_control):
    environment.primary.execute(
        "CREATE DATABASE other", "USE orders",
        *[f"CREATE TABLE {name} (id INT PRIMARY KEY)" for name in ("seller", "seller_new", "other.buyer")],
        "CREATE TABLE cart (id INT PRIMARY KEY, p INT, CONSTRAINT a FOREIGN KEY (p) REFERENCES other.buyer (id))",
        "CREATE TABLE other.offer (id INT PRIMARY KEY, p INT, CONSTRAINT b FOREIGN KEY (p) REFERENCES orders.seller (id))")
    environment.start_cluster()
    run_statements(environment, is_control, "DO 0" if is_control else "RENAME TABLE other.buyer TO buyer", "RENAME TABLE other.offer TO offer",
                   "RENAME TABLE seller TO swap, seller_new TO seller, swap TO seller_new")
    tables = ("cart", "offer")
    expected = [re.findall(r"REFERENCES (\S+)", environment.primary.execute(f"SHOW CREATE TABLE orders.{table}")[0][1]) for table in tables]
    actual = [re.findall(r"REFERENCES (\S+)", environment.show_table(table)) for table in tables]
    print(f"parents {'match' if actual == expected else 'differ'}: expected {expected}, actual {actual}")
    return actual == expected


run_check(check_history)
