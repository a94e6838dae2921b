#!/usr/bin/env python3
"""After server_heap is lowered below the stored data, the servers end with OutOfMemoryError as they start.

Right behaviour is a cluster that serves, or a refusal of the setting without an OutOfMemoryError.
The script also checks the manual's recovery: with the former server_heap, every row is back.
--control: server_heap is lowered to 512MB, which holds the data.
"""
from cluster_support import execute, run_scenario

ROW_COUNT = 1200


def check_behaviour(scenario):
    cluster = scenario.create_cluster()
    with cluster.connect() as connection:
        execute(connection, "CREATE TABLE invoice (id BIGINT PRIMARY KEY, body MEDIUMTEXT)")
        for key in range(ROW_COUNT):
            execute(connection, f"INSERT INTO invoice VALUES ({key}, '{'x' * 100_000}')")
    cluster.run_command("cluster", "down")
    result = cluster.run_command("cluster", "up", "--set", "server_heap=" + ("512MB" if scenario.is_control else "64MB"), check=False)
    failed_servers = sorted(log.stem for log in (cluster.path / "logs").iterdir() if "OutOfMemoryError" in log.read_text())
    print("expected: no server ends with OutOfMemoryError")
    print(f"actual:   `cluster up` exits with {result.returncode}; OutOfMemoryError in {failed_servers}")
    cluster.run_command("cluster", "down")
    cluster.run_command("cluster", "up", "--set", "server_heap=1GB")
    row_count = cluster.execute("SELECT COUNT(*) FROM invoice")[0][0]
    print(f"with server_heap=1GB again: {row_count} of {ROW_COUNT} rows")
    return not failed_servers and row_count == ROW_COUNT


run_scenario(check_behaviour)
