#!/usr/bin/env python3
"""FLUSH TABLES blocks snapshots of a MEMORY table that both replicas have used since their restart.

With --control the table cache is not flushed.
"""
import signal

from mysql_shard import SetupError, run_check


def check_snapshot(environment, is_control):
    primary = environment.primary
    primary.execute("CREATE TABLE orders.cache (id INT PRIMARY KEY) ENGINE = MEMORY")
    environment.wait_for_replicas()
    for replica in environment.replicas:
        replica.stop(signal.SIGTERM)
        replica.start("--read-only")
        # The first use logs a truncation, for which the primary gets an empty transaction.
        gtid = replica.execute("SELECT * FROM orders.cache",
                               f"SELECT GTID_SUBTRACT(@@GLOBAL.gtid_executed, '{primary.get_executed_set()}')")[0][0]
        primary.execute(f"SET gtid_next = '{gtid}'", "BEGIN", "COMMIT")
    primary.execute("INSERT INTO orders.cache VALUES (1)")
    environment.start_cluster()
    if not is_control:
        primary.execute("FLUSH TABLES")
        environment.wait_for_replicas()
    status, events, error = environment.read_stream("--from", "snapshot", timeout=20)
    ids = [event["after"]["id"] for event in events if "op" in event]
    print(f"expected: exit status 0, the ids [1]\nactual: exit status {status}, the ids {ids}; {error.strip()[-500:]}")
    if status is None and "MEMORY table" not in error.strip()[-500:]:
        raise SetupError("the reader reports only the last server that it asked, which was not the one that takes the snapshot")
    return status == 0 and ids == [1]


run_check(check_snapshot)
