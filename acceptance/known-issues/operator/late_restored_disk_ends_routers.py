#!/usr/bin/env python3
"""A restored disk that joins its shard late makes the routers exit.

All three machines are restored in turn. The last one first starts with an empty disk, as if its volume were not mounted, and
the shard accepts writes. Its server then restarts on the restored disk. Each machine takes its start term from its own clock,
and a router takes the jump to this one's for another restore.
--control: that machine is restored first, so that its start term is the lowest.
"""
import shutil
import time

import pymysql

from cluster_support import HOSTS, require, run_scenario, start_machines, stop_machines, wait_until


def check_behaviour(scenario):
    machines = scenario.create_machines("--set", "rebalance_delay=0s")
    first, last = machines[HOSTS[0]], machines[HOSTS[2]]
    backup, volume = scenario.directory / "backup", scenario.directory / "volume"
    start_machines(machines)
    first.run_command("cluster", "wait")
    first.execute("CREATE TABLE invoice (id BIGINT PRIMARY KEY)", "INSERT INTO invoice VALUES (1)")
    first.run_command("backup", backup)
    stop_machines(machines)
    for host in reversed(HOSTS) if scenario.is_control else HOSTS:
        machines[host].run_command("restore", backup, "--host", host)
        time.sleep(5 if host == HOSTS[1] else 0)
    data_directory = last.path / "data/shard0-c"
    data_directory.rename(volume)
    start_machines(machines)
    require(wait_until(lambda: sorted(first.get_roles().values()) == ["primary", "replica", "replica"], 30), "the shard did not recover")
    first.run_command("replica", "promote", "shard0-a")
    first.execute("INSERT INTO invoice VALUES (2)")

    last.run_command("cluster", "stop", "shard0-c")
    shutil.rmtree(data_directory)
    volume.rename(data_directory)
    last.run_command("cluster", "start", "shard0-c", check=False)
    time.sleep(8)
    roles = first.get_roles()
    exited = [name for name in ("shard0-a", "shard0-b") if roles[name] == "down"]
    print(f"intact servers that exited: expected [], actual {exited}; roles {roles}")
    print([line for line in (first.path / "logs/shard0-a.log").read_text().splitlines() if "restored from" in line][:1])
    try:
        rows = first.execute("SELECT id FROM invoice ORDER BY id")
    except pymysql.MySQLError as error:
        rows = f"error {error.args[0]}"
    print(f"rows: expected [(1,), (2,)], actual {rows}")
    return not exited and rows == [(1,), (2,)]


run_scenario(check_behaviour)
