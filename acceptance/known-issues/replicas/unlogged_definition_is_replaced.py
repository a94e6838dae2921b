#!/usr/bin/env python3
"""What MySQL does not log of a definition is lost if a later statement replaces it before the leader asks.

The cluster is down during each pair of statements. With --control each statement is saved before the next runs.
"""
import re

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

    def show_first_version(table):
        history = environment.run_command("history", "--shard", 0, "--table", table).stdout
        position = min(re.findall(r"\b0:\d+:\d+", history), key=lambda text: int(text.split(":")[2]))
        return environment.run_command("schema", "show", "--table", table, "--at", position, check=False)

    environment.primary.execute("CREATE DATABASE archive", "CREATE TABLE archive.invoice (id INT PRIMARY KEY)")
    environment.start_cluster()
    run_pair(["SET default_storage_engine = MyISAM", "CREATE TABLE orders.audit (id INT)"], "ALTER TABLE orders.audit ENGINE InnoDB")
    has_engine = "ENGINE=MYISAM" in show_first_version("audit").stdout
    print(f"engine in the history: expected True, actual {has_engine}")
    run_pair(["CREATE TABLE orders.copied LIKE archive.invoice"], "ALTER TABLE orders.copied MODIFY id BIGINT")
    show_status = show_first_version("copied").returncode
    stream_status = environment.read_stream("--from", "earliest", "--tables", "copied")[0]
    print(f"state {environment.get_source()['state']}; exit statuses of schema show and stream: expected 0 0, actual {show_status} {stream_status}")
    return has_engine and show_status == 0 and stream_status == 0


run_check(check_statements)
