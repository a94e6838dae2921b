#!/usr/bin/env python3
"""A reconnection while a semi-synchronous commit waits stops the shard with a "fork" that does not exist.

The primary waits for both replicas' acknowledgements, with a timeout of 120 s, and one replica is paused. The
other executes the transaction, so Schemalog saves it, while the primary's gtid_executed still lacks it. The Schemalog leader
then changes. With --control the leader stays.
"""
import signal
import threading

from mysql_shard import poll_value, run_check, wait_until


def check_state(environment, is_control):
    primary, _, paused = environment.servers
    primary.execute("CREATE TABLE orders.invoice (id INT PRIMARY KEY)", "INSTALL PLUGIN rpl_semi_sync_source SONAME 'semisync_source.so'")
    for replica in environment.replicas:
        replica.execute("SET GLOBAL super_read_only = OFF", "INSTALL PLUGIN rpl_semi_sync_replica SONAME 'semisync_replica.so'",
                        "SET GLOBAL rpl_semi_sync_replica_enabled = ON")
        replica.replicate_from(primary)
    environment.start_cluster()
    primary.execute("SET GLOBAL rpl_semi_sync_source_wait_for_replica_count = 2, GLOBAL rpl_semi_sync_source_timeout = 120000",
                    "SET GLOBAL rpl_semi_sync_source_enabled = ON", "INSERT INTO orders.invoice VALUES (1)")
    environment.wait_for_saved()
    follower = next(server["name"] for server in environment.get_status()["servers"] if server["role"] == "replica")
    paused.process.send_signal(signal.SIGSTOP)
    writer = threading.Thread(target=primary.execute, args=["INSERT INTO orders.invoice VALUES (2)"])
    writer.start()
    wait_until(lambda: len(environment.read_stream("--from", "earliest")[1]) == 3, 30, "the second insert is streamed")
    if not is_control:
        environment.run_command("replica", "promote", follower)
    problem = poll_value(lambda: (source := environment.get_source()).get("state") == "stopped" and source.get("problem"), 15)
    paused.process.send_signal(signal.SIGCONT)
    writer.join()
    is_following = bool(poll_value(lambda: environment.get_source().get("state") == "following", 15))
    print("expected: never the state stopped")
    print(f"actual: the reason of a stop is {problem}; following after the commit: {is_following}")
    return not problem


run_check(check_state)
