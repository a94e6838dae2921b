#!/usr/bin/env python3
"""After server_heap is lowered below the stored data, packed servers end with OutOfMemoryError as they start.

AppliedRows compares each shard's rows with the heap of the whole process, which all its servers share.
--control: server_heap is lowered to 512MB, which holds the data.
"""
from cluster_support import execute, run_scenario

ROW_COUNT = 3200


def check_behaviour(scenario):
    cluster = scenario.create_cluster("--set", "servers_per_process=2", shard_count=2)
    with cluster.connect() as connection:
        execute(connection, "CREATE TABLE invoice (id BIGINT PRIMARY KEY, body MEDIUMTEXT)")
        for key in range(ROW_COUNT):
            execute(connection, f"INSERT INTO invoice VALUES ({key}, '{'x' * 100_000}')")
    cluster.run_command("cluster", "down")
    result = cluster.run_command("cluster", "up", "--set", "server_heap=" + ("512MB" if scenario.is_control else "64MB"), check=False)
    failed_servers = sorted(log.stem for log in (cluster.path / "logs").iterdir() if "OutOfMemoryError" in log.read_text())
    print("expected: no server ends with OutOfMemoryError")
    print(f"actual:   `cluster up` exits with {result.returncode}; OutOfMemoryError in {failed_servers}")
    return not failed_servers


run_scenario(check_behaviour)
