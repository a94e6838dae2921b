#!/usr/bin/env python3
"""Tracks and changes many MySQL shards on this machine, and checks the result against MySQL.

A consumer takes a snapshot and follows a rollout that alters tables on every shard while rows are
written. Exits with 1 unless its mirror has MySQL's columns and rows, and each change exactly once.
Each server takes about 0.3 GB of disk and 0.7 GB of memory with 5,000 tables.
"""

import argparse
import collections
import concurrent.futures
import contextlib
import itertools
import json
import pathlib
import random
import re
import subprocess
import sys
import tempfile
import threading
import time

import servers

sys.path.append(str(pathlib.Path(__file__).resolve().parents[1] / "streams"))
from harness import Cluster, read_cpu_seconds  # noqa: E402

COLUMN_TYPES = ["INT", "BIGINT", "VARCHAR(64)", "DECIMAL(12,2)", "DATETIME", "TEXT", "ENUM('a','b')", "JSON"]
WRITES_PER_SECOND_AND_SHARD = 20


def create_tables(table_count):
    generator = random.Random(1)
    for table in range(table_count):
        columns = "".join(f", c{index} {generator.choice(COLUMN_TYPES)}" for index in range(generator.randrange(2, 20)))
        yield f"CREATE TABLE t{table} (id BIGINT PRIMARY KEY, amount INT{columns})"
        yield f"INSERT INTO t{table} (id, amount) VALUES (0, {table})"


def write_rows(connection, table_count, stop):
    """Writes until `stop` is set, mostly to a few tables, and returns the longest write in seconds."""
    generator = random.Random(connection.port)
    longest = 0
    for number in itertools.count(1):
        if stop.wait(1 / WRITES_PER_SECOND_AND_SHARD):
            break
        table = int(table_count * generator.random() ** 4)
        start = time.monotonic()
        connection.query(f"REPLACE INTO t{table} (id, amount) VALUES ({number % 50}, {number})")
        longest = max(longest, time.monotonic() - start)
    return longest


class Mirror:
    """The columns and amounts of every table, and the count of its changes, from a growing JSON file."""

    def __init__(self, file, consumer, log):
        self.file = file
        self.consumer = consumer
        self.log = log
        self.columns = collections.defaultdict(dict)
        self.amounts = collections.defaultdict(dict)
        self.change_counts = collections.Counter()
        self.snapshot_count = 0
        self.marker_count = 0
        self.partial_line = ""

    def read_events(self):
        if self.consumer.poll() is not None:
            raise RuntimeError(f"the consumer has ended: {self.log.read_text()[-2000:]}")
        *lines, self.partial_line = (self.partial_line + self.file.read()).split("\n")
        for event in map(json.loads, lines):
            shard = event["source"]["shard"]
            self.snapshot_count += event.get("snapshot") == "completed"
            for change in event.get("tableChanges", []):
                columns = change["table"]["columns"]
                self.columns[shard][change["name"]] = [(each["name"], each["typeExpression"]) for each in columns]
                self.change_counts[shard, change["name"]] += change["type"] == "ALTER"
            if row := event.get("after"):
                table = event["source"]["table"]
                if list(row) != [name for name, _ in self.columns[shard][table]]:
                    raise AssertionError(f"a row has other columns than its table: {event}")
                self.amounts[shard][table, row["id"]] = row["amount"]
                self.marker_count += row["id"] == -1
        return self


def check_shard(mirror, shard, connection, options):
    columns = collections.defaultdict(list)
    query = "SELECT table_name, column_name, column_type FROM information_schema.columns WHERE table_schema = 'orders'"
    for table, name, column_type in servers.query_rows(connection, query + " ORDER BY ordinal_position"):
        columns[table].append((name, column_type))
    amounts = {
        (table, key): amount
        for table in columns
        for key, amount in servers.query_rows(connection, f"SELECT id, amount FROM {table}")
    }
    expected_counts = [int(table < options.changed_tables) for table in range(options.tables)]
    problems = {
        "the mirror's columns differ from MySQL's": columns != mirror.columns[shard],
        "the mirror's rows differ from MySQL's": amounts != mirror.amounts[shard],
        "MySQL lacks a change": [int(columns[f"t{n}"][-1][0] == "note") for n in range(options.tables)] != expected_counts,
        "a change is not streamed once": [mirror.change_counts[shard, f"t{n}"] for n in range(options.tables)] != expected_counts,
    }
    return [f"shard {shard}: {problem}" for problem, is_present in problems.items() if is_present]


def read_memory_megabytes(pids):
    statuses = (pathlib.Path(f"/proc/{pid}/status").read_text() for pid in pids)
    return max(int(re.search(r"VmHWM:\s+(\d+)", status)[1]) for status in statuses) // 1024


