#!/usr/bin/env python3
"""A lookup with a NULL key binds its transaction to an arbitrary shard.

`WHERE id = NULL`, as a driver sends for an absent optional reference, names no shard and finds no row. The
router picks the shards in turn, so the next statement gets the non-retryable 9006 although the transaction
uses rows of one shard only. With --control the lookup comes second.
"""
from cluster_fixture import Cluster, execute, get_error_number, report_case, run_script, try_execute


def check_transactions(arguments):
    with Cluster(arguments, shard_count=3) as cluster:
        connection = cluster.connect()
        execute(connection, "CREATE TABLE account (id INT PRIMARY KEY, balance INT NOT NULL)")
        execute(connection, "INSERT INTO account VALUES (1, 0)")
        statements = ["SELECT balance FROM account WHERE id = NULL", "UPDATE account SET balance = balance + 1 WHERE id = 1"]
        error_numbers = []
        for _ in range(9):
            execute(connection, "BEGIN")
            outcomes = [try_execute(connection, sql) for sql in (statements[::-1] if arguments.control else statements)]
            error_numbers += filter(None, map(get_error_number, outcomes))
            execute(connection, "COMMIT")
        return report_case("errors in 9 equal transactions", [], error_numbers)


run_script(check_transactions, __doc__)
