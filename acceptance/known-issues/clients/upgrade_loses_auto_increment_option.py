#!/usr/bin/env python3
"""After an upgrade, an explicit key below the table's AUTO_INCREMENT option gets a false 1235.

Checkpoints of earlier releases lack the option, so the server reports that another shard could generate the value.
Needs an earlier release's launcher in OLD_SCHEMALOG. With --control the tested release writes the checkpoint.
"""
import argparse
import os
from pathlib import Path

from cluster_fixture import Cluster, execute, get_error_number, report_case, run_script, try_execute, wait_until


def check_import(arguments):
    new_launcher = Cluster(arguments, shard_count=2).launcher
    first_launcher = new_launcher if arguments.control else Path(os.environ["OLD_SCHEMALOG"])
    with Cluster(argparse.Namespace(schemalog_path=first_launcher, base_port=arguments.base_port), shard_count=2) as cluster:
        connection = cluster.connect()
        execute(connection, "CREATE TABLE purchase (customer_id INT, id BIGINT AUTO_INCREMENT, "
                            "PRIMARY KEY (customer_id, id), KEY (id)) AUTO_INCREMENT = 1000")
        execute(connection, "INSERT INTO purchase VALUES (1, 1), (1, 2), (1, 3), (1, 4)")
        connection.close()
        # A new term seals the first segment, and pruning that segment requires a checkpoint.
        cluster.run_command("cluster", "restart")
        execute(cluster.connect(), "CREATE TABLE listing (id INT PRIMARY KEY)")
        for shard in range(2):
            cluster.run_command("prune", "--through", cluster.list_servers(shard, "primary")[0]["applied_position"])
        wait_until(lambda: len(list(cluster.directory.glob("data/*/checkpoint"))) == 6, 30, "six checkpoints")
        cluster.launcher = new_launcher
        cluster.run_command("cluster", "restart")
        connection = cluster.connect()
        outcomes = [try_execute(connection, "INSERT INTO purchase VALUES (1, %s)", (row_id,)) for row_id in range(5, 15)]
        return report_case("errors of 10 INSERTs", [], [number for number in map(get_error_number, outcomes) if number])


run_script(check_import, __doc__)
