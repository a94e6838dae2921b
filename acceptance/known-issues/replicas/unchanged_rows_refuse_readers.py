#!/usr/bin/env python3
"""Statements that change no row without an event refuse a table's readers.

With --control the DDL names its algorithm, the audit table has one more column, and the truncated table is in InnoDB.
"""
from mysql_shard import run_check


def check_readers(environment, is_control):
    environment.primary.execute(
        "CREATE DATABASE other", "USE orders",
        "CREATE TABLE price (id INT PRIMARY KEY, cents INT, amount DECIMAL(9,2) AS (cents / 100) STORED)",
        "CREATE TABLE visit (id INT PRIMARY KEY, page INT) ENGINE=MyISAM",
        f"CREATE TABLE other.audit (id INT PRIMARY KEY, page INT{', note INT' if is_control else ''}) ENGINE=MyISAM",
        "CREATE TRIGGER copy_visit AFTER INSERT ON visit FOR EACH ROW INSERT INTO other.audit (id, page) VALUES (NEW.id, NEW.page)",
        "CREATE TABLE queue (id INT PRIMARY KEY) ENGINE=MyISAM",
        f"CREATE TABLE other.cache (a INT, b INT, c INT) ENGINE={'InnoDB' if is_control else 'MyISAM'}")
    environment.start_cluster()
    statuses = []
    for table, sql in [("price", f"ALTER TABLE price ADD note INT{', ALGORITHM=INSTANT' if is_control else ''}"),
                       ("visit", "INSERT INTO visit VALUES (1, 1)"), ("queue", "TRUNCATE other.cache")]:
        environment.primary.execute("USE orders", sql)
        environment.wait_for_saved()
        status, _, error = environment.read_stream("--from", "earliest", "--tables", table)
        print(f"{sql}: exit status {status} {error.strip()[:200]}")
        statuses.append(status)
    print(f"exit statuses: expected [0, 0, 0], actual {statuses}")
    return statuses == [0, 0, 0]


run_check(check_readers)
