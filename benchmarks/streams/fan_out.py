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


def print_rates(groups, seconds):
    """Prints each group's counters for one shard and second, over the next `seconds`."""

    def read_counters():
        counters = {name: read_scheduler_counters(pids) for name, pids in groups.items()}
        return time.monotonic(), counters | {"stream": read_tcp_counters(*groups["consumers"])}

    start, before = read_counters()
    time.sleep(max(0, start + seconds - time.monotonic()))
    end, after = read_counters()
    if not after["stream"] - before["stream"]:
        raise RuntimeError("the consumers ended before the second sample; increase --seconds")
    shard_seconds = (end - start) * len(groups["primary"])
    print("For each shard and second:")
    for name, counters in after.items():
        used = counters - before[name]
        print(f"  {name}:", *(f"{key} {value / shard_seconds:.3g}" for key, value in used.items()))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cluster", type=pathlib.Path, default=".schemalog")
    parser.add_argument("--consumers", type=int, default=60)
    parser.add_argument("--seconds", type=int, default=20, help="of warm-up, and of measurement")
    options = parser.parse_args()
    cluster = Cluster(options.cluster)
    groups = cluster.get_pids_by_role()
    schedule = ["--warm-up", f"{options.seconds}s", "--duration", f"{options.seconds}s"]
    schedule += ["--start-at", int(time.time()) + START_SECONDS]
    rate = QUERIES_PER_SHARD * len(groups["primary"])
    with (
        cluster.start_command("bench", "run", "--no-audit", "--rate", rate, *schedule) as load,
        cluster.start_command(
            "bench", "consume", "--consumers", options.consumers, *schedule
        ) as consumers,
    ):
        groups["consumers"] = [consumers.pid]
        time.sleep(START_SECONDS + options.seconds)
        print_rates(groups, options.seconds * 2 / 3)
        for process in (load, consumers):
            output = wait_for_output(process)
            print(*re.findall(r"^(?:Latency|reads  |writes  |stream lag).*", output, re.M), sep="\n")


if __name__ == "__main__":
    main()
