#!/usr/bin/env python3
"""A 0.4.0 router's cleanup releases the pruned changes that a paused revert of the tested release needs.

Needs PREVIOUS_SCHEMALOG. --control: router1 is upgraded too.
"""
import os
import time

from support import Cluster, execute, run_main, wait_until


def check_behaviour(arguments):
    with Cluster(os.environ["PREVIOUS_SCHEMALOG"], arguments.base_port, shard_count=2, router_count=2) as cluster:
        cluster.launcher = os.path.abspath(arguments.schemalog_path)
        for node in ["router0"] + ["router1"] * arguments.control:
            cluster.run_checked("cluster", "stop", node)
            cluster.run_checked("cluster", "start", node)
            cluster.run_checked("cluster", "wait")
        cluster.run_rollout("CREATE TABLE item (id INT PRIMARY KEY, a INT); CREATE TABLE other (id INT PRIMARY KEY, a INT)")
        rollout_id = cluster.run_rollout("ALTER TABLE item RENAME COLUMN a TO b", "--allow-breaking")
        revert_id = cluster.run_checked("rollout", "revert", rollout_id, "--duration", "600s").stdout.split()[0]
        wait_until(lambda: cluster.get_rollout(revert_id)["shards"][0]["state"] == "saved", 25, "the revert of shard 0")
        cluster.run_checked("rollout", "pause", revert_id)
        connection = cluster.connect(router=1)
        for row in execute(connection, "SHOW SHARD VERSIONS"):
            cluster.run_checked("prune", "--through", row[1])
        for value in range(230):
            execute(connection, f"ALTER TABLE other ALTER a SET DEFAULT {value}")
        wait_until(lambda: cluster.run("rollout", "show", rollout_id).returncode, 90, f"the deletion of {rollout_id}")
        time.sleep(3)
        result = cluster.run("rollout", "resume", revert_id, "--wait")
        status = cluster.wait_for_rollout(revert_id)
        print(f"expected: done\nactual:   {status}: {result.text}")
        return status == "done"


run_main(check_behaviour)
