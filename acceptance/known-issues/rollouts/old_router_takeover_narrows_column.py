#!/usr/bin/env python3
"""A 0.4.0 router that takes over a rollout omits the check on each shard, and rounds values without --allow-breaking.

Other DDL widens the column on shard 1 before its turn. The driver, router0, is killed, and router1 starts and takes over.
PREVIOUS_SCHEMALOG is the launcher of 0.4.0. With --control router1 runs SCHEMALOG_PATH.
"""
import os
import signal
import subprocess

from support import Cluster, execute, require, run_main


def check_takeover(arguments):
    second_launcher = arguments.schemalog_path if arguments.control else os.environ.get("PREVIOUS_SCHEMALOG")
    require(second_launcher, "PREVIOUS_SCHEMALOG is not set")
    with Cluster(arguments.schemalog_path, arguments.base_port, 2, router_count=2) as cluster:
        with cluster.connect() as connection:
            execute(connection, "CREATE TABLE invoice (id INT PRIMARY KEY, amount DECIMAL(8,2))")
            for row_id in range(20):
                execute(connection, "INSERT INTO invoice VALUES (%s, 0)", (row_id,))
        cluster.run_checked("cluster", "stop", "router1")
        with cluster.connect("orders:1") as connection:
            rollout_id = cluster.run_checked("rollout", "start", "--sql", "ALTER TABLE invoice MODIFY amount DECIMAL(12,2)",
                                             "--duration", "20s").stdout.split()[0]
            require("(8,2)" in execute(connection, "SHOW CREATE TABLE invoice")[0][1], "the rollout has already reached shard 1")
            execute(connection, "ALTER TABLE invoice MODIFY amount DECIMAL(14,4)")
            execute(connection, "UPDATE invoice SET amount = 1.2345")
        os.kill(int((cluster.directory / "run/router0.pid").read_text().split()[0]), signal.SIGKILL)
        subprocess.run([Cluster(second_launcher, arguments.base_port, 2).launcher, "cluster", "start", "router1",
                        "--cluster", cluster.directory], check=True, timeout=100)
        label = cluster.wait_for_rollout(rollout_id)
        with cluster.connect("orders:1", router=1) as connection:
            actual = str(execute(connection, "SELECT amount FROM invoice LIMIT 1")[0][0])
        print(f"{rollout_id} is {label}; amount on shard 1: expected 1.2345, actual {actual}.")
        return actual == "1.2345"


run_main(check_takeover)
