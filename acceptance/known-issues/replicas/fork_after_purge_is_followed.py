#!/usr/bin/env python3
"""A fork is followed if all MySQL servers have purged the last saved GTID, and the primary has not restarted.

While the cluster is down, all servers load an older dump, reuse that GTID, and purge it. With --control no dump is loaded,
and the GTID is purged without being reused.
"""
from mysql_shard import run_check, wait_until


def restore_dump(server, gtid_set):
    """Has the effect of loading a dump that was taken at gtid_set, when the table was empty."""
    server.execute("STOP REPLICA", "RESET REPLICA ALL", "SET GLOBAL super_read_only = OFF", "RESET BINARY LOGS AND GTIDS",
                   "SET sql_log_bin = 0", f"SET GLOBAL gtid_purged = '{gtid_set}'", "TRUNCATE orders.invoice")


def purge_binary_logs(server):
    last_file = server.execute("FLUSH BINARY LOGS", "SHOW BINARY LOGS")[-1][0]
    wait_until(lambda: server.execute(f"PURGE BINARY LOGS TO '{last_file}'", "SHOW BINARY LOGS")[0][0] == last_file, 30, "the purge")


def check_fork(environment, is_control):
    primary = environment.primary
    primary.execute("CREATE TABLE orders.invoice (id INT PRIMARY KEY)")
    dump_gtid_set = primary.get_executed_set()
    environment.start_cluster()
    primary.execute("INSERT INTO orders.invoice VALUES (1)")
    environment.wait_for_saved()
    environment.run_command("cluster", "down")
    if not is_control:
        for server in reversed(environment.servers):
            restore_dump(server, dump_gtid_set)
        for replica in environment.replicas:
            replica.replicate_from(primary)
        primary.execute("INSERT INTO orders.invoice VALUES (101)")
    environment.wait_for_replicas()
    for server in environment.servers:
        purge_binary_logs(server)
    environment.run_command("cluster", "up")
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
