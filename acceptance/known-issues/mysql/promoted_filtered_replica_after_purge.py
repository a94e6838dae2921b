#!/usr/bin/env python3
"""A replica that has failed its comparison is followed after its promotion, if it has purged its binary log.

Readers keep a row that the new primary lacks. PromotionCheck ignores filtered transactions that it cannot compare again.
--control: no purge; the shard stops with a fork.
"""
import time

from mysql_shard import poll_value, run_check, wait_until


def check(environment, is_control):
    primary, replica, _ = environment.servers
    primary.execute("CREATE TABLE orders.item (id INT PRIMARY KEY)")
    environment.start_cluster()

    def set_ignored_tables(tables):
        replica.execute("STOP REPLICA SQL_THREAD", f"CHANGE REPLICATION FILTER REPLICATE_IGNORE_TABLE = ({tables})", "START REPLICA")
        time.sleep(2)

    def insert_row(key):
        environment.primary.execute(f"INSERT orders.item VALUES ({key})")
        environment.wait_for_replicas()

    def get_replica_problem():
        return environment.get_source()["servers"][1]["problem"] or ""

    set_ignored_tables("orders.item")
    insert_row(1)
    environment.wait_for_saved()
    set_ignored_tables("")
    wait_until(lambda: "rebuild" in get_replica_problem(), 40, "the replica has failed its comparison")
    print("before the promotion:", get_replica_problem())
    if not is_control:
        replica.execute("FLUSH LOCAL BINARY LOGS")
        time.sleep(1)
        replica.execute(f"PURGE BINARY LOGS TO '{replica.execute('SHOW BINARY LOG STATUS')[0][0]}'")
    insert_row(2)
    environment.wait_for_saved()
    primary.execute("SET GLOBAL super_read_only = ON")
    environment.promote(replica)
    primary.replicate_from(replica)
    insert_row(3)
    is_stopped = poll_value(lambda: environment.get_source()["state"] == "stopped", 12)
    print(f"state: expected stopped, actual {environment.get_source()['state']}; replica's problem: {get_replica_problem()!r}")
    if not is_stopped:
        events = environment.read_stream("--from", "earliest")[1]
        print("streamed:", [event["after"]["id"] for event in events if "op" in event], "primary:", replica.execute("SELECT id FROM orders.item"))
    return is_stopped


run_check(check)
