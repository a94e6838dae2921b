#!/usr/bin/env python3
"""After a transaction has read 4,096 rows, it gets 1213 for a row that it has only read FOR UPDATE.

The transaction counts 5,000 rows of one table, locks a counter in another with FOR UPDATE, and increments it.
No plain SELECT has examined the counter, so no update can be lost. While another session increments the
counter between the two reads, every retry fails, and the message advises the FOR UPDATE that is in use.
With --control the first table has 4,000 rows.
"""
from cluster_fixture import Cluster, execute, report_case, run_script, try_execute

ATTEMPT_COUNT = 5


def check_locked_update(arguments):
    row_count = 4000 if arguments.control else 5000
    with Cluster(arguments, shard_count=1) as cluster:
        billing, checkout = cluster.connect(), cluster.connect()
        execute(checkout, "CREATE TABLE purchase (id INT PRIMARY KEY)")
        execute(checkout, "CREATE TABLE counter (id INT PRIMARY KEY, next_value INT NOT NULL)")
        execute(checkout, "INSERT INTO purchase VALUES " + ", ".join(f"({row_id})" for row_id in range(row_count)))
        execute(checkout, "INSERT INTO counter VALUES (1, 0)")
        outcomes = []
        for _ in range(ATTEMPT_COUNT):
            execute(billing, "BEGIN")
            execute(billing, "SELECT COUNT(*) FROM purchase")
            execute(checkout, "UPDATE counter SET next_value = next_value + 1 WHERE id = 1")
            execute(billing, "SELECT next_value FROM counter WHERE id = 1 FOR UPDATE")
            outcomes.append(try_execute(billing, "UPDATE counter SET next_value = next_value + 1 WHERE id = 1"))
            execute(billing, "COMMIT")
        return report_case("UPDATE of the locked row", f"{ATTEMPT_COUNT} succeed",
                           f"{outcomes.count(1)} succeed; the last outcome is {outcomes[-1]}", outcomes.count(1) == ATTEMPT_COUNT)


run_script(check_locked_update, __doc__)
