#!/usr/bin/env python3
"""`cluster restart` stops a server although another server of the shard does not serve.

shard0-c is cut off from its two peers, and its /health is 503. RollingRestart.findShardProblem accepts any role but
`recovering`, so the command stops shard0-a. That server cannot recover without shard0-c, and the shard, which had been
serving, refuses writes until the partition ends.
The partition is made of TCP proxies between the servers, which routes.properties names as in the fault harness.
--control: shard0-c is stopped instead of cut off; the command then stops nothing.
"""
import time
import urllib.error
import urllib.request

import pymysql

from cluster_support import HOSTS, TcpProxy, require, run_scenario, start_machines, wait_until


def get_health(address):
    try:
        return urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{address[0]}:{address[1] + 1}/health", timeout=3).status
    except urllib.error.HTTPError as error:
        return error.code
    except OSError:
        return "no answer"


def try_insert(machine, key):
    try:
        machine.execute(f"INSERT INTO invoice VALUES ({key})")
        return "ok"
    except pymysql.MySQLError as error:
        return f"error {error.args[0]}"


def check_behaviour(scenario):
    machines = scenario.create_machines("--set", "datagrams=never")
    operator, first = scenario.open_directory("template"), machines[HOSTS[0]]
    proxies = []
    for host, node in ((HOSTS[0], "shard0-c"), (HOSTS[1], "shard0-c"), (HOSTS[2], "shard0-a"), (HOSTS[2], "shard0-b")):
        target = operator.get_address(node)
        listen_address = (target[0], scenario.base_port + 20 + 2 * len(proxies))
        proxies.append(TcpProxy(listen_address, target))
        source = f"shard0-{'abc'[HOSTS.index(host)]}"
        with open(machines[host].path / "routes.properties", "a") as routes:
            routes.write(f"{source}>{node}={listen_address[0]}:{listen_address[1]}\n")
    start_machines(machines)
    first.run_command("cluster", "wait")
    first.run_command("replica", "promote", "shard0-b")
    first.execute("CREATE TABLE invoice (id BIGINT PRIMARY KEY)")

    if scenario.is_control:
        machines[HOSTS[2]].run_command("cluster", "stop", "shard0-c")
    else:
        for proxy in proxies:
            proxy.is_blocked = True
    require(wait_until(lambda: get_health(operator.get_address("shard0-c")) != 200, 20), "shard0-c is still healthy")
    time.sleep(5)
    require(try_insert(first, 1) == "ok", "the shard does not serve with two servers")
    pid_before = first.get_servers()["shard0-a"]["pid"]
    print("before: /health of shard0-c is", get_health(operator.get_address("shard0-c")), "and an INSERT is ok")

    result = first.run_command("cluster", "restart", "--host", HOSTS[0], "--timeout", "15s", check=False)
    servers, outcome = first.get_servers(), try_insert(first, 2)
    was_stopped = servers["shard0-a"]["pid"] != pid_before
    print("cluster restart exits with", result.returncode, result.stderr.strip().splitlines()[-1:])
    print("expected: shard0-a is not stopped, and an INSERT is ok")
    print(f"actual:   shard0-a was stopped: {was_stopped}; INSERT: {outcome}; roles {({name: server['role'] for name, server in servers.items()})}")
    return outcome == "ok"


run_scenario(check_behaviour)
