#!/usr/bin/env python3
"""A session with old_alter_table=ON computes a stored quotient again with the server's settings, and readers are not refused.

The row was written with another div_precision_increment. With --control the statement names ALGORITHM=COPY instead.
"""
from mysql_shard import run_check


def check_reader(environment, is_control):
    primary = environment.primary
    query = "SELECT third FROM orders.price"
    # An entry of the table cache keeps the setting of the session that opened it, so no other session may precede this one.
    old_rows = primary.execute("SET div_precision_increment = 20", "CREATE TABLE orders.price (id INT PRIMARY KEY, third DECIMAL(30,20) AS (id / 3) STORED)",
                               "INSERT INTO orders.price (id) VALUES (1)", query)
    environment.start_cluster()
    new_rows = primary.execute("SET old_alter_table = ON", f"ALTER TABLE orders.price ADD note INT{', ALGORITHM=COPY' if is_control else ''}", query)
    environment.wait_for_saved()
    status = environment.read_stream("--from", "earliest")[0]
    print(f"value changed: {old_rows != new_rows}; expected exit status 1, actual {status}")
    return status == 1


run_check(check_reader)
