#!/usr/bin/env python3
"""A fork is followed if a restored server reuses an early GTID of its own, replicates its later ones, and is promoted.

With --control the restored server writes nothing before it replicates.
"""
from mysql_shard import run_check, wait_until


def restore_dump(server, gtid_set):
    """Has the effect of loading a dump that was taken at gtid_set, when the table was empty."""
    server.execute("STOP REPLICA", "RESET REPLICA ALL", "SET GLOBAL super_read_only = OFF", "RESET BINARY LOGS AND GTIDS",
                   "SET sql_log_bin = 0", f"SET GLOBAL gtid_purged = '{gtid_set}'", "TRUNCATE orders.invoice")


def check_fork(environment, is_control):
    first, second, _ = environment.servers
    first.execute("CREATE TABLE orders.invoice (id INT PRIMARY KEY)")
    dump_gtid_set = first.get_executed_set()
    environment.start_cluster()
    first.execute("INSERT INTO orders.invoice VALUES (1)", "INSERT INTO orders.invoice VALUES (2)", "SET GLOBAL super_read_only = ON")
    environment.wait_for_replicas()
    environment.wait_for_saved()
    environment.promote(second)
    second.execute("INSERT INTO orders.invoice VALUES (3)")
    environment.wait_for_saved()
    restore_dump(first, dump_gtid_set)
    if not is_control:
        first.execute("INSERT INTO orders.invoice VALUES (101)")
    first.execute("SET GLOBAL server_id = 1")  # A replica skips the events that have its own server_id.
    first.replicate_from(second)
    environment.wait_for_replicas()
    second.execute("SET GLOBAL super_read_only = ON")
    environment.promote(first)
    second.replicate_from(first)
    environment.primary.execute("INSERT INTO orders.invoice VALUES (200)")
    environment.wait_for_replicas()
    wait_until(lambda: environment.is_saved() or environment.get_source().get("state") == "stopped", 60, "saved or stopped")
    source = environment.get_source()
    if source["state"] == "stopped":
        print(f"the shard has stopped: {source['problem']}")
        return True
    expected = [row[0] for row in environment.primary.execute("SELECT id FROM orders.invoice ORDER BY id")]
    actual = [event["after"]["id"] for event in environment.read_stream("--from", "earliest")[1] if "op" in event]
    print(f"expected: the state stopped, or the streamed ids {expected}\nactual: the state {source['state']}, and the streamed ids {actual}")
    return actual == expected


run_check(check_fork)
