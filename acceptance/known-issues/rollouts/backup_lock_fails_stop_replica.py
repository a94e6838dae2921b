#!/usr/bin/env python3
"""STOP REPLICA gets error 3857 on a MySQL primary while a rollout's statement holds the backup lock there.

With --control the rollout has --allow-breaking, and so takes no such lock.
"""
import subprocess
import time

import pymysql

from support import Cluster, execute, require, run_main


def check_stop_replica(arguments):
    with Cluster(arguments.schemalog_path, arguments.base_port, 1, uses_mysql=True) as cluster:
        primary = cluster.get_primary()
        primary.execute("CREATE TABLE item (id INT PRIMARY KEY, quantity INT)")
        cluster.wait_for_history()
        # Makes the statement take a second.
        primary.execute("SET GLOBAL binlog_group_commit_sync_delay = 1000000")
        command = [cluster.launcher, "rollout", "start", "--cluster", cluster.directory, "--duration", "0s", "--wait",
                   "--sql", "ALTER TABLE item MODIFY quantity BIGINT", *["--allow-breaking"] * arguments.control]
        error_codes = set()
        with primary.connect() as connection, subprocess.Popen(command) as rollout:
            while rollout.poll() is None:
                try:
                    execute(connection, "STOP REPLICA")
                except pymysql.Error as error:
                    error_codes.add(error.args[0])
                time.sleep(0.02)
        require(rollout.returncode == 0, f"the rollout exited with {rollout.returncode}")
        print(f"errors of STOP REPLICA: expected [], actual {sorted(error_codes)}")
        return not error_codes


run_main(check_stop_replica)
