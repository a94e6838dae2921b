#!/usr/bin/env python3
"""Rows change with no event and no refusal: through a MERGE table in another database, or by a copy under old_alter_table.

With --control the INSERT names the member table, and old_alter_table is OFF.
"""
from mysql_shard import SetupError, run_check


def check_mirror(environment, name, table):
    status, events, error = environment.read_stream("--from", "earliest", "--tables", table)
    if status not in (0, 1):
        raise SetupError(f"stream exited with {status}: {error}")
    expected = environment.primary.execute(f"SELECT id, amount FROM orders.{table} ORDER BY id")
    actual = [(event["after"]["id"], event["after"]["amount"]) for event in events if "op" in event]
    print(f"{name}: expected a refusal or {expected}, actual exit status {status} and {actual} {error.strip()}")
    return status == 1 or actual == expected


def check_readers(environment, is_control):
    environment.primary.execute(
        "CREATE DATABASE archive", "USE orders", "CREATE TABLE payment (id INT PRIMARY KEY, amount INT) ENGINE=MyISAM",
        "CREATE TABLE archive.payment (id INT PRIMARY KEY, amount INT) ENGINE=MERGE UNION=(orders.payment) INSERT_METHOD=LAST",
        "CREATE TABLE installment (id INT PRIMARY KEY, total INT, amount VARCHAR(40) AS (CONCAT(total / 3)) STORED)")
    environment.start_cluster()
    environment.primary.execute(
        "USE orders", f"INSERT INTO {'orders' if is_control else 'archive'}.payment VALUES (1, 10)",
        "INSERT INTO installment (id, total) VALUES (1, 10)",
        f"SET div_precision_increment = 1, old_alter_table = {'OFF' if is_control else 'ON'}", "ALTER TABLE installment ADD INDEX (total)")
    environment.wait_for_saved()
    return all([check_mirror(environment, "MERGE table in another database", "payment"),
                check_mirror(environment, "generated column under old_alter_table", "installment")])


run_check(check_readers)
