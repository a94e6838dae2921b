#!/usr/bin/env python3
"""--from POSITION accepts a position that a plain copy of the data reuses.

Usage: copied_directory_reuses_position.py SCHEMALOG_PATH BASE_PORT [--control]

Each start from the copy chooses one of 1,000 terms, so two of about 40 starts share one. With --control there are only two starts.
"""
import shutil
import time

from schemalog_env import Cluster, execute_sql, run_script

SEARCH_SECONDS = 200


def check_bug(environment):
    cluster = Cluster(environment, "--shards", 1)
    execute_sql(cluster.connect(), "CREATE TABLE invoice (id INT PRIMARY KEY)")
    data, copy = cluster.directory / "data", environment.directory / "copy"
    cluster.run_command("cluster", "down")
    shutil.copytree(data, copy)
    positions_by_term = {}
    deadline = time.monotonic() + SEARCH_SECONDS
    while time.monotonic() < deadline and not (environment.is_control and len(positions_by_term) == 2):
        cluster.run_command("cluster", "down")
        shutil.rmtree(data)
        shutil.copytree(copy, data)
        cluster.run_command("cluster", "up")
        connection = cluster.connect()
        for offset in range(10):
            execute_sql(connection, f"INSERT INTO invoice VALUES ({10 * len(positions_by_term) + offset})")
        position = next(event for event in cluster.read_events("--from", "earliest") if "op" in event)["source"]["position"]
        term = position.split(":")[1]
        if term in positions_by_term:
            result = cluster.run_command("stream", "--until", "now", "--from", positions_by_term[term], check=False)
            print(f"position {positions_by_term[term]} of a replaced log: expected exit status 4, actual {result.returncode}")
            return result.returncode == 0
        positions_by_term[term] = position
    print(f"{len(positions_by_term)} starts chose different terms")
    return False


run_script(check_bug)
