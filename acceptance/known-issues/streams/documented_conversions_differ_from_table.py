#!/usr/bin/env python3
"""The conversion table of docs/streams.md gives other values than the servers for three kinds of ALTER.

Usage: documented_conversions_differ_from_table.py SCHEMALOG_PATH BASE_PORT [--control]

For each case the manual says "the same text" or "the same label", so a mirror keeps the insert event's value as text.
With --control the cases have no ZEROFILL, no trailing spaces and no change of case.
"""
import pymysql

from schemalog_env import Cluster, execute_sql, run_script

CASES = [("INT(5) ZEROFILL", "42", "VARCHAR(20)"), ("TEXT", "'ab      '", "VARCHAR(4)"), ("ENUM('new','paid')", "'paid'", "ENUM('NEW','PAID')")]
CONTROL_CASES = [("INT", "42", "VARCHAR(20)"), ("TEXT", "'ab'", "VARCHAR(4)"), ("ENUM('new','paid')", "'paid'", "ENUM('paid','new')")]
DOCUMENTED_RULES = ["The same text; a time has a space for `T` and no `Z`. `CHAR` loses trailing spaces. |", "| `ENUM` | `ENUM` | The same label |"]


def check_bug(environment):
    manual = (environment.home / "docs/streams.md").read_text()
    if not any(rule in manual for rule in DOCUMENTED_RULES):
        print("docs/streams.md no longer has the rules that this script checks")
        return False
    cluster = Cluster(environment, "--shards", 1)
    connection = cluster.connect()
    has_difference = False
    for index, (old_type, literal, new_type) in enumerate(CONTROL_CASES if environment.is_control else CASES):
        if DOCUMENTED_RULES[new_type.startswith("ENUM")] not in manual:
            continue
        try:
            execute_sql(connection, f"CREATE TABLE item{index} (id INT PRIMARY KEY, v {old_type})")
            execute_sql(connection, f"INSERT INTO item{index} VALUES (1, {literal})")
            execute_sql(connection, f"ALTER TABLE item{index} MODIFY v {new_type}")
        except pymysql.MySQLError as refusal:
            print(f"{old_type} to {new_type}: refused with {refusal.args[0]}")
            continue
        actual = next(str(event["after"]["v"]) for event in cluster.read_events("--from", "earliest", "--tables", f"item{index}") if "op" in event)
        expected = execute_sql(connection, f"SELECT v FROM item{index}")[0][0]
        print(f"{old_type} to {new_type}: expected (table) {expected!r}, actual (mirror) {actual!r}")
        has_difference |= actual != expected
    return has_difference


run_script(check_bug)
