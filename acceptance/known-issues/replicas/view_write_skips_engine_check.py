#!/usr/bin/env python3
"""A router refuses a write to a MyISAM table, but not one through a view or under LOCK TABLES.

With --control the write names the table, without a lock.
"""
import pymysql

from mysql_shard import execute, run_check
from routed_shard import start_router


def check_refusal(environment, is_control):
    environment.primary.execute("USE orders", "CREATE TABLE legacy (id INT PRIMARY KEY) ENGINE = MyISAM",
                                "CREATE VIEW legacy_view AS SELECT * FROM legacy")
    cases = [["INSERT INTO legacy VALUES (1)"]] if is_control else [
        ["INSERT INTO legacy_view VALUES (1)"], ["LOCK TABLES legacy WRITE", "INSERT INTO legacy VALUES (2)"]]
    outcomes = set()
    with start_router(environment) as connection:
        for statements in cases:
            try:
                execute(connection, *statements)
                outcome = "success"
            except pymysql.MySQLError as error:
                outcome = f"error {error.args[0]}"
            print(f"{statements}: expected error 1235, actual {outcome}")
            outcomes.add(outcome)
    return outcomes == {"error 1235"}


run_check(check_refusal)
