#!/usr/bin/env python3
"""A rollout that adds an index starting with a foreign key's column stays queued for ever, and blocks its table's later rollouts.

The table is older than the first definitions, so the origin of its foreign key's index is unknown.
IndexListBuilder.isRedundantForeignKeyIndex then needs a binary log session, which a rollout's check does not have. The driver
ends with NullPointerException, and takes the rollout over again. With --control the table is created after the attach.
"""
from mysql_shard import poll_value, run_check


def check_rollouts(environment, is_control):
    primary = environment.primary
    primary.execute("GRANT ALTER, CREATE, DROP, INDEX, INSERT, REFERENCES ON orders.* TO schemalog", "CREATE TABLE orders.invoice (id INT PRIMARY KEY)")
    if is_control:
        environment.start_cluster()
    primary.execute("CREATE TABLE orders.payment (id INT PRIMARY KEY, invoice_id INT, paid_at DATETIME, FOREIGN KEY (invoice_id) REFERENCES invoice (id))")
    if not is_control:
        environment.start_cluster()
    environment.wait_for_saved()
    rollout_ids = [environment.run_command("rollout", "start", "--duration", "0s", "--sql", sql).stdout.strip()
                   for sql in ("ALTER TABLE payment ADD INDEX by_time (invoice_id, paid_at)", "ALTER TABLE payment ADD note INT")]

    def list_states():
        return [environment.run_command("rollout", "show", rollout_id, check=False).stdout.split("\n")[0] for rollout_id in rollout_ids]

    is_done = bool(poll_value(lambda: all(" done" in state for state in list_states()), 45))
    exception_count = sum(path.read_text().count("NullPointerException") for path in (environment.cluster_directory / "logs").iterdir())
    print("expected: both rollouts are done")
    print(f"actual: {list_states()}; {exception_count} NullPointerException(s) in the logs")
    return is_done


run_check(check_rollouts)
