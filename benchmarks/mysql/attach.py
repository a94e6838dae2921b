#!/usr/bin/env python3
"""Times attaching several numbers of shards, all of which have their databases on one replica set.

For each number it prints the time until all shards follow MySQL, the CPU time and live heap of
Schemalog's servers, and the primary's connections. It then writes to the shards, and exits with 1
unless a stream has exactly those rows. With 64 shards of 5,000 tables, each of the set's two
servers takes 10 GB of disk.
"""

import argparse
import concurrent.futures
import contextlib
import json
import pathlib
import random
import re
import shutil
import subprocess
import sys
import tempfile
import time

import servers
from many_shards import create_tables

sys.path.append(str(pathlib.Path(__file__).resolve().parents[1] / "streams"))
from harness import Cluster, read_cpu_seconds  # noqa: E402


def create_database(port, shard, table_count):
    with servers.try_connect(port=port, user="root") as connection:
        statements = (sql for sql in create_tables(table_count) if sql.startswith("CREATE"))
        servers.execute_on_all([connection], [f"CREATE DATABASE orders_{shard}", f"USE orders_{shard}", *statements])


def create_servers(directory, options):
    with servers.start_mysql(directory, options.base_port, [*servers.SHARD_OPTIONS, "--skip-log-bin"]) as (server, connection):
        with concurrent.futures.ThreadPoolExecutor(8) as pool:
            list(pool.map(lambda shard: create_database(options.base_port, shard, options.tables), range(max(options.shards))))
        connection.query("SHUTDOWN")
        server.wait()
    servers.create_template(directory, options.base_port)
    shutil.copytree(directory, directory.with_name("replica"), ignore=shutil.ignore_patterns("*.sock*"))


def start_servers(stack, directory, first_port):
    """Returns a connection to the primary, which has one replica."""
    primary, replica = (
        stack.enter_context(servers.start_mysql(directory / name, port, [*servers.SHARD_OPTIONS, f"--server-id={port}"]))[1]
        for port, name in enumerate(["primary", "replica"], first_port)
    )
    servers.execute_on_all([primary, replica], ["STOP REPLICA", "RESET REPLICA ALL", "RESET BINARY LOGS AND GTIDS"])
    servers.start_replication([primary, replica], first_port)
    return primary


def write_mysql_file(directory, shard_count, first_port):
    file = servers.write_mysql_file(directory, [])
    addresses = ", ".join(f"127.0.0.1:{first_port + index}" for index in range(2))
    with file.open("a") as output:
        output.writelines(f"  - {{servers: [{addresses}], database: orders_{shard}}}\n" for shard in range(shard_count))
        output.write("confirmations: 1\n")
    return file


def measure_heap_megabytes(pids):
    """Returns the size of the live objects of all `pids`, after a full collection."""
    histograms = (subprocess.check_output(["jcmd", str(pid), "GC.class_histogram"], text=True) for pid in pids)
    return sum(int(re.search(r"Total\s+\d+\s+(\d+)", histogram)[1]) for histogram in histograms) >> 20


def query_status(connection, name):
    return int(servers.query_rows(connection, f"SHOW GLOBAL STATUS LIKE '{name}'")[0][1])


def write_rows(primary, shard_count, options):
    """Writes at a steady rate, mostly to a few shards, and returns the rows as (shard, id)."""
    generator = random.Random(shard_count)
    start = time.monotonic()
    rows = []
    for number in range(options.write_rate * options.write_seconds):
        time.sleep(max(0, start + number / options.write_rate - time.monotonic()))
        rows.append((int(shard_count * generator.random() ** 2), time.time_ns()))
        primary.query("INSERT INTO orders_%d.t0 (id) VALUES (%d)" % rows[-1])
    return rows


def run_cluster(directory, shard_count, primary, options):
    """Returns whether the stream has exactly the written rows."""
    cluster = Cluster(pathlib.Path(tempfile.mkdtemp(dir=directory)) / "cluster")
    file = write_mysql_file(directory, shard_count, options.base_port)
    primary.query("FLUSH LOCAL STATUS")
    start = time.monotonic()
    with cluster.start("--mysql", file, "--routers", 1, "--base-port", options.base_port + 10):
        def get_status():
            return json.loads(cluster.run_command("status", "--json"))

        servers.wait_until("all shards follow", lambda: all(each["state"] == "following" for each in get_status()["mysql"]))
        seconds = time.monotonic() - start
        pids = {node["pid"] for node in get_status()["servers"]}
        print(f"{shard_count} shards: attached in {seconds:.1f} s with {read_cpu_seconds(pids):.0f} s of CPU;", end=" ")
        print(f"{len(pids)} processes hold {measure_heap_megabytes(pids)} MB", flush=True)
        start, cpu_seconds = time.monotonic(), read_cpu_seconds(pids)
        rows = write_rows(primary, shard_count, options)
        seconds = time.monotonic() - start
        print(f"  {len(rows) / seconds:.0f} writes/s take {(read_cpu_seconds(pids) - cpu_seconds) / seconds:.2f} cores")
        dump_count = servers.query_value(primary, "SELECT COUNT(*) FROM information_schema.processlist WHERE user = 'schemalog' AND command LIKE 'Binlog%'")
        print(f"  the primary has {query_status(primary, 'Threads_connected')} connections, {dump_count} of which read its binary log;"
              f" at most it had {query_status(primary, 'Max_used_connections')}", flush=True)
        primary.query("FLUSH LOCAL STATUS")
        cluster.run_command("cluster", "down")
        start = time.monotonic()
        cluster.run_command("cluster", "up")
        servers.wait_until("all shards follow", lambda: all(each["state"] == "following" for each in get_status()["mysql"]))
        print(f"  a restart takes {time.monotonic() - start:.1f} s, and at most {query_status(primary, 'Max_used_connections')} connections")
        events = map(json.loads, cluster.run_command("stream", "--from", "earliest", "--until", "now").splitlines())
        return sorted(rows) == sorted((event["source"]["shard"], event["after"]["id"]) for event in events if event.get("after"))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--shards", type=int, nargs="+", default=[4, 16, 64])
    parser.add_argument("--tables", type=int, default=5000)
    parser.add_argument("--write-rate", type=int, default=200, help="per second, for all shards")
    parser.add_argument("--write-seconds", type=int, default=15)
    parser.add_argument("--data", type=pathlib.Path, help="keeps the servers' data for later runs")
    parser.add_argument("--base-port", type=int, default=13300)
    options = parser.parse_args()
    with contextlib.ExitStack() as stack:
        directory = pathlib.Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="schemalog-attach")))
        data = options.data or directory
        if not (data / "primary").exists():
            data.mkdir(exist_ok=True)
            create_servers(data / "primary", options)
        primary = start_servers(stack, data, options.base_port)
        results = [run_cluster(directory, shard_count, primary, options) for shard_count in options.shards]
    print("Every stream had exactly the written rows." if all(results) else "A stream differed from the written rows.")
    sys.exit(not all(results))


if __name__ == "__main__":
    main()
