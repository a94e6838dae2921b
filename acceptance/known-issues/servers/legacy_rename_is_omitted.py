#!/usr/bin/env python3
"""`SELECT *` silently omits a column that release 0.1.0 renamed on one shard, once that rename is pruned.

usage: legacy_rename_is_omitted.py SCHEMALOG_PATH BASE_PORT [--control]
Needs the launcher of release 0.1.0, such as commit dfb1256b, in LEGACY_SCHEMALOG.
Shard 0 renames `note` to `remark`, and adds `note`. Shard 1 drops and adds `note`. LegacyRenames.compareHistories needs the former name.
--control: nothing is pruned.
"""
import os
import time

import pymysql

from cluster_support import ClusterDirectory, require, run_scenario


def check_behaviour(scenario):
    require("LEGACY_SCHEMALOG" in os.environ, "LEGACY_SCHEMALOG must name the launcher of release 0.1.0")
    legacy = scenario.create_cluster(shard_count=2, launcher=os.environ["LEGACY_SCHEMALOG"])
    legacy.execute("CREATE TABLE invoice (id INT PRIMARY KEY, note INT)", *[f"INSERT INTO invoice VALUES ({id}, 5)" for id in range(4)])
    legacy.execute("ALTER TABLE invoice RENAME COLUMN note TO remark", "ALTER TABLE invoice ADD note INT", database="orders:0")
    legacy.execute("CREATE TABLE padding (id INT PRIMARY KEY, body MEDIUMTEXT)", *[f"INSERT INTO padding VALUES ({id}, '')" for id in range(4)])
    legacy.execute("ALTER TABLE invoice DROP COLUMN note", "ALTER TABLE invoice ADD note INT", database="orders:1")
    if not scenario.is_control:
        legacy.run_command("prune", "--through", legacy.get_position(0))
    # More than 16 MiB of log makes the servers write a checkpoint, so that the new release does not replay the rename.
    legacy.execute(*[f"UPDATE padding SET body = '{letter * 1_000_000}'" for letter in "abcdefghijklmnop"], database="orders:0")
    time.sleep(3)
    legacy.run_command("cluster", "down")
    upgraded = ClusterDirectory(scenario.launcher, legacy.path)
    upgraded.run_command("cluster", "up")
    try:
        actual = upgraded.execute("SELECT * FROM invoice ORDER BY id")
    except pymysql.MySQLError as error:
        actual = error.args[0]
    print(f"expected: error 9001\nactual:   {actual}")
    return actual == 9001


run_scenario(check_behaviour)
