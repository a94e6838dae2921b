#!/usr/bin/env python3
"""--from POSITION accepts a position that a rollback of all disks to a snapshot reuses.

Usage: copied_directory_reuses_position.py SCHEMALOG_PATH BASE_PORT [--control]

A snapshot keeps the birth time by which a server recognizes a copy of its `member` file. A hard link imitates that.
At each start from the snapshot, each shard chooses one of 1,000 terms. With 32 shards, about 8 starts repeat one. With --control there is one start.
"""
import os
import shutil
import time

from schemalog_env import Cluster, execute_sql, run_script

SHARD_COUNT = 32
SEARCH_SECONDS = 200


def snapshot_file(source, destination):
    (os.link if os.path.basename(source) == "member" else shutil.copy2)(source, destination)


def check_bug(environment):
    cluster = Cluster(environment, "--shards", SHARD_COUNT, "--servers-per-process", SHARD_COUNT)
    execute_sql(cluster.connect(), "CREATE TABLE invoice (id INT PRIMARY KEY)")
    data, copy = cluster.directory / "data", environment.directory / "copy"
    cluster.run_command("cluster", "down")
    shutil.copytree(data, copy, copy_function=snapshot_file)
    former_positions = set()
    first_key = 0
    deadline = time.monotonic() + SEARCH_SECONDS
    while time.monotonic() < deadline and not (environment.is_control and first_key > 0):
        cluster.run_command("cluster", "down")
        shutil.rmtree(data)
        shutil.copytree(copy, data, copy_function=snapshot_file)
        cluster.run_command("cluster", "up")
        connection = cluster.connect()
        for key in range(first_key, first_key + 10 * SHARD_COUNT):
            execute_sql(connection, f"INSERT INTO invoice VALUES ({key})")
        first_key += 10 * SHARD_COUNT
        positions = {event["source"]["position"] for event in cluster.read_events("--from", "earliest") if "op" in event}
        for position in positions & former_positions:
            result = cluster.run_command("stream", "--until", "now", "--from", position, check=False)
            print(f"position {position} of a replaced log: expected exit status 4, actual {result.returncode}")
            return result.returncode == 0
        former_positions |= positions
    print("no start has repeated a position")
    return False


run_script(check_bug)
