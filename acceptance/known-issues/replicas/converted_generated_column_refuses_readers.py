#!/usr/bin/env python3
"""A comment on a generated column refuses readers if MySQL has added a conversion to the expression in the first definitions.

With --control the table is in utf8mb4, so that MySQL adds none.
"""
from mysql_shard import run_check


def check_reader(environment, is_control):
    column = "label TEXT AS (CONCAT(name, CAST(id AS CHAR)))"
    environment.primary.execute(f"CREATE TABLE orders.item (id INT PRIMARY KEY, name TEXT, {column}) CHARSET {'utf8mb4' if is_control else 'latin1'}")
    environment.start_cluster()
    environment.primary.execute(f"ALTER TABLE orders.item MODIFY {column} COMMENT 'shown'")
    environment.wait_for_saved()
    status, _, error = environment.read_stream("--from", "earliest")
    print(f"expected exit status 0, actual {status} {error.strip()}")
    return status == 0


run_check(check_reader)
