#!/usr/bin/env python3
"""A server is promoted while the listed replicas keep receiving from the former, writable primary.

With --control the listed replicas are pointed at the promoted server, as docs/mysql.md requires.
"""
from mysql_shard import execute, run_check
from routed_shard import start_router


def check_read(environment, is_control):
    environment.primary.execute("CREATE TABLE orders.payout (id INT PRIMARY KEY)")
    with start_router(environment) as connection:
        promoted, other = environment.replicas
        promoted.execute("STOP REPLICA", "RESET REPLICA ALL", "SET GLOBAL read_only = OFF")
        if is_control:
            other.replicate_from(promoted)
        promoted.execute("INSERT INTO orders.payout VALUES (1)")
        row_count = execute(connection, "SELECT COUNT(*) FROM payout")[0][0]
    print(f"expected 1 row, actual {row_count}")
    return row_count == 1


run_check(check_read)
