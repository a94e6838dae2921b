#!/usr/bin/env python3
"""Once `cluster replace --address` has moved every server out of a packed process, `cluster down` misses it.

LocalCluster.detachFromProcess deletes each moved server's pid file. After the last one nothing names the process, which
keeps its heap and its former servers' ports.
--control: the servers are replaced at their present addresses.
"""
from cluster_support import HOSTS, run_scenario, start_machines


def check_behaviour(scenario):
    machines = scenario.create_machines("--servers-per-process", 2, shard_count=2)
    last = machines[HOSTS[2]]
    start_machines(machines)
    last.run_command("cluster", "wait")
    for index, server in enumerate(["shard0-c", "shard1-b"]):
        address = [] if scenario.is_control else ["--address", f"{HOSTS[2]}:{scenario.base_port + 20 + 2 * index}"]
        last.run_command("cluster", "replace", server, *address)
    result = last.run_command("cluster", "down")
    survivors = last.list_node_processes()
    print("expected: no process of this directory runs after `cluster down`")
    print(f"actual:   '{result.stdout.strip()}'; still running: {survivors}")
    return not survivors


run_scenario(check_behaviour)
