#!/usr/bin/env python3
"""After a MySQL rollout of DROP PARTITION, `rollout revert` says that the rollout left no change, and does not name the lost rows.

With --control the rollout truncates the table.
"""
from support import Cluster, require, run_main


def check_revert(arguments):
    with Cluster(arguments.schemalog_path, arguments.base_port, 1, uses_mysql=True) as cluster:
        primary = cluster.get_primary()
        primary.execute("CREATE TABLE sale (id INT PRIMARY KEY) PARTITION BY RANGE (id)"
                        " (PARTITION early VALUES LESS THAN (10), PARTITION late VALUES LESS THAN MAXVALUE)", "INSERT INTO sale VALUES (1), (20)")
        cluster.wait_for_history()
        rollout_id = cluster.run_rollout("TRUNCATE sale" if arguments.control else "ALTER TABLE sale DROP PARTITION early", "--allow-breaking")
        require((1,) not in primary.execute("SELECT id FROM sale"), "the rollout removed no row")
        result = cluster.run("rollout", "revert", rollout_id, "--wait")
        print(f"expected: a note that rows cannot be restored\nactual, with exit status {result.returncode}:\n{result.text}")
        return "rows" in result.text


run_main(check_revert)
