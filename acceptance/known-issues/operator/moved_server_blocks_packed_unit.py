#!/usr/bin/env python3
"""After `cluster replace --address` adds a server to a packed machine, its systemd units no longer start all servers.

The units run `server FIRST --whole-process`, and ProcessLayout regroups a machine's servers by shard number.
The script runs the units' command for the units of before, and for the new server. --control: no server moves.
"""
import shutil
import time

from cluster_support import HOSTS, run_scenario, start_machines


def check_behaviour(scenario):
    hosts = HOSTS + ["127.0.0.4"]
    template = scenario.open_directory("template")
    template.run_command("cluster", "init", "--hosts", ",".join(hosts), "--shards", 3, "--routers", 1,
                         "--servers-per-process", 2, "--base-port", scenario.base_port)
    machines = {host: scenario.open_directory(host) for host in hosts}
    for machine in machines.values():
        shutil.copytree(template.path, machine.path)
    start_machines(machines)
    template.run_command("cluster", "wait")
    names = sorted(template.get_roles())
    host = (set(hosts) - {template.get_address(name)[0] for name in names[:3]}).pop()
    machine = machines[host]
    units = [name for name in names if template.get_address(name)[0] == host][::2]
    if not scenario.is_control:
        machine.run_command("cluster", "replace", "shard0-a", "--address", f"{host}:{scenario.base_port + 40}")
        units.append("shard0-a")
        for other in set(hosts) - {host}:
            shutil.copy(machine.path / "cluster.yaml", machines[other].path)
        machine.run_command("cluster", "wait")
    machine.run_command("cluster", "down")
    processes = [machine.start_command("server", unit, "--whole-process") for unit in units]
    time.sleep(12)
    down_servers = sorted(name for name, role in machine.get_roles().items() if role == "down")
    print(f"units {units} have the exit statuses {[process.poll() for process in processes]}")
    print("expected: servers that are down: []")
    print(f"actual:   servers that are down: {down_servers}")
    return not down_servers


run_scenario(check_behaviour)
