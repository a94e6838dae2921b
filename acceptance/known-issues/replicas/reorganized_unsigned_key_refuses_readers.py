#!/usr/bin/env python3
"""A REORGANIZE PARTITION that keeps all rows, while the cluster is down, refuses readers if the key is unsigned and the last bound is a number.

MySQL deletes rows if the former bound was above 2^63, and the history has no bounds. With --control the key is signed.
"""
from mysql_shard import run_check


def check_reader(environment, is_control):
    environment.primary.execute(f"CREATE TABLE orders.invoice (id BIGINT {'' if is_control else 'UNSIGNED'} PRIMARY KEY)"
                                " PARTITION BY RANGE (id) (PARTITION p VALUES LESS THAN (9))")
    environment.start_cluster()
    environment.run_command("cluster", "down")
    environment.primary.execute("ALTER TABLE orders.invoice REORGANIZE PARTITION p"
                                " INTO (PARTITION q VALUES LESS THAN (5), PARTITION p VALUES LESS THAN (9))", "INSERT INTO orders.invoice VALUES (1)")
    environment.run_command("cluster", "up")
    environment.wait_for_saved()
    status, _, error = environment.read_stream("--from", "earliest")
    print(f"expected exit status 0, actual {status} {error.strip()}")
    return status == 0


run_check(check_reader)
