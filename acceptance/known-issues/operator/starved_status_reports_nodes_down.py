#!/usr/bin/env python3
"""A `status` command that is short of CPU reports healthy nodes as down.

The 2 s timeout of ControlClient.callAll and RolloutClient.getRouterStatuses includes the TLS handshake.
ClusterSurvey.fetchStatuses repeats the call only for shards without any answer, and never for routers.
SIGSTOP and SIGCONT give the command a share of each 100 ms, as a CPU quota does; the nodes are not affected.
--control: the command is not throttled.
"""
import json
import signal
import subprocess
import tempfile
import time

from cluster_support import require, run_scenario

PERIOD_SECONDS = 0.1


def run_throttled(command, cpu_share):
    with tempfile.TemporaryFile("w+") as output:
        process = subprocess.Popen(command, stdout=output, stderr=subprocess.DEVNULL)
        deadline = time.monotonic() + 60
        while process.poll() is None:
            time.sleep(PERIOD_SECONDS * cpu_share)
            if cpu_share < 1 and time.monotonic() < deadline:
                process.send_signal(signal.SIGSTOP)
                time.sleep(PERIOD_SECONDS * (1 - cpu_share))
                process.send_signal(signal.SIGCONT)
        output.seek(0)
        return output.read()


def list_down_nodes(status):
    return [node["name"] for node in status["routers"] + status["servers"] if node.get("role") == "down" or node.get("up") is False]


def check_behaviour(scenario):
    cluster = scenario.create_cluster("--set", "tls=always", shard_count=2)
    for cpu_share in [1] if scenario.is_control else [0.2, 0.1, 0.05]:
        output = run_throttled(cluster.build_command("status", "--json"), cpu_share)
        down_nodes = list_down_nodes(json.loads(output)) if output else []
        require(not list_down_nodes(cluster.get_status()), "a node is down for an unthrottled command too")
        print(f"expected: no node is down\nactual:   with a share of {cpu_share:.0%}, down: {down_nodes}")
        if down_nodes:
            return False
    return True


run_scenario(check_behaviour)
