#!/usr/bin/env python3
"""A shard whose three machines were all left out of a second restore serves its later rows beside the restored shards.

A second restore of one backup raises no generation, so the router cannot recognize that shard's servers.
Right behaviour is the backup's rows, or an error. --control: all six machines are restored.
"""
import shutil

import pymysql

from cluster_support import require, run_scenario, start_machines, stop_machines

HOSTS = [f"127.0.0.{number}" for number in range(1, 7)]


def check_behaviour(scenario):
    template = scenario.open_directory("template")
    template.run_command("cluster", "init", "--hosts", ",".join(HOSTS), "--shards", 2, "--routers", 1, "--base-port", scenario.base_port)
    machines = {host: scenario.open_directory(host) for host in HOSTS}
    for machine in machines.values():
        shutil.copytree(template.path, machine.path)
    shard_hosts = [{template.get_address(f"shard{shard}-{member}")[0] for member in "abc"} for shard in range(2)]
    router_host = template.get_address("router0")[0]
    machines = {host: machine for host, machine in machines.items() if host in {router_host}.union(*shard_hosts)}
    omitted_hosts = next((hosts for hosts in shard_hosts if router_host not in hosts), None)
    require(omitted_hosts and not shard_hosts[0] & shard_hosts[1], f"the shards share machines: {shard_hosts}")
    cluster = machines[router_host]
    start_machines(machines)
    cluster.run_command("cluster", "wait")
    cluster.execute("CREATE TABLE item (id INT PRIMARY KEY, price INT)", "INSERT INTO item VALUES (1, 10)", "INSERT INTO item VALUES (3, 10)")
    backup = scenario.directory / "backup"
    cluster.run_command("backup", backup)
    stop_machines(machines)
    for host, machine in machines.items():
        machine.run_command("restore", backup, "--host", host)
    start_machines(machines)
    cluster.run_command("cluster", "wait")
    cluster.execute("UPDATE item SET price = 0 WHERE id = 1", "UPDATE item SET price = 0 WHERE id = 3")
    stop_machines(machines)
    for host, machine in machines.items():
        if scenario.is_control or host not in omitted_hosts:
            machine.run_command("restore", backup, "--host", host)
    start_machines(machines, check=False)
    exit_status = cluster.run_command("cluster", "wait", "--timeout", "20s", check=False).returncode
    expected_rows = [(1, 10), (3, 10)]
    print(f"expected: {expected_rows}, or an error")
    try:
        rows = cluster.execute("SELECT id, price FROM item ORDER BY id")
    except pymysql.MySQLError as error:
        print(f"actual:   {error}")
        return not scenario.is_control
    print(f"actual:   {rows}; `cluster wait` exits with {exit_status}")
    return rows == expected_rows


run_scenario(check_behaviour)
