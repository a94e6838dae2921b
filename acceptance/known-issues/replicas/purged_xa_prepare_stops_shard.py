#!/usr/bin/env python3
"""An XA transaction of an untracked database stops the shard for good if the binary log with its XA PREPARE is purged.

The cluster never stops, and has saved every purged transaction. After a change of leader, ResumeCheck.checkSets asks for
the XA PREPARE again, although it has no row of the tracked database. The stop outlasts XA COMMIT, so only cluster resync
continues, which refuses every checkpoint. With --control the transaction commits before the purge.
"""
import time

from mysql_shard import poll_value, run_check, wait_until


def check_purge(environment, is_control):
    primary = environment.primary
    primary.execute("CREATE TABLE orders.invoice (id INT PRIMARY KEY)", "CREATE DATABASE ledger", "CREATE TABLE ledger.entry (id INT PRIMARY KEY)")
    environment.start_cluster()
    primary.execute("XA START 'x'", "INSERT INTO ledger.entry VALUES (1)", "XA END 'x'", "XA PREPARE 'x'")
    if is_control:
        primary.execute("XA COMMIT 'x'")
    last_file = primary.execute("FLUSH BINARY LOGS", "INSERT INTO orders.invoice VALUES (1)", "SHOW BINARY LOGS")[-1][0]
    environment.wait_for_replicas()
    environment.wait_for_saved()
    wait_until(lambda: len(primary.execute(f"PURGE BINARY LOGS TO '{last_file}'", "SHOW BINARY LOGS")) == 1, 20, "the purge")
    environment.hand_over_leadership()
    time.sleep(4)
    if not is_control:
        primary.execute("XA COMMIT 'x'")
    primary.execute("INSERT INTO orders.invoice VALUES (2)")
    poll_value(environment.is_saved, 15)
    source = environment.get_source()
    ids = [event["after"]["id"] for event in environment.read_stream("--from", "earliest", timeout=10)[1] if "op" in event]
    print("expected: state following, ids [1, 2]")
    print(f"actual: state {source.get('state')} ({source.get('problem')}), ids {ids}")
    return source.get("state") == "following" and ids == [1, 2]


run_check(check_purge)
