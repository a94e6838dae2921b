#!/usr/bin/env python3
"""During a table swap, statements on many shards mix both tables if the history has evicted the creation of both.

With --control one of the tables is created after the eviction.
"""
from temporary_cluster import execute, run_script, try_execute, wait_until

ROW_COUNT = 20
SWAP = "RENAME TABLE price TO swap, price_next TO price, swap TO price_next"
PRUNED_STATUS = 3


def create_table(connection, table, origin):
    execute(connection, f"CREATE TABLE {table} (id INT PRIMARY KEY, origin VARCHAR(20))")
    for key in range(ROW_COUNT):
        execute(connection, f"INSERT INTO {table} VALUES ({key}, '{origin}')")


def evict_history(cluster, shard):
    connection = cluster.connect(f"orders:{shard}")

    def is_evicted():
        for _ in range(20):
            try_execute(connection, f"CREATE TABLE padding (id INT /* {'x' * 50_000} */ PRIMARY KEY)")
            try_execute(connection, "DROP TABLE padding")
        return cluster.run_command("history", "--table", "price", "--shard", shard, check=False).returncode == PRUNED_STATUS

    wait_until(is_evicted, 120, f"the eviction on shard {shard}")


def check_swap(cluster, is_control):
    cluster.start_cluster(shard_count=2, settings=["server_heap=64MB", "log_retention=1s"])
    connection = cluster.connect()
    create_table(connection, "price", "old")
    if not is_control:
        create_table(connection, "price_next", "new")
    for shard in (0, 1):
        evict_history(cluster, shard)
    if is_control:
        create_table(connection, "price_next", "new")
    cluster.run_command("rollout", "start", "--duration", "0s", "--wait", "--sql", SWAP, "--allow-breaking", "--pause-after", 1)
    result = try_execute(connection, "SELECT DISTINCT origin FROM price ORDER BY origin")
    print(f"expected: error 9001\nactual: {result!r}")
    return isinstance(result, Exception) and result.args[0] == 9001


run_script(check_swap)
