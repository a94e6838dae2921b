#!/usr/bin/env python3
"""A router prepares a statement from its cache after the account has lost the privilege.

With --control the statement was not prepared before.
"""
import pymysql
from mysql_shard import SetupError, execute, run_check
from routed_shard import start_router

PREPARE = "PREPARE find FROM 'DELETE FROM payout'"


def find_error(connection, sql):
    try:
        execute(connection, sql)
        return None
    except pymysql.Error as error:
        return error.args[0]


def check_prepare(environment, is_control):
    environment.primary.execute("CREATE TABLE orders.payout (id INT PRIMARY KEY)")
    with start_router(environment) as connection:
        # MySQL applies a change of a table's privileges to open sessions, unlike one of a database's.
        environment.primary.execute("REVOKE DELETE ON orders.* FROM shop", "GRANT DELETE ON orders.payout TO shop")
        execute(connection, "SELECT id FROM payout", "DO 0" if is_control else PREPARE)
        environment.primary.execute("REVOKE DELETE ON orders.payout FROM shop")
        error = find_error(connection, PREPARE)
        if error is None and find_error(connection, "EXECUTE find") != 1142:
            raise SetupError("the execution was not refused")
    print(f"expected error 1142 from PREPARE, actual {error}")
    return error == 1142


run_check(check_prepare)
