#!/usr/bin/env python3
"""Counts what live consumers cost a running one-machine cluster with `bench prepare`'s tables,
under a steady load: CPU, wake-ups and TCP segments. Prints the queries' latency and the lag too."""

import argparse
import collections
import pathlib
import re
import subprocess
import time

from harness import Cluster, read_scheduler_counters, wait_for_output

QUERIES_PER_SHARD = 1170
START_SECONDS = 3


def read_tcp_counters(pid):
    """Returns the segments, in both directions, and the received bytes of process `pid`'s sockets."""
    sockets = subprocess.check_output(["ss", "-tinpOH"], text=True).splitlines()
    owned = "\n".join(line for line in sockets if f"pid={pid}," in line)
    return collections.Counter(
        segments=sum(map(int, re.findall(r" segs_(?:in|out):(\d+)", owned))),
        bytes=sum(map(int, re.findall(r" bytes_received:(\d+)", owned))),
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cluster", type=pathlib.Path, default=".schemalog")
    parser.add_argument("--consumers", type=int, default=60)
    parser.add_argument("--seconds", type=int, default=15, help="of warm-up, and of measurement")
    options = parser.parse_args()
    cluster = Cluster(options.cluster)
    groups = cluster.get_pids_by_role()
    shard_count = len(groups["primary"])
    schedule = ["--warm-up", f"{options.seconds}s", "--duration", f"{options.seconds}s"]
    schedule += ["--start-at", int(time.time()) + START_SECONDS]
    rate = QUERIES_PER_SHARD * shard_count
    with (
        cluster.start_command("bench", "run", "--no-audit", "--rate", rate, *schedule) as load,
        cluster.start_command(
            "bench", "consume", "--consumers", options.consumers, *schedule
        ) as consumers,
    ):
        groups["consumers"] = [consumers.pid]
        time.sleep(START_SECONDS + options.seconds)
        tcp_before = read_tcp_counters(consumers.pid)
        before = {name: read_scheduler_counters(pids) for name, pids in groups.items()}
        sample_seconds = options.seconds - 2
        time.sleep(sample_seconds)
        shard_seconds = sample_seconds * shard_count
        print("For each shard:")
        for name, pids in groups.items():
            used = read_scheduler_counters(pids) - before[name]
            print(
                f"  {name}: {used['cpu_seconds'] / shard_seconds:.4f} cores,"
                f" {used['wake_ups'] / shard_seconds:.0f} wake-ups/s"
            )
        for name, count in (read_tcp_counters(consumers.pid) - tcp_before).items():
            print(f"  {count / shard_seconds:.0f} stream {name}/s")
        for process in (load, consumers):
            output = wait_for_output(process)
            print(*re.findall(r"^(?:Latency|reads  |writes  |stream lag).*", output, re.M), sep="\n")


if __name__ == "__main__":
    main()
