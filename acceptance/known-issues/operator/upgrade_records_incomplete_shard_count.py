#!/usr/bin/env python3
"""Upgraded servers record the shard count of an incomplete cluster.yaml, and then refuse the complete one.

PREVIOUS_SCHEMALOG must name the launcher of 0.4.0, which stores no shard count. The last shard is on other machines,
so `data` has no directory that contradicts the file. --control: the file is always complete.
"""
import os
import re

from cluster_support import run_scenario


def check_behaviour(scenario):
    scenario.create_cluster(shard_count=2, launcher=os.environ["PREVIOUS_SCHEMALOG"]).run_command("cluster", "down")
    cluster = scenario.open_directory("cluster")
    if not scenario.is_control:
        file = cluster.path / "cluster.yaml"
        complete = file.read_text()
        file.write_text(re.sub(r"(?m)^  shard1-.*\n", "", complete))
        moved = [path.rename(scenario.directory / path.name) for path in list(cluster.path.glob("data/shard1-*"))]
        cluster.run_command("cluster", "up", check=False)
        cluster.run_command("cluster", "down")
        file.write_text(complete)
        for path in moved:
            path.rename(cluster.path / "data" / path.name)
    result = cluster.run_command("cluster", "up", check=False)
    print("expected: `cluster up` with the complete file exits with 0")
    print(f"actual:   it exits with {result.returncode}: {result.stderr.strip()}")
    return result.returncode == 0


run_scenario(check_behaviour)
