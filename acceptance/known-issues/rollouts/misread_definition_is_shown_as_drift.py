#!/usr/bin/env python3
"""Two equal MySQL tables differ in schema diff if 0.4.0 misread them, and one shard is resynchronized after the upgrade.

0.4.0 recorded a FULLTEXT index without its parser, and the history of the other shard keeps that definition.
Needs PREVIOUS_SCHEMALOG. With --control the tested release records both shards.
"""
import os

from support import Cluster, require, run_main


def check_diff(arguments):
    cluster = Cluster(arguments.schemalog_path, arguments.base_port, 2, uses_mysql=True)
    tested_launcher = cluster.launcher
    if not arguments.control:
        cluster.launcher = os.environ["PREVIOUS_SCHEMALOG"]
    with cluster:
        create = "CREATE TABLE item (id INT PRIMARY KEY, title TEXT, FULLTEXT KEY words (title) WITH PARSER ngram)"
        definitions = [cluster.get_primary(shard).execute(create, "SHOW CREATE TABLE item") for shard in range(2)]
        require(definitions[0] == definitions[1], f"the definitions differ in MySQL: {definitions}")
        cluster.wait_for_history()
        cluster.run_checked("cluster", "down")
        cluster.launcher = tested_launcher
        cluster.run_checked("cluster", "up")
        cluster.wait_for_history()
        cluster.run_checked("cluster", "resync", "--shard", 1, "--force")
        cluster.wait_for_history()
        result = cluster.run("schema", "diff", "--exit-code")
        print(f"expected no difference, actual: {result.text}")
        return result.returncode == 0


run_main(check_diff)
