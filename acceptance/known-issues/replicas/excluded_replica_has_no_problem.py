#!/usr/bin/env python3
"""Routers exclude a replica that has swapped two columns by itself, but status reports no problem for it.

With --control the replica skips a row change of the primary instead.
"""
from mysql_shard import execute, poll_value, run_check, wait_until
from routed_shard import start_router


def read_ports(connection):
    return {execute(connection, "SELECT @@port FROM pair")[0][0] for _ in range(50)}


def find_problem(environment, replica):
    return next(server.get("problem") for server in environment.get_source()["servers"]
                if server["address"].endswith(f":{replica.port}"))


def check_status(environment, is_control):
    primary, replica = environment.primary, environment.replicas[0]
    primary.execute("CREATE TABLE orders.pair (id INT PRIMARY KEY, a INT, b INT)", "INSERT INTO orders.pair VALUES (0, 1, 2)")
    with start_router(environment) as connection:
        connection.select_db("orders@replica")
        wait_until(lambda: replica.port in read_ports(connection), 60, "the replica serves reads")
        replica.execute("SET GLOBAL super_read_only = OFF")
        if is_control:
            gtid = "SET gtid_next = 'aaaaaaaa-aaaa-aaaa-aaaa-aaaaaaaaaaaa:1'"
            replica.execute(gtid, "BEGIN", "COMMIT")
            primary.execute(gtid, "UPDATE orders.pair SET a = 3")
        else:
            replica.execute("ALTER TABLE orders.pair CHANGE b a INT AFTER id, CHANGE a b INT")
        wait_until(lambda: replica.port not in read_ports(connection), 60, "the replica serves no read")
        problem = poll_value(lambda: find_problem(environment, replica), 3)
    print(f"expected a problem for the excluded replica, actual {problem}")
    return problem is not None


run_check(check_status)
