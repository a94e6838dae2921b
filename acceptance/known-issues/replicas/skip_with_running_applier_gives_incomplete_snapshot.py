#!/usr/bin/env python3
"""A replica's snapshots lack a transaction whose GTID was committed there as an empty one while its applier kept running.

The other replica is stopped, so that the snapshot uses this one. With --control the applier is stopped meanwhile.
"""
from mysql_shard import run_check, wait_until


def check_snapshot(environment, is_control):
    primary, replica, other_replica = environment.servers
    primary.execute("CREATE TABLE orders.invoice (id INT PRIMARY KEY)", "INSERT INTO orders.invoice VALUES (1)")
    environment.start_cluster()
    other_replica.stop()
    wait_until(lambda: environment.read_stream("--from", "snapshot")[0] == 0, 180, "the replica gives a snapshot")
    uuid, interval = primary.get_executed_set().split(":")
    next_gtid = f"{uuid}:{int(interval.split('-')[-1]) + 1}"
    skip = ["SET GLOBAL super_read_only = OFF", f"SET gtid_next = '{next_gtid}'", "BEGIN", "COMMIT", "SET gtid_next = AUTOMATIC"]
    replica.execute(*(["STOP REPLICA", *skip] if is_control else skip))
    primary.execute("INSERT INTO orders.invoice VALUES (2)", "INSERT INTO orders.invoice VALUES (3)")
    if is_control:
        replica.execute("START REPLICA")
    replica.wait_for_set(primary.get_executed_set())
    status, events, error = environment.read_stream("--from", "snapshot", timeout=30)
    ids = sorted(event["after"]["id"] for event in events if "op" in event)
    print(f"expected: the ids [1, 2, 3], or no snapshot\nactual: exit status {status}, the ids {ids}; {error.strip()}")
    return status != 0 or ids == [1, 2, 3]


run_check(check_snapshot)
