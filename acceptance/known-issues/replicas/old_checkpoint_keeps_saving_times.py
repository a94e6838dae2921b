#!/usr/bin/env python3
"""For MySQL DDL in a checkpoint of 0.4.0, `schema show --at TIME` still uses the saving time, and gives a superseded definition.

The cluster is down while MySQL commits the DDL. PREVIOUS_SCHEMALOG is the launcher of 0.4.0.
With --control the cluster runs SCHEMALOG_PATH from the start.
"""
import os
import time

from mysql_shard import format_current_time, run_check


def check_lookup(environment, is_control):
    current_launcher = environment.launcher
    if not is_control:
        environment.launcher = os.environ["PREVIOUS_SCHEMALOG"]
    environment.primary.execute("CREATE TABLE orders.invoice (id INT PRIMARY KEY)")
    environment.start_cluster()
    environment.run_command("cluster", "down")
    environment.primary.execute("ALTER TABLE orders.invoice ADD note TEXT")
    time.sleep(2)
    lookup_time = format_current_time()
    environment.run_command("cluster", "up")
    # Each UPDATE logs 2 MB, and every server writes a checkpoint within 165 MiB.
    environment.primary.execute("USE orders", "CREATE TABLE filler (id INT PRIMARY KEY, revision INT, body LONGBLOB)",
                                "INSERT INTO filler VALUES (1, 0, REPEAT('x', 1000000))", *["UPDATE filler SET revision = revision + 1"] * 95)
    environment.wait_for_saved()
    time.sleep(2)
    environment.run_command("cluster", "down")
    environment.launcher = current_launcher
    environment.run_command("cluster", "up")
    environment.wait_for_saved()
    result = environment.run_command("schema", "show", "--table", "invoice", "--shard", 0, "--at", lookup_time, check=False)
    has_column = "`note`" in result.stdout
    print(f"expected: exit status 3, or column note\nactual: exit status {result.returncode}, column note: {has_column}")
    return result.returncode == 3 or has_column


run_check(check_lookup)
