#!/usr/bin/env python3
"""With --ack-on-write, the checkpoint covers events that the pipe's consumer has read but not stored.

--control: the consumer runs with --exec, and confirms only the lines that it has stored.
"""
import json
import subprocess

from cluster_support import run_scenario

KEYS = list(range(10))


def check_behaviour(scenario):
    cluster = scenario.create_cluster()
    cluster.execute("CREATE TABLE payout (id INT PRIMARY KEY)", *(f"INSERT INTO payout VALUES ({key})" for key in KEYS))
    stored = scenario.directory / "stored.jsonl"
    options = ["--from", "earliest", "--checkpoint", scenario.directory / "checkpoint.json"]
    consumer = f"sed -n 1,3p > {stored}"
    if scenario.is_control:
        cluster.run_command("stream", "--until", "now", *options, "--exec", consumer + "; echo 3", check=False)
    else:
        command = cluster.build_command("stream", "--until", "now", *options, "--ack-on-write")
        subprocess.run(["sh", "-c", f'"$@" | {consumer}', "sh", *command], timeout=120, check=True)
    events = [*map(json.loads, stored.read_text().splitlines()), *cluster.read_stream(*options)[1]]
    keys = sorted({event["after"]["id"] for event in events if "op" in event})
    print(f"expected: {len(KEYS)} of {len(KEYS)} rows")
    print(f"actual:   {len(keys)} of {len(KEYS)} rows")
    return keys == KEYS


run_scenario(check_behaviour)
