#!/usr/bin/env python3
"""Compares query latency with and without readers that catch up, on a running cluster with a long
log and `bench prepare`'s tables. The readers are paused and resumed during one load, so that
warm-up affects both sides alike. Prints the median of each second's p99."""

import argparse
import collections
import csv
import pathlib
import signal
import statistics
import subprocess
import tempfile
import time

from harness import SCHEMALOG, Cluster, wait_for_output

START_SECONDS = 3
PHASE_SECONDS = 5


def run_phases(cluster, options, start_second):
    """Alternates the readers' state from the warm-up on, and returns the state of each second."""
    command = cluster.create_command("stream", "--from", "earliest", "--until", "now")
    command = ["taskset", "-c", options.reader_cores, *command]

    def start_reader():
        return subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)

    readers = [start_reader() for _ in range(options.readers)]
    states = {}
    try:
        for elapsed in range(options.warm_up_seconds + options.seconds):
            time.sleep(max(0, start_second + elapsed - time.time()))
            phase, phase_second = divmod(elapsed, PHASE_SECONDS)
            if any(reader.poll() for reader in readers):
                raise RuntimeError(f"{command} failed")
            readers = [start_reader() if reader.poll() == 0 else reader for reader in readers]
            for reader in readers:
                reader.send_signal(signal.SIGSTOP if phase % 2 else signal.SIGCONT)
            # In a phase's first second, the servers still use up the readers' credit.
            if phase_second > 0:
                states[start_second + elapsed] = "paused" if phase % 2 else "catching up"
    finally:
        for reader in readers:
            reader.kill()
    return states


def print_medians(series_file, states):
    percentiles = collections.defaultdict(list)
    for row in csv.DictReader(series_file.read_text().splitlines()):
        if state := states.get(int(row["epoch_second"])):
            percentiles[row["series"], state].append(float(row["p99_ms"]))
    for (series, state), values in sorted(percentiles.items()):
        print(f"{series}, readers {state}: p99 {statistics.median(values):.2f} ms")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cluster", type=pathlib.Path, default=".schemalog")
    parser.add_argument("--reader-cores", required=True, help="cores that the cluster does not use")
    parser.add_argument("--readers", type=int, default=4)
    parser.add_argument("--rate", type=int, default=1170)
    parser.add_argument("--warm-up-seconds", type=int, default=30)
    parser.add_argument("--seconds", type=int, default=60)
    options = parser.parse_args()
    cluster = Cluster(options.cluster)
    start_second = int(time.time()) + START_SECONDS
    with tempfile.TemporaryDirectory(prefix="schemalog-catch-up") as directory:
        result_file = pathlib.Path(directory) / "run.json"
        series_file = pathlib.Path(directory) / "latency.csv"
        with cluster.start_command(
            *("bench", "run", "--no-audit", "--rate", options.rate, "--start-at", start_second),
            *("--warm-up", f"{options.warm_up_seconds}s", "--duration", f"{options.seconds}s"),
            *("--output", result_file),
        ) as load:
            states = run_phases(cluster, options, start_second)
            wait_for_output(load)
        subprocess.check_output([SCHEMALOG, "bench", "report", result_file, "--series", series_file])
        print_medians(series_file, states)


if __name__ == "__main__":
    main()
