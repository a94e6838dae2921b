#!/usr/bin/env python3
"""After an upgrade from 0.4.0, `schema show --at TIME` still returns a replaced definition in the gap of an earlier resync.

0.4.0 has logged 160 MB and pruned since that resync, so that it has a checkpoint.
PREVIOUS_SCHEMALOG is the launcher of 0.4.0. With --control the new release performs every step.
"""
import os
import time

from mysql_shard import format_current_time, run_check, wait_until


def check_definition(environment, is_control):
    new_launcher = environment.launcher
    if not is_control:
        environment.launcher = os.environ["PREVIOUS_SCHEMALOG"]
    primary = environment.primary
    primary.execute("CREATE TABLE orders.item (id INT PRIMARY KEY, old_name INT)")
    environment.start_cluster()
    primary.execute("SET binlog_format = STATEMENT", "INSERT INTO orders.item VALUES (1, 1)")
    wait_until(lambda: environment.get_source().get("state") == "stopped", 20, "state stopped")
    primary.execute("ALTER TABLE orders.item RENAME COLUMN old_name TO new_name")
    time.sleep(1)
    gap_time = format_current_time()
    environment.run_command("cluster", "resync", "--shard", 0)
    environment.wait_for_saved()
    primary.execute("INSERT INTO orders.item VALUES (2, 2)", "INSERT INTO orders.item VALUES (3, 3)")
    environment.wait_for_saved()
    primary.execute("CREATE TABLE orders.padding (body LONGBLOB)", *["INSERT orders.padding VALUES (REPEAT(0x78, 8000000))"] * 20,
                    "INSERT INTO orders.item VALUES (4, 4)")
    environment.wait_for_saved()
    events = environment.read_stream("--from", "earliest", "--tables", "item")[1]
    environment.run_command("prune", "--through", events[-1]["source"]["position"])
    time.sleep(8)
    environment.launcher = new_launcher
    environment.run_command("cluster", "restart")
    result = environment.run_command("schema", "show", "--table", "item", "--shard", 0, "--at", gap_time, check=False)
    print("expected: new_name, or exit status 3, for a time 1 s after the rename")
    print(f"actual: exit status {result.returncode}, {result.stdout}{result.stderr}")
    return result.returncode == 3 or "new_name" in result.stdout


run_check(check_definition)
