#!/usr/bin/env python3
"""--from POSITION accepts a position that a plain copy of the data reuses.

Usage: copied_directory_reuses_position.py SCHEMALOG_PATH BASE_PORT [--control]

With --control the reader uses a checkpoint file, which has a checksum.
"""
import json
import shutil
import subprocess

from schemalog_env import Cluster, execute_sql, run_script


def list_keys(lines):
    return [event["after"]["id"] for event in map(json.loads, lines) if "op" in event]


def check_copy(environment, cluster):
    def insert_rows(keys):
        cluster.run_command("cluster", "up")
        for key in keys:
            execute_sql(cluster.connect(), f"INSERT INTO invoice VALUES ({key})")

    execute_sql(cluster.connect(), "CREATE TABLE invoice (id INT PRIMARY KEY)")
    data, copy, checkpoint = cluster.directory / "data", environment.directory / "copy", environment.directory / "copy.json"
    cluster.run_command("cluster", "down")
    shutil.copytree(data, copy)
    insert_rows(range(5))
    with open(environment.directory / "events.jsonl", "w") as output:
        subprocess.run(cluster.create_command("stream", "--from", "earliest", "--until", "now", "--checkpoint", checkpoint),
                       stdout=output, stderr=subprocess.DEVNULL, timeout=60, check=True)
    position = json.loads(checkpoint.read_text())["shards"]["0"]
    # Only a log that elects its primary in the same term reuses the position.
    for _ in range(4):
        cluster.run_command("cluster", "down")
        shutil.rmtree(data)
        shutil.copytree(copy, data)
        insert_rows(range(100, 110))
        if cluster.get_status()["servers"][0]["applied_position"].split(":")[1] == position.split(":")[1]:
            break
    start = ["--checkpoint", checkpoint, "--ack-on-write"] if environment.is_control else ["--from", position]
    result = cluster.run_command("stream", "--until", "now", *start, check=False)
    print(f"position {position} of the replaced log: expected exit status 4,"
          f" actual {result.returncode} with keys {list_keys(result.stdout.splitlines())} of 100 to 109")
    return result.returncode == 0


def check_bug(environment):
    cluster = Cluster(environment, "--shards", 1)
    return check_copy(environment, cluster)


run_script(check_bug)
