#!/usr/bin/env python3
"""A swap that one shard ran outside a rollout, and that 0.4.1 has evicted from its history, still mixes both tables after the upgrade.

SCHEMALOG_0_4_1 must name the launcher of 0.4.1. With --control no change is evicted.
"""
import os
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timezone

from temporary_cluster import SetupError, execute, run_script, try_execute, wait_until

ROW_COUNT = 20
SWAP = "RENAME TABLE price TO swap, price_next TO price, swap TO price_next"
PRUNED_STATUS = 3
CHECKPOINT_WRITE_COUNT = 150


def create_table(connection, table, origin):
    execute(connection, f"CREATE TABLE {table} (id INT PRIMARY KEY, origin VARCHAR(20))")
    for key in range(ROW_COUNT):
        execute(connection, f"INSERT INTO {table} VALUES ({key}, '{origin}')")


def evict_history(cluster, shard, swap_time):
    connection = cluster.connect(f"orders:{shard}")

    def is_evicted():
        for _ in range(20):
            try_execute(connection, f"CREATE TABLE padding (id INT /* {'x' * 50_000} */ PRIMARY KEY)")
            try_execute(connection, "DROP TABLE padding")
        return cluster.run_command("schema", "show", "--table", "price", "--shard", shard, "--at", swap_time, check=False).returncode == PRUNED_STATUS

    wait_until(is_evicted, 120, f"the eviction on shard {shard}")
    # Without a checkpoint, the new release would replay the evicted changes from the log.
    for count in range(CHECKPOINT_WRITE_COUNT):
        execute(connection, f"UPDATE filler SET body = '{count}{'x' * 200_000}'")


def check_swap(cluster, is_control):
    launcher, cluster.command = cluster.command, os.environ["SCHEMALOG_0_4_1"]
    cluster.start_cluster(shard_count=2, settings=["server_heap=64MB", "log_retention=1s"])
    connection = cluster.connect()
    create_table(connection, "price", "old")
    create_table(connection, "price_next", "new")
    execute(connection, "CREATE TABLE filler (id INT PRIMARY KEY, body MEDIUMTEXT)")
    for shard in (0, 1):
        key = next((key for key in range(ROW_COUNT) if try_execute(cluster.connect(f"orders:{shard}"), f"INSERT INTO filler VALUES ({key}, '')") == 1), None)
        if key is None:
            raise SetupError(f"no key below {ROW_COUNT} belongs to shard {shard}")
    execute(cluster.connect("orders:0"), SWAP)
    swap_time = datetime.now(timezone.utc).isoformat()
    if not is_control:
        with ThreadPoolExecutor() as executor:
            list(executor.map(lambda shard: evict_history(cluster, shard, swap_time), (0, 1)))
    cluster.run_command("cluster", "down")
    cluster.command = launcher
    cluster.run_command("cluster", "up")
    cluster.wait_for_servers()
    result = try_execute(cluster.connect(), "SELECT DISTINCT origin FROM price ORDER BY origin")
    print(f"expected: error 9001\nactual: {result!r}")
    return isinstance(result, Exception) and result.args[0] == 9001


run_script(check_swap)
