#!/usr/bin/env python3
"""A replica that has skipped a swap of two columns gives a snapshot with their former values.

The other replica is stopped, so that the snapshot uses this one. With --control it skips nothing.
"""
from mysql_shard import run_check


def check_snapshot(environment, is_control):
    primary, replica, other_replica = environment.servers
    primary.execute("CREATE TABLE orders.item (id INT PRIMARY KEY, net INT, total INT)", "INSERT orders.item VALUES (1, 80, 100)")
    environment.start_cluster()
    other_replica.stop()
    replica.execute("STOP REPLICA", "SET GLOBAL super_read_only = OFF")
    before = primary.get_executed_set()
    [(gtid,)] = primary.execute("ALTER TABLE orders.item CHANGE total net INT AFTER id, CHANGE net total INT AFTER net",
                                f"SELECT GTID_SUBTRACT(@@GLOBAL.gtid_executed, '{before}')")
    if not is_control:
        replica.execute(f"SET gtid_next = '{gtid}'", "BEGIN", "COMMIT")
    replica.execute("SET GLOBAL super_read_only = ON", "START REPLICA")
    environment.wait_for_saved(180)
    status, events, error = environment.read_stream("--from", "snapshot")
    rows = [tuple(event["after"].values()) for event in events if event.get("op") == "r"]
    print(f"expected: [(1, 100, 80)], or no snapshot\nactual: exit status {status}, {rows}; {error.strip()}")
    return status != 0 or rows == [(1, 100, 80)]


run_check(check_snapshot)
