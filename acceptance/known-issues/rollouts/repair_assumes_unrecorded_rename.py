#!/usr/bin/env python3
"""A repair takes a file's rename as done if the shard has an unrelated, equal table of the new name.

With --control the shard lacks that table.
"""
from support import Cluster, execute, require, run_main

STATEMENTS = ["CREATE TABLE event (id INT PRIMARY KEY)", "RENAME TABLE event TO first_archive",
              "CREATE TABLE event LIKE first_archive", "RENAME TABLE event TO second_archive"]


def check_repair(arguments):
    with Cluster(arguments.schemalog_path, arguments.base_port, shard_count=1) as cluster:
        connection = cluster.connect()
        execute(connection, STATEMENTS[0])
        if not arguments.control:
            execute(connection, "CREATE TABLE first_archive LIKE event")
        schema_file = cluster.scratch / "migrations.sql"
        schema_file.write_text(";\n".join(STATEMENTS))
        script = cluster.run_checked("schema", "diff", "--file", schema_file, "--repair").stdout
        require("event" in script, f"the repair does not name table event: {script}")
        print(f"expected no rename of event to second_archive, actual:\n{script}")
        return "`event` TO `second_archive`" not in script


run_main(check_repair)
