#!/usr/bin/env python3
"""`stream --from now` silently skips a write if it first reaches a primary whose clock is ahead of the previous one's.

usage: from_now_with_unequal_clocks.py SCHEMALOG_PATH BASE_PORT [--control]
Needs faketime. The reader cannot reach the shard at first. A row is written, and the role moves to a server that is 10 s ahead.
StartLocator.onClock compares the entry's timestamp, from the former primary, with the new primary's clock.
--control: that server's clock is 10 s behind instead.
"""
import json
import os
import subprocess
import time

from temporary_cluster import execute, run_script


def check_reader(cluster, is_control):
    cluster.start_cluster()
    connection = cluster.connect()
    execute(connection, "CREATE TABLE invoice (id INT PRIMARY KEY)")
    server = cluster.list_nodes(0, "replica")[0]
    cluster.run_command("cluster", "stop", server)
    library = subprocess.run(["faketime", "-m", "-f", "+0", "printenv", "LD_PRELOAD"], capture_output=True, text=True, check=True).stdout.strip()
    variables = {"LD_PRELOAD": library, "FAKETIME": "-10s" if is_control else "+10s", "FAKETIME_DONT_FAKE_MONOTONIC": "1",
                 "FAKETIME_FORCE_MONOTONIC_FIX": "0"}
    subprocess.run([cluster.command, "cluster", "start", server, "--cluster", cluster.directory], check=True, timeout=120,
                   env=os.environ | variables, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    cluster.wait_for_servers()

    with open(f"{cluster.directory}/cluster.yaml") as file:
        cluster.create_node_directory("reader", file.read())
    cluster.set_partition(["reader"], cluster.ports, True)
    reader = subprocess.Popen([cluster.command, "stream", "--from", "now", "--until", "now", "--cluster", cluster.node_directories["reader"]],
                              stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
    try:
        time.sleep(6)
        execute(connection, "INSERT INTO invoice VALUES (1)")
        cluster.run_command("replica", "promote", server)
        time.sleep(8)
        execute(connection, "INSERT INTO invoice VALUES (2)")
        cluster.set_partition(["reader"], cluster.ports, False)
        output = reader.communicate(timeout=60)[0]
    finally:
        reader.kill()
    actual = [event["after"]["id"] for event in map(json.loads, output.splitlines()) if event.get("after")]
    print(f"expected: the rows [1, 2]\nactual:   {actual}, exit status {reader.returncode}")
    return actual == [1, 2]


run_script(check_reader)
