#!/usr/bin/env python3
"""What MySQL does not log of a definition is lost if a later statement replaces it before the leader asks.

The cluster is down during each pair of statements. With --control each statement is saved before the next runs.
"""
from mysql_shard import run_check, wait_until


def check_statements(environment, is_control):
    def run_pair(first_statements, second_statement):
        if not is_control:
            environment.run_command("cluster", "down")
        environment.primary.execute(*first_statements)
        if is_control:
            environment.wait_for_saved()
        environment.primary.execute(second_statement)
        if not is_control:
            environment.run_command("cluster", "up", check=False)
        wait_until(lambda: environment.is_saved() or environment.get_source().get("state") == "stopped", 60, "saved or stopped")

    environment.primary.execute("CREATE DATABASE archive", "CREATE TABLE archive.invoice (id INT PRIMARY KEY)")
    environment.start_cluster()
    run_pair(["SET default_storage_engine = MyISAM", "CREATE TABLE orders.audit (id INT)"], "ALTER TABLE orders.audit ENGINE InnoDB")
    has_change = "ENGINE InnoDB" in environment.run_command("history", "--shard", 0).stdout
    print(f"change from MyISAM to InnoDB in the history: expected True, actual {has_change}")
    run_pair(["CREATE TABLE orders.copied LIKE archive.invoice"], "ALTER TABLE orders.copied MODIFY id BIGINT")
    source = environment.get_source()
    print(f"table from another database: expected following, actual {source['state']} ({source['problem']})")
    return has_change and source["state"] == "following"


run_check(check_statements)
