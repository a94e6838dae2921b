#!/usr/bin/env python3
"""The replicas swap two columns under sql_log_bin=0, which leaves the same evidence as a rebuild.

With --control they only rebuild the table.
"""
from mysql_shard import SetupError, execute, run_check, wait_until
from routed_shard import start_router

REBUILD = "ALTER TABLE orders.pair FORCE"
SWAP = REBUILD + ", CHANGE b a INT AFTER id, CHANGE a b INT"


def read_evidence(server):
    return [server.execute(sql) for sql in ("SHOW CREATE TABLE orders.pair", "SHOW BINARY LOG STATUS")]


def check_read(environment, is_control):
    environment.primary.execute("CREATE TABLE orders.pair (id INT PRIMARY KEY, a INT, b INT)", REBUILD,
                                "INSERT INTO orders.pair VALUES (0, 1, 2)")
    with start_router(environment) as connection:
        for replica in environment.replicas:
            evidence = []
            for sql in REBUILD, REBUILD if is_control else SWAP:
                replica.execute("SET GLOBAL super_read_only = OFF", "SET sql_log_bin = 0", sql)
                evidence.append(read_evidence(replica))
            if evidence[0] != evidence[1]:
                raise SetupError(f"the statements have left different evidence: {evidence}")
        connection.select_db("orders@replica")
        read = "SELECT a FROM pair WHERE @@port <> %d" % environment.primary.port
        value = wait_until(lambda: execute(connection, read), 60, "a replica's answer")[0][0]
    print(f"expected 1, actual {value}")
    return value == 1


run_check(check_read)
