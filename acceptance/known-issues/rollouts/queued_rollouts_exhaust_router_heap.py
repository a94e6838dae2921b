#!/usr/bin/env python3
"""Queued rollouts, each within the limit on a file, end a router with OutOfMemoryError, and then the router that takes them over.

Each driver holds its parsed file while it waits. With --control only two such rollouts are queued.
"""
import time
from concurrent.futures import ThreadPoolExecutor

from support import Cluster, require, run_main

TABLE_COUNT = 2500


def check_routers(arguments):
    with Cluster(arguments.schemalog_path, arguments.base_port, 2, 2, cluster_options=["--set", "router_heap=64MB"]) as cluster:
        cluster.run_rollout("CREATE TABLE invoice (id INT PRIMARY KEY)")
        cluster.run_rollout("ALTER TABLE invoice ADD note INT", "--pause-after", 1)

        def queue_rollout(number):
            migration = cluster.scratch / f"{number}.sql"
            migration.write_text(f"ALTER TABLE invoice ADD column{number} INT;\n" + "".join(
                f"CREATE TABLE t{number}_{index} (id BIGINT PRIMARY KEY, a INT, b VARCHAR(40), c DATETIME, d DECIMAL(10,2), KEY (a));\n"
                for index in range(TABLE_COUNT)))
            return cluster.run("rollout", "start", "--file", migration)

        def list_stopped_routers():
            return [router["name"] for router in cluster.get_status()["routers"] if not router["up"] and not router["pid"]]

        first = queue_rollout(0)
        require(first.returncode == 0, first.text)
        deadline = time.monotonic() + 120
        with ThreadPoolExecutor(4) as executor:
            for numbers in [[1]] if arguments.control else [range(start, start + 4) for start in range(1, 21, 4)]:
                if time.monotonic() < deadline and not list_stopped_routers():
                    print("exit statuses of rollout start:", [result.returncode for result in executor.map(queue_rollout, numbers)])
        time.sleep(20)
        exhausted = sorted(log.stem for log in cluster.directory.glob("log*/router*") if "OutOfMemoryError" in log.read_text(errors="replace"))
        print(f"routers that ended with OutOfMemoryError: expected [], actual {exhausted}")
        return not exhausted


run_main(check_routers)
