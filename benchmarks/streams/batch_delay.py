#!/usr/bin/env python3
"""Measures stream lag and CPU for several values of stream_batch_delay, under a steady load.
CPU excludes the JIT compiler, which dominates a run this short."""

import argparse
import pathlib
import subprocess
import tempfile
import time

from harness import Cluster, read_steady_cpu_seconds

QUERIES_PER_SHARD = 1170
START_SECONDS = 5


def measure(cluster, options, label, consumer_count):
    """Prints the CPU of the servers and of the consumers after the warm-up, and the lag."""
    schedule = ["--warm-up", f"{options.seconds}s", "--duration", f"{options.seconds}s"]
    schedule += ["--start-at", int(time.time()) + START_SECONDS]
    rate = QUERIES_PER_SHARD * options.shards
    commands = [cluster.create_command("bench", "run", "--no-audit", "--rate", rate, *schedule)]
    if consumer_count > 0:
        commands.append(
            cluster.create_command("bench", "consume", "--consumers", consumer_count, *schedule)
        )
    server_pids = cluster.get_server_pids()
    processes = [
        subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        for command in commands
    ]
    groups = {"servers": server_pids, "consumers": [process.pid for process in processes[1:]]}
    time.sleep(START_SECONDS + options.seconds)
    before = {name: read_steady_cpu_seconds(pids) for name, pids in groups.items()}
    sample_seconds = options.seconds - 3
    time.sleep(sample_seconds)
    used = {name: read_steady_cpu_seconds(pids) - before[name] for name, pids in groups.items()}
    outputs = [process.communicate()[0] for process in processes]
    if any(process.returncode for process in processes):
        raise RuntimeError("\n".join(outputs))
    print(label, *(f"{name} {used[name] / sample_seconds:.3f} cores;" for name in used))
    print(*(line for line in outputs[-1].splitlines() if "lag" in line), sep="\n", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--delays", default="10ms,50ms,200ms,400ms")
    parser.add_argument("--shards", type=int, default=2)
    parser.add_argument("--consumers", type=int, default=60)
    parser.add_argument("--seconds", type=int, default=25, help="of warm-up, and of measurement")
    parser.add_argument("--base-port", type=int, default=13300)
    options = parser.parse_args()
    for delay in options.delays.split(","):
        with tempfile.TemporaryDirectory(prefix="schemalog-batch-delay") as directory:
            layout = ["--shards", options.shards, "--routers", 1, "--base-port", options.base_port]
            cluster = Cluster(pathlib.Path(directory) / "cluster")
            with cluster.start(*layout, "--set", f"stream_batch_delay={delay}"):
                cluster.run_command("bench", "prepare", "--tables", 500, "--rows", 20000)
                measure(cluster, options, f"{delay}:", options.consumers)
                measure(cluster, options, f"{delay}, no consumer:", 0)


if __name__ == "__main__":
    main()
