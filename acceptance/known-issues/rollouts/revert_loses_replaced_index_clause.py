#!/usr/bin/env python3
"""A revert loses USING BTREE of an index that the rollout replaced through a temporary name.

With --control the index has no such clause.
"""
from support import Cluster, run_main


def check_revert(arguments):
    with Cluster(arguments.schemalog_path, arguments.base_port, 1, uses_mysql=True) as cluster:
        primary = cluster.get_primary()
        primary.execute(f"CREATE TABLE item (id INT PRIMARY KEY, n INT, KEY k (n) {'' if arguments.control else 'USING BTREE'})")
        cluster.wait_for_history()
        expected = primary.execute("SHOW CREATE TABLE item")
        rollout_id = cluster.run_rollout("ALTER TABLE item ADD KEY k2 (n); ALTER TABLE item DROP KEY k, RENAME KEY k2 TO k, ADD z INT")
        result = cluster.run("rollout", "revert", rollout_id, "--wait")
        is_correct = result.returncode != 0 or primary.execute("SHOW CREATE TABLE item") == expected
        print(f"the revert is exact or refused: expected True, actual {is_correct}: {result.text}")
        return is_correct


run_main(check_revert)
