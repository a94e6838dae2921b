#!/usr/bin/env python3
"""A server whose first start after the upgrade reads an incomplete cluster.yaml then refuses the original file.

ShardCountMarker records the count before any peer has confirmed it. Needs 0.4.0's launcher in PREVIOUS_SCHEMALOG.
--control: the server has run once with the complete file.
"""
import os
import re
import time

from cluster_support import run_scenario


def check_behaviour(scenario):
    scenario.create_cluster(shard_count=2, launcher=None if scenario.is_control else os.environ["PREVIOUS_SCHEMALOG"])
    cluster = scenario.open_directory("cluster")
    cluster.run_command("cluster", "stop", "shard0-a")
    cluster_file = cluster.path / "cluster.yaml"
    complete = cluster_file.read_text()
    cluster_file.write_text(re.sub(r"(?m)^  shard1-.*\n", "", complete))
    cluster.run_command("cluster", "start", "shard0-a", check=False)
    time.sleep(3)
    cluster_file.write_text(complete)
    cluster.run_command("cluster", "stop", "shard0-a", check=False)
    result = cluster.run_command("cluster", "up", check=False)
    print(f"start with the original file: expected status 0, actual {result.returncode}: {result.stderr.strip()}")
    print(*re.findall("the data belongs to.*", (cluster.path / "logs/shard0-a.log").read_text())[-1:])
    return result.returncode == 0


run_scenario(check_behaviour)
