#!/usr/bin/env python3
"""The revert of a conversion to utf8mb4 is refused for a self-referencing text key.

MySQL restores this table exactly. With --control it lacks that key.
"""
from support import Cluster, run_main

CONVERT_CLAUSE = "CONVERT TO CHARACTER SET utf8mb4"
KEY_SQL = "ALTER TABLE category ADD CONSTRAINT {} FOREIGN KEY (parent) REFERENCES category (code)"


def check_reverts(arguments):
    with Cluster(arguments.schemalog_path, arguments.base_port, 1, uses_mysql=True) as cluster:
        primary = cluster.get_primary()
        primary.execute("CREATE TABLE category (code VARCHAR(9) PRIMARY KEY, parent VARCHAR(9), KEY (parent)) CHARSET utf8mb3",
                        "INSERT INTO category VALUES ('a', NULL), ('b', 'a')")
        rollouts = {table: f"ALTER TABLE {table} {CONVERT_CLAUSE}" for table in ["category"]}
        if not arguments.control:
            primary.execute(KEY_SQL.format("old_key"))
            rollouts["category"] = f"ALTER TABLE category DROP FOREIGN KEY old_key; {rollouts['category']}; {KEY_SQL.format('new_key')}"
        cluster.wait_for_history()
        is_correct = True
        for table, sql in rollouts.items():
            expected = primary.execute(f"SHOW CREATE TABLE {table}")
            result = cluster.run("rollout", "revert", cluster.run_rollout(sql, "--allow-breaking"), "--wait", "--allow-breaking")
            is_restored = primary.execute(f"SHOW CREATE TABLE {table}") == expected
            print(f"{table} is restored: expected True, actual {is_restored}: {result.text}")
            is_correct &= is_restored
        primary.execute("INSERT INTO category VALUES ('c', 'b')")
        cluster.wait_for_history()
        return is_correct


run_main(check_reverts)
