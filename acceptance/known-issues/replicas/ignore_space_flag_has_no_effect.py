#!/usr/bin/env python3
"""A router ignores the client flag IGNORE_SPACE, with which MySQL accepts COUNT (*) and ends some labels with a space.

With --control the clients do not set the flag.
"""
import pymysql
from mysql_shard import run_check
from pymysql.constants import CLIENT
from routed_shard import start_router

SELECT_ITEMS = ["COUNT (*)", "CASE WHEN id THEN 1 END"]


def get_label_or_error(port, client_flag, select_item):
    with pymysql.connect(host="127.0.0.1", port=port, user="shop", password="secret", database="orders",
                         client_flag=client_flag) as connection, connection.cursor() as cursor:
        try:
            cursor.execute(f"SELECT {select_item} FROM payout")
            return cursor.description[0][0]
        except pymysql.Error as error:
            return error.args[0]


def check_labels(environment, is_control):
    environment.primary.execute("CREATE TABLE orders.payout (id INT PRIMARY KEY)")
    client_flag = 0 if is_control else CLIENT.IGNORE_SPACE
    with start_router(environment) as connection:
        expected, actual = ([get_label_or_error(port, client_flag, item) for item in SELECT_ITEMS]
                            for port in (environment.primary.port, connection.port))
    print(f"expected {expected}, actual {actual}")
    return actual == expected


run_check(check_labels)
