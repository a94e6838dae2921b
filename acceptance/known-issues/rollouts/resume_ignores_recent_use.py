#!/usr/bin/env python3
"""A rollout with --require-unused-for drops a column that was written while the rollout was paused, just before `resume`.

With --control the write precedes `rollout start`.
"""
import re
import time

from support import Cluster, execute, require, run_main

UNUSED_SECONDS = 10


def check_resume(arguments):
    with Cluster(arguments.schemalog_path, arguments.base_port, 2) as cluster, cluster.connect("orders:1") as connection:
        cluster.run_rollout("CREATE TABLE invoice (id INT PRIMARY KEY, memo TEXT)")
        with cluster.connect() as writer:
            for row_id in range(20):
                execute(writer, "INSERT INTO invoice (id) VALUES (%s)", (row_id,))
        time.sleep(UNUSED_SECONDS + 1)  # The router's records must cover the period of --require-unused-for.
        update = "UPDATE invoice SET memo = 'in use'"
        if arguments.control:
            execute(connection, update)
        start = cluster.run("rollout", "start", "--sql", "ALTER TABLE invoice DROP memo", "--allow-breaking", "--duration", "0s",
                            "--require-unused-for", f"{UNUSED_SECONDS}s", "--pause-after", 1, "--wait")
        require(start.returncode == int(arguments.control), f"rollout start exited with {start.returncode}: {start.text}")
        if not arguments.control:
            execute(connection, update)
            resume = cluster.run("rollout", "resume", re.search(r"^r\d+", start.stdout, re.M)[0], "--wait")
            print(f"rollout resume exited with {resume.returncode}: {resume.text}")
        has_column = "memo" in [row[0] for row in execute(connection, "SHOW COLUMNS FROM invoice")]
        print(f"column memo exists on shard 1: expected True, actual {has_column}")
        return has_column


run_main(check_resume)
