#!/usr/bin/env python3
"""A restored server reuses a GTID, replicates its own later transactions, purges all of them, and is followed after its promotion.

The cluster is down meanwhile. With --control nothing is purged, and the shard stops with a fork.
"""
from mysql_shard import run_check, wait_until


def check_fork(environment, is_control):
    restored, successor, _ = environment.servers

    def insert_row(key):
        environment.primary.execute(f"INSERT INTO orders.item VALUES ({key})")

    def switch_primary(server):
        former = environment.primary
        former.execute("SET GLOBAL super_read_only = ON")
        environment.wait_for_replicas()
        environment.promote(server)
        former.replicate_from(server)

    restored.execute("CREATE TABLE orders.item (id INT PRIMARY KEY)")
    dumped_set = restored.get_executed_set()
    environment.start_cluster()
    insert_row(1)
    insert_row(2)
    switch_primary(successor)
    insert_row(3)
    environment.wait_for_saved()
    environment.run_command("cluster", "down")
    restored.execute("STOP REPLICA", "RESET REPLICA ALL", "SET GLOBAL super_read_only = OFF", "TRUNCATE orders.item", "RESET BINARY LOGS AND GTIDS",
                     f"SET GLOBAL gtid_purged = '{dumped_set}'", "INSERT INTO orders.item VALUES (101)", "SET GLOBAL server_id = 99")
    restored.replicate_from(successor)
    environment.wait_for_replicas()
    if not is_control:
        restored.purge_binary_log()
    switch_primary(restored)
    environment.run_command("cluster", "up")
    insert_row(4)
    wait_until(lambda: environment.is_saved() or environment.get_source().get("state") == "stopped", 60, "saved or stopped")
    is_stopped = environment.get_source().get("state") == "stopped"
    print(f"expected stopped, actual {'stopped' if is_stopped else 'following'}; the primary has {restored.execute('SELECT id FROM orders.item')}")
    return is_stopped


run_check(check_fork)
