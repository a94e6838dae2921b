#!/usr/bin/env python3
"""A table that a rollout is yet to rename back on a shard gets the final error 1146 if another shard has pruned its log.

usage: arriving_table_gets_final_error.py SCHEMALOG_PATH BASE_PORT [--control]
--control leaves out the pruning.
"""
from temporary_cluster import execute, get_error_number, run_script, try_execute


def check_errors(cluster, is_control):
    cluster.start_cluster(shard_count=2)
    connection = cluster.connect()
    execute(connection, "CREATE TABLE invoice (id INT PRIMARY KEY, total INT)")
    execute(connection, "RENAME TABLE invoice TO invoice_retired")
    if not is_control:
        cluster.run_command("prune", "--through", cluster.list_servers(0, "primary")[0]["applied_position"])
    cluster.run_command("rollout", "start", "--sql", "RENAME TABLE invoice_retired TO invoice", "--allow-breaking",
                        "--duration", "1s", "--pause-after", 1, "--wait")
    results = {target: try_execute(connection, f"SELECT total FROM `{target}`.invoice") for target in ("orders:0", "orders:1", "orders")}
    print("expected: rows on orders:0; error 9001 on orders:1 and orders")
    print(f"actual:   {results}")
    return [get_error_number(result) for result in results.values()] == [None, 9001, 9001]


run_script(check_errors)
