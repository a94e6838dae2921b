#!/usr/bin/env python3
"""Measures what a snapshot costs MySQL's primary: its CPU, and the latency of concurrent writes.

Runs with and without a snapshot alternate. Writes are sent open loop, mostly to a few keys, and
timed from their intended start. Each moves an amount between two rows, so a snapshot is consistent
only if its amounts sum to 0. Exits with 1 unless every snapshot is, and has each row once.
"""

import argparse
import contextlib
import itertools
import json
import multiprocessing
import pathlib
import random
import subprocess
import sys
import tempfile
import time

import servers

sys.path.append(str(pathlib.Path(__file__).resolve().parents[1] / "streams"))
from harness import Cluster, read_cpu_seconds  # noqa: E402

WRITER_COUNT = 8


def create_table(row_count):
    yield "CREATE TABLE account (id BIGINT PRIMARY KEY, amount BIGINT, opened DATETIME, note VARCHAR(80))"
    yield f"SET cte_max_recursion_depth = {row_count}"
    numbers = f"WITH RECURSIVE s (n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM s WHERE n < {row_count - 1})"
    yield f"INSERT account {numbers} SELECT n, 0, NOW() - INTERVAL n SECOND, SHA2(n, 256) FROM s"


def write_until_stopped(options, seed, stop, results):
    connection = servers.try_connect(port=options.base_port, user="root", database="orders")
    generator = random.Random(seed)
    latencies = []
    intended_time = time.monotonic()
    while not stop.is_set():
        intended_time += generator.expovariate(options.writes_per_second / WRITER_COUNT)
        time.sleep(max(0, intended_time - time.monotonic()))
        source, target = (int(options.rows * generator.random() ** 4) for _ in range(2))
        change = f"amount + (id = {target}) - (id = {source})"
        connection.query(f"UPDATE account SET amount = {change} WHERE id IN ({source}, {target})")
        latencies.append(time.monotonic() - intended_time)
    results.put(latencies)


def measure_writes(label, options, primary_pid, task):
    """Prints the cost during `task`, and returns its seconds."""
    stop, results = multiprocessing.Event(), multiprocessing.Queue()
    for _ in range(WRITER_COUNT):
        multiprocessing.Process(target=write_until_stopped, args=(options, random.random(), stop, results)).start()
    start_time, start_cpu = time.monotonic(), read_cpu_seconds([primary_pid])
    try:
        task()
    finally:
        stop.set()
    seconds = time.monotonic() - start_time
    cores = (read_cpu_seconds([primary_pid]) - start_cpu) / seconds
    latencies = sorted(itertools.chain.from_iterable(results.get() for _ in range(WRITER_COUNT)))
    p50, p99, longest = (latencies[int((len(latencies) - 1) * rank)] * 1000 for rank in (0.5, 0.99, 1))
    print(f"{label}: {seconds:.1f} s, primary {cores:.2f} cores, writes p50 {p50:.1f} p99 {p99:.1f} max {longest:.1f} ms")
    return seconds


def is_consistent(events_file, row_count):
    with events_file.open() as lines:
        rows = ((event["after"]["id"], event["after"]["amount"]) for event in map(json.loads, lines) if event.get("op") == "r")
        ids, amounts = zip(*rows)
    return sorted(ids) == list(range(row_count)) and sum(amounts) == 0


def run(stack, directory, options):
    template = directory / "template"
    servers.create_template(template, options.base_port, create_table(options.rows))
    pids, connections = servers.start_shard(stack, template, options.base_port)
    servers.execute_on_all(connections, ["SET GLOBAL innodb_buffer_pool_size = 1073741824", "CHECKSUM TABLE account"])
    mysql_file = servers.write_mysql_file(directory, [options.base_port])
    settings = ["--routers", 1, "--base-port", options.base_port + 10, "--set", f"server_heap={options.server_heap}"]
    cluster = stack.enter_context(Cluster(directory / "cluster").start("--mysql", mysql_file, *settings))
    events_file = directory / "events.jsonl"

    def take_snapshot():
        with events_file.open("w") as output:
            command = cluster.create_command("stream", "--from", "snapshot", "--until", "now")
            subprocess.run(command, stdout=output, stderr=subprocess.DEVNULL, check=True)

    for _ in range(options.repeats):
        seconds = measure_writes("with a snapshot", options, pids[0], take_snapshot)
        measure_writes("without one    ", options, pids[0], lambda: time.sleep(seconds))
        if not is_consistent(events_file, options.rows):
            return False
    return True


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=3_000_000)
    parser.add_argument("--writes-per-second", type=int, default=400)
    parser.add_argument("--repeats", type=int, default=4)
    parser.add_argument("--server-heap", default="64MB")
    parser.add_argument("--base-port", type=int, default=13300)
    options = parser.parse_args()
    with contextlib.ExitStack() as stack:
        directory = stack.enter_context(tempfile.TemporaryDirectory(prefix="schemalog-snapshot"))
        is_right = run(stack, pathlib.Path(directory), options)
    print("Every snapshot is consistent." if is_right else "A snapshot is inconsistent.")
    sys.exit(not is_right)


if __name__ == "__main__":
    main()
