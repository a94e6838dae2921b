#!/usr/bin/env python3
"""During a table swap, statements on many shards mix both tables if separate rollouts created them under one name.

The tables are created on shard 0 with --shards 0, and then on shard 1. With --control one rollout creates them on both.
"""
from temporary_cluster import execute, run_script, try_execute

ROW_COUNT = 20
SWAP = "RENAME TABLE price TO swap, price_next TO price, swap TO price_next"


def start_rollout(cluster, sql, *options):
    cluster.run_command("rollout", "start", "--duration", "0s", "--wait", "--sql", sql, *options)


def create_table(cluster, connection, origin, is_control):
    for shards in ["0-1"] if is_control else ["0", "1"]:
        start_rollout(cluster, "CREATE TABLE price_next (id INT PRIMARY KEY, origin VARCHAR(20))", "--shards", shards)
    for key in range(ROW_COUNT):
        execute(connection, f"INSERT INTO price_next VALUES ({key}, '{origin}')")


def check_swap(cluster, is_control):
    cluster.start_cluster(shard_count=2)
    connection = cluster.connect()
    create_table(cluster, connection, "old", is_control)
    start_rollout(cluster, "RENAME TABLE price_next TO price", "--allow-breaking")
    create_table(cluster, connection, "new", is_control)
    start_rollout(cluster, SWAP, "--allow-breaking", "--pause-after", 1)
    result = try_execute(connection, "SELECT DISTINCT origin FROM price ORDER BY origin")
    print(f"expected: error 9001\nactual: {result!r}")
    return isinstance(result, Exception) and result.args[0] == 9001


run_script(check_swap)
