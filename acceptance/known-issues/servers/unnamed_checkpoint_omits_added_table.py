#!/usr/bin/env python3
"""The first resume of a checkpoint that an unnamed reader of 0.4.1 wrote accepts a wider --tables, and omits the added table's rows.

SCHEMALOG_0_4_1 must name the launcher of 0.4.1. With --control the reader has a name.
"""
import json
import os

from temporary_cluster import execute, run_script


def check_resume(cluster, is_control):
    launcher, cluster.command = cluster.command, os.environ["SCHEMALOG_0_4_1"]
    cluster.start_cluster()
    connection = cluster.connect()
    for table in ("invoice", "payout"):
        execute(connection, f"CREATE TABLE {table} (id INT PRIMARY KEY)")
        execute(connection, f"INSERT INTO {table} VALUES (1)")
    stream = ["stream", "--from", "snapshot", "--until", "now", "--checkpoint", os.path.join(cluster.root, "checkpoint.json"),
              "--exec", f"tee -a {cluster.root}/events.json | {{ count=0; while read -r _; do echo $((count += 1)); done; }}", *(["--name", "ledger"] if is_control else [])]
    cluster.run_command(*stream, "--tables", "invoice")
    cluster.run_command("cluster", "down")
    cluster.command = launcher
    cluster.run_command("cluster", "up")
    cluster.wait_for_servers()
    status = cluster.run_command(*stream, "--tables", "invoice,payout", check=False).returncode
    with open(os.path.join(cluster.root, "events.json")) as file:
        tables = {event["source"]["table"] for event in map(json.loads, file) if "op" in event}
    print(f"expected: a refusal, or a row of payout\nactual: exit status {status}, rows of {sorted(tables)}")
    return status != 0 or "payout" in tables


run_script(check_resume)
