#!/usr/bin/env python3
"""On an existing directory, `cluster up --set` rewrites cluster.yaml although a port is busy.

ClusterCommand.startAll calls updateSettings before LocalCluster.startNodes checks the ports.
--control: no setting is passed.
"""
import socket

from cluster_support import require, run_scenario


def check_behaviour(scenario):
    cluster = scenario.create_cluster()
    cluster.run_command("cluster", "down")
    cluster_file = cluster.path / "cluster.yaml"
    previous_lines = cluster_file.read_text().splitlines()
    with socket.create_server(cluster.get_address("router0")):
        result = cluster.run_command("cluster", "up", *([] if scenario.is_control else ["--set", "log_retention=1m"]), check=False)
    require(result.returncode != 0, "`cluster up` succeeded although the port is busy")
    new_lines = [line for line in cluster_file.read_text().splitlines() if line not in previous_lines]
    print(f"expected: cluster.yaml is unchanged\nactual:   {result.stderr.strip()}; new lines: {new_lines}")
    return not new_lines


run_scenario(check_behaviour)
