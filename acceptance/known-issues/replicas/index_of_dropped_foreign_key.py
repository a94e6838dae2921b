#!/usr/bin/env python3
"""The index of a foreign key that was dropped before the attach stays in the history after MySQL has removed it.

MySQL keeps the index that it made for a dropped foreign key, and still removes it once another index covers it.
ForeignKeyReferences.markPossibleIndexes considers only existing foreign keys, so the history takes it for a user's index.
A later index of that name then stops the shard. Each statement is saved before the next one runs.
With --control the foreign key is dropped after the attach.
"""
from mysql_shard import poll_value, run_check


def check_index(environment, is_control):
    primary = environment.primary
    primary.execute("USE orders", "CREATE TABLE invoice (id INT PRIMARY KEY)",
                    "CREATE TABLE payment (id INT PRIMARY KEY, invoice_id INT, amount INT,"
                    " CONSTRAINT by_invoice FOREIGN KEY (invoice_id) REFERENCES invoice (id))")
    if is_control:
        environment.start_cluster()
    primary.execute("ALTER TABLE orders.payment DROP FOREIGN KEY by_invoice")
    if not is_control:
        environment.start_cluster()
    primary.execute("ALTER TABLE orders.payment ADD INDEX by_amount (invoice_id, amount)")
    environment.wait_for_saved()
    exists = "by_invoice" in primary.execute("SHOW CREATE TABLE orders.payment")[0][1]
    is_shown = "by_invoice" in environment.show_table("payment")
    primary.execute("ALTER TABLE orders.payment ADD INDEX by_invoice (invoice_id)")
    poll_value(environment.is_saved, 10)
    source = environment.get_source()
    print("expected: schema show has the index by_invoice only if MySQL has it; the state following after it is added again")
    print(f"actual: in MySQL={exists}, in schema show={is_shown}; state {source.get('state')} ({source.get('problem')})")
    return exists == is_shown and source.get("state") == "following"


run_check(check_index)
