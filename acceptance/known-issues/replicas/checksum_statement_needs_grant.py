#!/usr/bin/env python3
"""A statement-format write to another database stops the shard if it reads a tracked table, as pt-table-checksum's do.

MySQL logs it like one whose trigger writes that table. With --control the account may see the triggers.
"""
from mysql_shard import run_check, wait_until


def check_statement(environment, is_control):
    primary = environment.primary
    primary.execute("CREATE DATABASE percona", "CREATE TABLE percona.checksums (chunk INT PRIMARY KEY, row_count INT)",
                    "CREATE TABLE orders.invoice (id INT PRIMARY KEY)")
    environment.start_cluster()
    grant = "GRANT TRIGGER ON percona.* TO schemalog"
    if is_control:
        primary.execute(grant)
    primary.execute("SET binlog_format = STATEMENT", "REPLACE INTO percona.checksums SELECT 1, COUNT(*) FROM orders.invoice")
    wait_until(lambda: environment.is_saved() or environment.get_source().get("state") == "stopped", 60, "saved or stopped")
    source = environment.get_source()
    print(f"expected following, actual {source['state']} ({source['problem']})")
    primary.execute(grant)
    environment.wait_for_saved()
    return source["state"] == "following"


run_check(check_statement)
