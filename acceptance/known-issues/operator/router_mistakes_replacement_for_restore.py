#!/usr/bin/env python3
"""A router that missed a move of a shard's data and a replacement exits, if the new server answers first.

That server does not know that no restore raised the term. --control: the server is only restarted.
"""
import os
import shutil
import signal

from cluster_support import require, run_scenario, wait_until


def wait_for_servers(cluster):
    require(wait_until(lambda: sorted(map(str, cluster.get_roles().values())) == ["primary", "replica", "replica"], 60), "a server does not serve")


def check_behaviour(scenario):
    cluster = scenario.create_cluster()
    cluster.execute("CREATE TABLE item (id INT PRIMARY KEY)")
    servers = list(cluster.get_servers())
    router_pid = next(pid for pid, nodes in cluster.list_node_processes().items() if nodes == ["router0"])
    os.kill(router_pid, signal.SIGSTOP)
    for server in servers:
        cluster.run_command("cluster", "stop", server)
        data_directory = cluster.path / "data" / server
        shutil.copytree(data_directory.rename(scenario.directory / server), data_directory)
    for command in [cluster.start_command("cluster", "start", server) for server in servers]:
        command.communicate()
    wait_for_servers(cluster)
    cluster.run_command("cluster", "stop", servers[0])
    cluster.run_command("cluster", "start" if scenario.is_control else "replace", servers[0])
    wait_for_servers(cluster)
    for server in servers[1:]:
        cluster.run_command("cluster", "stop", server)
    os.kill(router_pid, signal.SIGCONT)
    has_exited = wait_until(lambda: router_pid not in cluster.list_node_processes(), 15)
    print("expected: the router runs")
    print(f"actual:   the router {'exits' if has_exited else 'runs'}")
    return not has_exited


run_scenario(check_behaviour)
