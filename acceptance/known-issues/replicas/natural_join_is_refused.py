#!/usr/bin/env python3
"""A NATURAL JOIN on the sharding column gets error 9006, although its WHERE clause confines it to one shard.

With --control the join has USING instead.
"""
import pymysql
from mysql_shard import execute, run_check
from routed_shard import start_router


def check_join(environment, is_control):
    other_shard = environment.start_other_shard(environment.base_port + 3)
    for primary in environment.primary, other_shard[0]:
        primary.execute("CREATE TABLE orders.item (seller_id INT PRIMARY KEY)", "CREATE TABLE orders.sale LIKE orders.item")
    join = "JOIN sale USING (seller_id)" if is_control else "NATURAL JOIN sale"
    with start_router(environment, [other_shard], '{tables: ["*"], column: seller_id, function: modulo}') as connection:
        execute(connection, "INSERT INTO item VALUES (0)", "INSERT INTO sale VALUES (0)")
        try:
            result = execute(connection, f"SELECT * FROM item {join} WHERE seller_id = 0")
        except pymysql.Error as error:
            result = f"error {error.args[0]}: {error.args[1]}"
    print(f"expected [(0,)], actual {result}")
    return result == [(0,)]


run_check(check_join)
