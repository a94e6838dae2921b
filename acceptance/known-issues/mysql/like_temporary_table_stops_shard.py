#!/usr/bin/env python3
"""CREATE TABLE ... LIKE a temporary table, in a latin1 session, records garbled labels, and the first row stops the shard.

MySQL logs the text of SHOW CREATE TABLE, which is in UTF-8. With --control the session uses utf8mb4.
"""
from mysql_shard import run_check, wait_until


def check_shard(environment, is_control):
    environment.start_cluster()
    environment.primary.execute("USE orders", "CREATE TEMPORARY TABLE draft (id INT PRIMARY KEY, kind ENUM('café'))",
                                f"SET NAMES {'utf8mb4' if is_control else 'latin1'}",
                                "CREATE TABLE shop LIKE draft", "INSERT INTO shop VALUES (1, 1)")
    environment.wait_for_replicas()
    wait_until(lambda: environment.is_saved() or environment.get_source().get("state") == "stopped", 30, "saved or stopped")
    source = environment.get_source()
    print(f"expected: following\nactual: {source['state']} ({source['problem']})")
    return source["state"] == "following"


run_check(check_shard)