@contextlib.contextmanager
def measure(name, node_pids=(), mysql_pids=()):
    start = time.monotonic(), read_cpu_seconds(node_pids), read_cpu_seconds(mysql_pids)
    yield
    cpu = f" (CPU: Schemalog {read_cpu_seconds(node_pids) - start[1]:.1f} s, MySQL {read_cpu_seconds(mysql_pids) - start[2]:.1f} s)"
    print(f"{name}: {time.monotonic() - start[0]:.1f} s{cpu if node_pids else ''}", flush=True)


def run(stack, directory, options):
    """Returns the differences from MySQL."""
    first_ports = range(options.base_port, options.base_port + 3 * options.shards, 3)
    with measure("start MySQL"):
        servers.create_template(directory / "template", options.base_port, create_tables(options.tables))
        with concurrent.futures.ThreadPoolExecutor(4) as pool:
            shards = list(pool.map(lambda port: servers.start_shard(stack, directory / "template", port), first_ports))
    mysql_pids = [pid for pids, _ in shards for pid in pids]
    primaries = [connections[0] for _, connections in shards]
    cluster = Cluster(directory / "cluster")

    def get_status():
        return json.loads(cluster.run_command("status", "--json"))

    with measure("start the cluster and read all definitions"):
        file = servers.write_mysql_file(directory, first_ports)
        stack.enter_context(cluster.start("--mysql", file, "--routers", 1, "--base-port", first_ports.stop))
        servers.wait_until("all shards follow", lambda: all(each["state"] == "following" for each in get_status()["mysql"]))
    pids = {role: [node["pid"] for node in get_status()[role]] for role in ["servers", "routers"]}
    all_pids = [*pids["servers"], *pids["routers"]], mysql_pids
    with measure("schema diff", *all_pids):
        cluster.run_command("schema", "diff", "--exit-code")
    with measure("snapshot", *all_pids):
        events, log = directory / "events.json", directory / "consumer.log"
        command = cluster.create_command("stream", "--from", "snapshot")
        with events.open("w") as output, log.open("w") as errors:
            consumer = stack.enter_context(subprocess.Popen(command, stdout=output, stderr=errors))
        stack.callback(consumer.kill)
        mirror = Mirror(stack.enter_context(events.open()), consumer, log)
        servers.wait_until("all snapshots complete", lambda: mirror.read_events().snapshot_count == options.shards)
    with measure("idle", *all_pids):
        time.sleep(5)

    script = directory / "change.sql"
    script.write_text("".join(f"ALTER TABLE t{table} ADD note TEXT;\n" for table in range(options.changed_tables)))
    with measure("rollout check", *all_pids):
        cluster.run_command("rollout", "start", "--file", script, "--dry-run")
    stop = threading.Event()
    with concurrent.futures.ThreadPoolExecutor(options.shards) as pool, contextlib.ExitStack() as writing:
        writing.callback(stop.set)
        writers = [pool.submit(write_rows, primary, options.tables, stop) for primary in primaries]
        with measure(f"rollout of {options.changed_tables} statements", *all_pids):
            cluster.run_command("rollout", "start", "--file", script, "--duration", options.duration, "--wait")
    print(f"longest write meanwhile: {max(writer.result() for writer in writers):.2f} s")
    print(f"peak memory: a server {read_memory_megabytes(pids['servers'])} MB, the router {read_memory_megabytes(pids['routers'])} MB")

    servers.execute_on_all(primaries, ["INSERT INTO t0 (id) VALUES (-1)"])
    servers.wait_until("the consumer has all rows", lambda: mirror.read_events().marker_count == options.shards)
    cluster.run_command("schema", "diff", "--exit-code")
    return [problem for shard, primary in enumerate(primaries) for problem in check_shard(mirror, shard, primary, options)]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--shards", type=int, default=16)
    parser.add_argument("--tables", type=int, default=5000)
    parser.add_argument("--changed-tables", type=int, help="default: all")
    parser.add_argument("--duration", default="0s", help="of the rollout")
    parser.add_argument("--base-port", type=int, default=13300)
    options = parser.parse_args()
    options.changed_tables = min(options.changed_tables or options.tables, options.tables)
    with contextlib.ExitStack() as stack:
        directory = stack.enter_context(tempfile.TemporaryDirectory(prefix="schemalog-shards"))
        problems = run(stack, pathlib.Path(directory), options)
    print("\n".join(problems) or "The mirror equals MySQL, and every shard has each change once.")
    sys.exit(bool(problems))


if __name__ == "__main__":
    main()
