#!/usr/bin/env python3
"""Times `schemalog stream` from its start to the first event of every shard, in a generated
six-hour log with five failovers. Needs `./mvnw -Dquick -DskipTests package` first.
With --cluster, it uses a running cluster whose shards all have writes since --minutes-back."""

import argparse
import datetime
import pathlib
import subprocess
import tempfile
import time

from harness import JAVA, ROOT, Cluster, format_throughput, time_consumer, time_resume

TERM_COUNT = 6


def format_past_time(minutes):
    now = datetime.datetime.now(datetime.timezone.utc)
    return (now - datetime.timedelta(minutes=minutes)).isoformat()


def create_starts(options):
    def format_positions(index):
        term = 1 + (index - 1) * TERM_COUNT // options.entries
        return ",".join(f"{shard}:{term}:{index}" for shard in range(options.shards))

    return {
        "start": format_positions(options.tables + 1),
        "middle": format_positions(options.entries // 2),
        "end": format_positions(options.entries - 10),
        "time": format_past_time(180),
    }


def measure(cluster, options):
    pids = cluster.get_server_pids()
    starts = create_starts(options)
    for _ in range(options.repeats):
        for name, start in starts.items():
            time_resume(cluster, name, start, options.shards)
    row_count = options.shards * (options.entries - options.tables - TERM_COUNT)
    command = cluster.create_command("stream", "--from", starts["start"])
    print("whole log:", format_throughput(time_consumer(command, row_count, pids), row_count))


def measure_running_cluster(cluster, options):
    for _ in range(options.repeats):
        start = format_past_time(options.minutes_back)
        positions = time_resume(cluster, "time", start, options.shards)
        time_resume(cluster, "position", positions, options.shards)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--shards", type=int, default=1)
    parser.add_argument("--entries", type=int, default=2_500_000, help="of each shard")
    parser.add_argument("--tables", type=int, default=5000, help="and as many changes")
    parser.add_argument("--servers-per-process", type=int, default=1)
    parser.add_argument("--hosts", default="127.0.0.1", help="loopback addresses")
    parser.add_argument("--tls", choices=["auto", "always"], default="auto")
    parser.add_argument("--base-port", type=int, default=13300)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--cluster", type=pathlib.Path, help="a running cluster of --shards shards")
    parser.add_argument("--minutes-back", type=float, default=360, help="with --cluster")
    options = parser.parse_args()
    if options.cluster:
        measure_running_cluster(Cluster(options.cluster), options)
        return
    with tempfile.TemporaryDirectory(prefix="schemalog-resume") as directory:
        cluster = Cluster(pathlib.Path(directory) / "cluster")
        cluster.run_command(
            *("cluster", "init", "--hosts", options.hosts, "--shards", options.shards),
            *("--routers", 1, "--base-port", options.base_port, "--set", "server_heap=4GB"),
            *("--servers-per-process", options.servers_per_process, "--set", f"tls={options.tls}"),
        )
        class_path = f"{ROOT}/acceptance/target/test-classes:{ROOT}/cli/target/lib/*"
        generator = [JAVA, "-cp", class_path, "io.schemalog.acceptance.stream.GeneratedLogWriter"]
        sizes = f"{options.entries},{options.tables},{options.tables}"
        subprocess.run([*generator, cluster.directory, sizes, str(int(time.time()))], check=True)
        with cluster.start():
            measure(cluster, options)


if __name__ == "__main__":
    main()
