#!/usr/bin/env python3
"""A replica's snapshots silently lack rows that it filtered unobserved, if it has purged those transactions before any comparison.

The other replica is stopped, so that the snapshot uses this one. With --control the filter names another table.
"""
from mysql_shard import run_check, wait_until


def check_snapshot(environment, is_control):
    primary, replica, other_replica = environment.servers
    primary.execute("CREATE TABLE orders.invoice (id INT PRIMARY KEY)", "INSERT INTO orders.invoice VALUES (1)")
    environment.wait_for_replicas()

    def set_filter(tables):
        replica.execute("STOP REPLICA", f"CHANGE REPLICATION FILTER REPLICATE_IGNORE_TABLE = ({tables})", "START REPLICA")

    set_filter("archive.invoice" if is_control else "orders.invoice")
    primary.execute("INSERT INTO orders.invoice VALUES (2)")
    environment.wait_for_replicas()
    set_filter("")
    replica.purge_binary_log()
    environment.start_cluster()
    other_replica.stop()
    wait_until(lambda: "down" in [server["role"] for server in environment.get_source().get("servers", [])], 60, "a replica is down")
    status, events, error = environment.read_stream("--from", "snapshot", timeout=45)
    ids = sorted(event["after"]["id"] for event in events if "op" in event)
    print(f"expected: the ids [1, 2], or no snapshot\nactual: exit status {status}, the ids {ids}; {error.strip()}")
    return status != 0 or ids == [1, 2]


run_check(check_snapshot)
