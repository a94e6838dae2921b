#!/usr/bin/env python3
"""Generated keys repeat imported ones while the shards' AUTO_INCREMENT options differ.

A shard accepts an explicit value below its own option, as if every shard had that option. The options differ
after a rollout's canary has run ALTER TABLE ... AUTO_INCREMENT, or after TRUNCATE has reset it on the canary.
With --control the option is set on all shards, and DELETE replaces TRUNCATE.
"""
import collections

from cluster_fixture import Cluster, SetupError, execute, get_error_number, report_case, run_script, try_execute

COLUMNS = "(customer_id INT, id BIGINT AUTO_INCREMENT, PRIMARY KEY (customer_id, id), KEY (id))"


def import_rows(connection, table):
    for row_id in range(1, 31):
        outcome = try_execute(connection, f"INSERT INTO {table} VALUES (%s, %s)", (row_id % 7, row_id))
        if get_error_number(outcome) not in (None, 1235, 9001):
            raise SetupError(f"INSERT of id {row_id} failed: {outcome}")


def check_generated_keys(connection, table, name):
    for customer_id in range(100, 130):
        execute(connection, f"INSERT INTO {table} (customer_id) VALUES (%s)", (customer_id,))
    row_counts = collections.Counter(row_id for (row_id,) in execute(connection, f"SELECT id FROM {table}"))
    return report_case(f"duplicate ids {name}", [], sorted(row_id for row_id, count in row_counts.items() if count > 1))


def run_rollout(cluster, statement, *options):
    path = cluster.temporary_directory / "migration.sql"
    path.write_text(statement)
    cluster.run_command("rollout", "start", "--file", path, "--duration", "0s", "--wait", *options)


def check_options(arguments):
    with Cluster(arguments, shard_count=3) as cluster:
        connection = cluster.connect()
        execute(connection, f"CREATE TABLE purchase {COLUMNS}")
        run_rollout(cluster, "ALTER TABLE purchase AUTO_INCREMENT = 1000", *(() if arguments.control else ("--pause-after", 1)))
        import_rows(connection, "purchase")
        results = [check_generated_keys(connection, "purchase", "after the canary's ALTER TABLE")]

        execute(connection, f"CREATE TABLE invoice {COLUMNS} AUTO_INCREMENT = 1000")
        import_rows(connection, "invoice")
        execute(cluster.connect("orders:0"), "DELETE FROM invoice" if arguments.control else "TRUNCATE TABLE invoice")
        results.append(check_generated_keys(connection, "invoice", "after shard 0 was emptied"))
        return all(results)


run_script(check_options, __doc__)
