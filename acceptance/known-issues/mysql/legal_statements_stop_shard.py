#!/usr/bin/env python3
"""Legal statements stop the shard. With --control only the cases with savepoints run, which do not stop it."""
from mysql_shard import run_check, wait_until

SAVEPOINT_CASES = {
    "savepoint": ["BEGIN", "INSERT INTO invoice VALUES (1)", "SAVEPOINT s", "INSERT INTO invoice VALUES (2)", "ROLLBACK TO s", "COMMIT"],
    "savepoint and MyISAM": ["BEGIN", "INSERT INTO audit VALUES (1)", "SAVEPOINT s", "INSERT INTO invoice VALUES (3)", "ROLLBACK TO s",
                             "INSERT INTO invoice VALUES (4)", "COMMIT"],
    "savepoint and temporary table": ["BEGIN", "INSERT INTO invoice VALUES (5)", "SAVEPOINT s", "CREATE TEMPORARY TABLE scratch (id INT)",
                                      "INSERT INTO invoice VALUES (6)", "ROLLBACK TO s", "COMMIT"],
}
STOPPING_CASES = {
    "LIKE from another database": ["CREATE TABLE copied LIKE archive.invoice"],
    "RENAME from another database": ["RENAME TABLE archive.invoice TO moved"],
    "CREATE TABLE ... SELECT with sql_mode=ANSI": ["SET sql_mode = 'ANSI'", "CREATE TABLE selected SELECT 1 AS id"],
}


def check_statements(environment, is_control):
    environment.primary.execute("CREATE DATABASE archive", "CREATE TABLE archive.invoice (id INT PRIMARY KEY)",
                                "CREATE TABLE orders.invoice (id INT PRIMARY KEY)", "CREATE TABLE orders.audit (id INT) ENGINE=MyISAM")
    environment.start_cluster()
    is_right = True
    for name, statements in (SAVEPOINT_CASES if is_control else SAVEPOINT_CASES | STOPPING_CASES).items():
        environment.primary.execute("USE orders", *statements)
        wait_until(lambda: environment.is_saved() or environment.get_source().get("state") == "stopped", 30, "saved or stopped")
        source = environment.get_source()
        print(f"{name}: expected following, actual {source.get('state')} ({source.get('problem')})")
        if source.get("state") == "stopped":
            is_right = False
            environment.run_command("cluster", "resync", "--shard", 0)
    return is_right


run_check(check_statements)
