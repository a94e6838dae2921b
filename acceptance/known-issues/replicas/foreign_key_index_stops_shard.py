#!/usr/bin/env python3
"""Adding an index that covers a foreign key, and then renaming the old index or its table, stops the shard or loses the index.

The tables are older than the first definitions. IndexListBuilder asks MySQL whether the old index exists now, under the names
of the earlier statement, and records it as dropped if a later statement has renamed it or its table.
Case 1: both replicas lag for a moment, and the table is renamed. schema show lacks an index that MySQL still has.
Case 2: no fault. One session adds an index and renames the old one, on up to 4 tables. Only cluster resync continues.
With --control each statement is saved before the next one runs.
"""
import time

from mysql_shard import execute, run_check, wait_until

CHILD_TABLES = [f"line_{number}" for number in range(4)]


def check_indexes(environment, is_control):
    primary = environment.primary
    primary.execute("USE orders", "CREATE TABLE invoice (id INT PRIMARY KEY)",
                    *[f"CREATE TABLE {table} (id INT PRIMARY KEY, invoice_id INT, amount INT, KEY by_invoice (invoice_id),"
                      " FOREIGN KEY (invoice_id) REFERENCES invoice (id))" for table in ["payment", *CHILD_TABLES]])
    environment.start_cluster()
    for replica in [] if is_control else environment.replicas:
        replica.execute("STOP REPLICA SQL_THREAD")
    for statement in ["INSERT INTO invoice VALUES (1)", "ALTER TABLE payment ADD INDEX by_amount (invoice_id, amount)", "RENAME TABLE payment TO payout"]:
        primary.execute("USE orders", statement)
        if is_control:
            environment.wait_for_saved()
    for replica in environment.replicas:
        replica.execute("START REPLICA")
    environment.wait_for_saved()
    is_shown = "by_invoice" in environment.show_table("payout")
    exists = "by_invoice" in primary.execute("SHOW CREATE TABLE orders.payout")[0][1]
    print(f"case 1: expected the index by_invoice in MySQL and in schema show; actual in MySQL={exists}, in schema show={is_shown}")

    for table in CHILD_TABLES:
        statements = [f"ALTER TABLE {table} ADD INDEX by_amount (invoice_id, amount)", f"ALTER TABLE {table} RENAME INDEX by_invoice TO by_invoice_old"]
        with primary.connect("orders") as connection:
            for statement in statements:
                execute(connection, statement)
                if is_control:
                    environment.wait_for_saved()
        wait_until(lambda: environment.is_saved() or environment.get_source().get("state") == "stopped", 30, "saved or stopped")
        if environment.get_source().get("state") == "stopped":
            time.sleep(7)
            break
    source = environment.get_source()
    print(f"case 2: expected the state following; actual {source.get('state')} after table {table} ({source.get('problem')})")
    return is_shown == exists and source.get("state") == "following"


run_check(check_indexes)
