#!/usr/bin/env python3
"""A restore is followed if it leaves the GTID sets, binary log files and counters of a restart and a purge.

A locked account keeps the leader out of the process that reuses a GTID. With --control there is no restore.
"""
from mysql_shard import run_check, wait_until


def check_restore(environment, is_control):
    primary = environment.primary

    def restart_primary():
        primary.stop()
        primary.start()

    primary.execute("CREATE TABLE orders.item (id INT PRIMARY KEY)")
    dumped_set = primary.get_executed_set()
    environment.start_cluster()
    primary.execute("INSERT orders.item VALUES (1)")
    environment.wait_for_saved()
    environment.wait_for_replicas()
    for replica in environment.replicas:
        replica.execute("STOP REPLICA")
    file_number = int(primary.execute("SHOW BINARY LOG STATUS")[0][0].rsplit(".", 1)[1])
    primary.execute("SET sql_log_bin = 0", "ALTER USER schemalog ACCOUNT LOCK")
    restart_primary()
    if not is_control:
        primary.execute("SET sql_log_bin = 0", "TRUNCATE orders.item", f"RESET BINARY LOGS AND GTIDS TO {file_number}",
                        f"SET GLOBAL gtid_purged = '{dumped_set}'")
        primary.execute("INSERT orders.item VALUES (2)")
        restart_primary()
    primary.execute(f"PURGE BINARY LOGS TO 'binlog.{file_number + 1:06}'", "SET sql_log_bin = 0", "ALTER USER schemalog ACCOUNT UNLOCK")
    for replica in environment.replicas:
        replica.execute("START REPLICA")
    primary.execute("INSERT orders.item VALUES (3)")
    wait_until(lambda: environment.is_saved() or environment.get_source().get("state") == "stopped", 60, "saved or stopped")
    if environment.get_source()["state"] == "stopped":
        return not is_control
    expected_ids = [row[0] for row in primary.execute("SELECT id FROM orders.item ORDER BY id")]
    streamed_ids = [event["after"]["id"] for event in environment.read_stream("--from", "earliest")[1] if "op" in event]
    print(f"streamed ids: expected {expected_ids}, actual {streamed_ids}")
    return streamed_ids == expected_ids


run_check(check_restore)
