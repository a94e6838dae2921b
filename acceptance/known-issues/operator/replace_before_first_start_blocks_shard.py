#!/usr/bin/env python3
"""A shard never gets a primary if one of its machines is lost and replaced before the cluster's first start.

The first election must be unanimous, and the replacement has no `new-log` marker, so it votes for no empty log.
No peer runs, so the command cannot recognize that.
Right behaviour is a shard that serves, or a refused `cluster replace`. --control: the machine has run once.
"""
import shutil

from cluster_support import HOSTS, run_scenario, start_machines


def check_behaviour(scenario):
    machines = scenario.create_machines()
    lost = machines[HOSTS[2]]
    if scenario.is_control:
        start_machines(machines)
        lost.run_command("cluster", "wait")
        lost.run_command("cluster", "down")
    shutil.rmtree(lost.path / "data")
    if lost.run_command("cluster", "replace", "shard0-c", "--address", f"127.0.0.4:{scenario.base_port}", check=False).returncode:
        return not scenario.is_control
    for host in HOSTS[:2]:
        shutil.copy(lost.path / "cluster.yaml", machines[host].path)
    start_machines({host: machines[host] for host in HOSTS[:2]})
    result = lost.run_command("cluster", "wait", "--timeout", "25s", check=False)
    print("expected: `cluster wait` exits with 0")
    print(f"actual:   `cluster wait` exits with {result.returncode}: {result.stderr.strip()[-120:]}")
    return result.returncode == 0


run_scenario(check_behaviour)
