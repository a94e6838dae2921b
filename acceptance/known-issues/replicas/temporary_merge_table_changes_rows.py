#!/usr/bin/env python3
"""An UPDATE through a temporary MERGE table changes a tracked MyISAM table, and readers are not refused.

MySQL logs nothing of a temporary table. With --control the MERGE table is permanent.
"""
from mysql_shard import run_check


def check_reader(environment, is_control):
    primary = environment.primary
    primary.execute("CREATE DATABASE other", "CREATE TABLE orders.visit (page INT) ENGINE = MyISAM", "INSERT INTO orders.visit VALUES (1)")
    environment.start_cluster()
    executed_set = primary.get_executed_set()
    rows = primary.execute(f"CREATE {'' if is_control else 'TEMPORARY'} TABLE other.merged (page INT) ENGINE = MERGE UNION (orders.visit)",
                           "UPDATE other.merged SET page = 2", "SELECT page FROM orders.visit")
    environment.wait_for_saved()
    status = environment.read_stream("--from", "earliest")[0]
    print(f"logged: {primary.get_executed_set() != executed_set}; page {rows[0][0]}; expected exit status 1, actual {status}")
    return status == 1


run_check(check_reader)
