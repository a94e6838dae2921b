#!/usr/bin/env python3
"""A clean restart of an idle primary stops the shard for good if that start expires the log of the last saved transaction.

The leader runs throughout, and the replicas have purged their logs before. With --control the primary's log does not expire.
Promises: P112, P113; docs/mysql.md gives this stop only for a purge "while no leader followed them".
"""
import signal
import time

from mysql_shard import poll_value, run_check


def check_restart(environment, is_control):
    primary = environment.primary
    primary.execute("CREATE TABLE orders.item (id INT PRIMARY KEY)")
    environment.start_cluster()
    primary.execute("INSERT INTO orders.item VALUES (1)")
    environment.wait_for_replicas()
    environment.wait_for_saved()
    for server in environment.servers:
        server.execute("FLUSH BINARY LOGS")
    time.sleep(3)
    for replica in environment.replicas:
        replica.execute("PURGE BINARY LOGS BEFORE NOW()")
    primary.stop(signal.SIGTERM)
    primary.start(f"--binlog-expire-logs-seconds={3600 if is_control else 3}")
    primary.execute("INSERT INTO orders.item VALUES (2)")
    environment.wait_for_replicas()
    is_saved = bool(poll_value(environment.is_saved, 15))
    source = environment.get_source()
    print("expected: state following, with the transaction after the restart saved")
    print(f"actual: state {source.get('state')}, saved {is_saved}, problem {source.get('problem')}")
    return is_saved


run_check(check_restart)
