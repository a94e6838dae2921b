#!/usr/bin/env python3
"""Compares JVM options of servers side by side, with one shard for each option set.

Restarts a prepared cluster, whose shard count must equal the number of option sets, and gives each
shard 1,172 requests/s and 60 stream consumers. For each interval it prints each shard's CPU time by
thread and its largest server's memory; at the end, the collection pauses after the first interval.

Usage: benchmarks/server-options.py --cluster DIR -- '' '-XX:TieredStopAtLevel=1'
"""

import argparse
import collections
import contextlib
import os
import re
import statistics
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

RATE_PER_SHARD = 1172
SERVERS_PER_MACHINE = 8
THREAD_GROUPS = ("event-loop", "log-sync", "C1", "C2", "other")

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--cluster", type=Path, required=True)
parser.add_argument("--schemalog", default=Path(__file__).parent / "../bin/schemalog")
parser.add_argument("--interval-seconds", type=int, default=30)
parser.add_argument("--interval-count", type=int, default=4)
parser.add_argument("option_sets", nargs="+")
arguments = parser.parse_args()


def create_command(text):
    return [arguments.schemalog, *text.split(), "--cluster", arguments.cluster]


def run_command(text, **environment):
    subprocess.run(create_command(text), env=os.environ | environment, check=True, capture_output=True)


def get_servers(shard):
    return [f"shard{shard}-{member}" for member in "abc"]


def get_gc_log(server):
    return arguments.cluster.resolve() / "logs" / f"{server}.gc"


def start_shard(shard):
    for server in get_servers(shard):
        options = f"{arguments.option_sets[shard]} -Xlog:gc:file={get_gc_log(server)}:tm:filecount=0"
        run_command(f"cluster start {server}", SCHEMALOG_SERVER_OPTIONS=options)


def get_process_directory(server):
    return Path("/proc") / (arguments.cluster / "run" / f"{server}.pid").read_text().strip()


def read_cpu_nanos(shard):
    """Returns the CPU time of a shard's servers by thread group."""
    nanos = collections.Counter()
    for server in get_servers(shard):
        for task in (get_process_directory(server) / "task").iterdir():
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                name = (task / "comm").read_text()
                group = next((group for group in THREAD_GROUPS if name.startswith(group)), "other")
                nanos[group] += int((task / "schedstat").read_text().split()[0])
    return nanos


def estimate_pss_megabytes(server):
    """Returns the PSS that the server would have among SERVERS_PER_MACHINE equal servers."""
    text = (get_process_directory(server) / "smaps_rollup").read_text()
    sizes = {key: int(value) * 1024 / 1e6 for key, value in re.findall(r"(\w+): +(\d+) kB", text)}
    private_size = sizes["Anonymous"] + sizes["Pss_Shmem"]
    return private_size + (sizes["Rss"] - private_size) / SERVERS_PER_MACHINE


def print_pauses(shard, start_millis):
    pauses = collections.defaultdict(list)
    for server in get_servers(shard):
        log = get_gc_log(server).read_text()
        for millis, kind, duration in re.findall(r"\[(\d+)ms\].* Pause (\w+).* ([\d.]+)ms", log):
            if int(millis) >= start_millis:
                pauses[kind].append(float(duration))
    for kind, durations in pauses.items():
        print(f"shard{shard} {kind} pauses: {len(durations)}, median {statistics.median(durations):.2f} ms,"
              f" maximum {max(durations):.2f} ms")


def main():
    shards = range(len(arguments.option_sets))
    run_command("cluster down")
    with ThreadPoolExecutor(len(shards)) as executor:
        list(executor.map(start_shard, shards))
    run_command("cluster up")
    start_time = int(time.time()) + 8
    duration = arguments.interval_seconds * arguments.interval_count
    schedule = f"--start-at {start_time} --warm-up 0s --duration {duration}s"
    rate = RATE_PER_SHARD * len(shards)
    loads = [
        subprocess.Popen(create_command(f"bench {text} {schedule}"), stdout=subprocess.DEVNULL)
        for text in (f"run --no-audit --rate {rate} --threads {1 + rate // 10_000}", "consume --consumers 60")
    ]
    time.sleep(start_time - time.time())
    previous = [read_cpu_nanos(shard) for shard in shards]
    print("start-up CPU seconds a server:", *(f"{nanos.total() / 3e9:.2f}" for nanos in previous))
    for interval in range(1, arguments.interval_count + 1):
        time.sleep(max(0, start_time + interval * arguments.interval_seconds - time.time()))
        print(f"until {interval * arguments.interval_seconds} s, CPU microseconds a request")
        for shard in shards:
            current = read_cpu_nanos(shard)
            used, previous[shard] = current - previous[shard], current
            divisor = 1000 * RATE_PER_SHARD * arguments.interval_seconds
            print(f"  shard{shard} total {used.total() / divisor:5.1f}",
                  *(f"{group} {used[group] / divisor:5.1f}" for group in THREAD_GROUPS),
                  f"PSS {max(map(estimate_pss_megabytes, get_servers(shard))):.0f} MB", sep="  ", flush=True)
    for shard in shards:
        print_pauses(shard, 1000 * (start_time + arguments.interval_seconds))
    raise SystemExit(max(load.wait() for load in loads))


main()
