#!/usr/bin/env python3
"""A MySQL revert passes its check although a restored type cannot hold a stored value, changes shard 0, and fails on shard 1.

The case is TEXT to MEDIUMTEXT, whose lengths ValueConditions.findOverflowCondition omits. With --control it is INT to BIGINT.
"""
from support import Cluster, run_main


def check_revert(arguments):
    old_type, new_type, value = ("INT", "BIGINT", "5000000000") if arguments.control else ("TEXT", "MEDIUMTEXT", "REPEAT('x', 70000)")
    with Cluster(arguments.schemalog_path, arguments.base_port, 2, uses_mysql=True) as cluster:
        primaries = [cluster.get_primary(shard) for shard in range(2)]
        for primary in primaries:
            primary.execute(f"CREATE TABLE note (id INT PRIMARY KEY, body {old_type})")
        cluster.wait_for_history()
        rollout_id = cluster.run_rollout(f"ALTER TABLE note MODIFY body {new_type}")
        primaries[1].execute(f"INSERT INTO note VALUES (1, {value})")
        result = cluster.run("rollout", "revert", rollout_id, "--duration", "1s", "--wait")
        print(f"rollout revert exited with {result.returncode}:\n{result.text}")
        expected = [new_type] * 2
        actual = [primary.execute("SHOW COLUMNS FROM note LIKE 'body'")[0][1].upper() for primary in primaries]
        print(f"type by shard: expected {expected}, actual {actual}")
        return actual == expected


run_main(check_revert)
