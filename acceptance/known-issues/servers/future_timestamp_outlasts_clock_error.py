#!/usr/bin/env python3
"""After a restart, answers by time are wrong for the period in which the log was ahead of the corrected clocks.

usage: future_timestamp_outlasts_clock_error.py SCHEMALOG_PATH BASE_PORT [--control]
Needs faketime. Two servers run with their clocks 2 h ahead, which outvotes the third. One is primary for a moment, and both restart with the right clock.
Leader.propose stamps each entry with max(clock, previous timestamp), so all entries of the next 2 h carry that future time.
The servers know the true times of these entries only until they restart.
--control: only one clock is wrong.
"""
import datetime
import json
import os
import subprocess
import time

from temporary_cluster import execute, run_script

# The faketime wrapper fails if a killed process with its pid has left a semaphore. The dynamic linker expands $LIB.
FAKETIME_LIBRARY = "/usr/$LIB/faketime/libfaketimeMT.so.1"


def format_current_time():
    return datetime.datetime.now(datetime.timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


def restart_server(cluster, server, clock_offset=None):
    cluster.run_command("cluster", "stop", server)
    variables = {"LD_PRELOAD": FAKETIME_LIBRARY, "FAKETIME": clock_offset, "FAKETIME_DONT_FAKE_MONOTONIC": "1", "FAKETIME_FORCE_MONOTONIC_FIX": "0"}
    subprocess.run([cluster.command, "cluster", "start", server, "--cluster", cluster.directory], check=True, timeout=120,
                   env=os.environ | (variables if clock_offset else {}), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    cluster.wait_for_servers()


def read_ids(cluster, start):
    output = cluster.run_command("stream", "--from", start, "--until", "now").stdout
    return [event["after"]["id"] for event in map(json.loads, output.splitlines()) if event.get("after")]


def check_times(cluster, is_control):
    cluster.start_cluster()
    connection = cluster.connect()
    execute(connection, "CREATE TABLE invoice (id INT PRIMARY KEY, old_name INT)")
    servers = cluster.list_nodes(0, "replica")[:1 if is_control else 2]
    for server in servers:
        restart_server(cluster, server, "+2h")
    cluster.run_command("replica", "promote", servers[0])
    for server in servers:
        restart_server(cluster, server)

    execute(connection, "INSERT INTO invoice VALUES (1, 0)")
    execute(connection, "ALTER TABLE invoice RENAME COLUMN old_name TO new_name")
    time.sleep(2)
    middle = format_current_time()
    execute(connection, "INSERT INTO invoice VALUES (2, 0)")
    time.sleep(2)
    cluster.run_command("cluster", "down")
    cluster.run_command("cluster", "up")
    shown = cluster.run_command("schema", "show", "--table", "invoice", "--shard", 0, "--at", middle, check=False)
    name = next((name for name in ("old_name", "new_name") if name in shown.stdout), shown.stderr.strip())
    actual = name, read_ids(cluster, middle), read_ids(cluster, "now")
    print("with right clocks: INSERT 1; RENAME COLUMN old_name TO new_name; 2 s later the time T; INSERT 2; restart")
    print("expected: (`schema show --at T`, `stream --from T`, `stream --from now`) = ('new_name', [2], [])")
    print(f"actual:   {actual}; `schema show` exits with {shown.returncode}")
    return (name == "new_name" or shown.returncode == 3) and actual[1:] == ([2], [])


run_script(check_times)
