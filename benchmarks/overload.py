#!/usr/bin/env python3
"""Measures overload, and what it does to other traffic, for this build and another in turn.

  router, shard, scans   Finds the best rate of answers, then offers four times that with a pool
                         timeout of 1 s. The router, or the shard's servers, have one core.
  hot-row, beside-scans, slow-shard
                         Runs a light load alone, and then beside 64 clients that lock one row,
                         scan one table, or read all shards while one is stopped most of the time.

Each case needs ten cores. Both builds have a cluster on them, and this build's load generator.
"""

import argparse
import csv
import os
import re
import signal
import subprocess
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path

SCHEMALOG = Path(__file__).resolve().parent.parent / "bin" / "schemalog"

# Release 0.3.0 refuses nothing during the first minute of traffic.
WARM_UP_SECONDS = 62

# Release 0.3.0 refuses the light load only if the 64 clients send most of the statements.
LIGHT_RATE = int(os.environ.get("LIGHT_RATE", "2000"))


@dataclass(frozen=True)
class Case:
    shard_count: int
    dataset: str
    workload: str
    router_cores: range
    server_cores: range
    generator_cores: range


CASES = {
    "router": Case(4, "--tables 16 --rows 10000", "steady", range(1), range(1, 5), range(5, 10)),
    "shard": Case(1, "--tables 16 --rows 10000", "steady", range(1, 5), range(1), range(5, 10)),
    "scans": Case(3, "--tables 1 --rows 1000000", "scans", range(2), range(2, 8), range(8, 10)),
    "hot-row": Case(1, "--tables 16 --rows 10000", "locked_row", range(1), range(1, 6), range(6, 9)),
    "beside-scans": Case(1, "--tables 4 --rows 1000000", "scans", range(1), range(1, 6), range(6, 9)),
    "slow-shard": Case(4, "--tables 16 --rows 10000", "multi_shard", range(1), range(1, 6), range(6, 9)),
}


@dataclass(frozen=True)
class Result:
    report: str
    answer_rate: float

    def get_figure(self, row: str, column: int = 0) -> float:
        """Returns a counter, or a latency: column 2 is the p99 and column 4 the maximum."""
        match = re.search(rf"^{row} +([\d. ]+)$", self.report, re.MULTILINE)
        return float(match[1].split()[column]) if match else 0

    def format_errors(self) -> str:
        counts = re.findall(r"^client errors: (\w+) +(\d+)$", self.report, re.MULTILINE)
        errors = "".join(f", {count}x {number}" for number, count in counts)
        return f"{self.get_figure('failed requests'):.0f} failed{errors}"


@dataclass(frozen=True)
class Cluster:
    build: Path
    directory: Path
    case: Case
    first_core: int

    def select_cores(self, cores: range) -> str:
        return ",".join(str(self.first_core + core) for core in cores)

    def run_command(self, build: Path, arguments: str, cores: range = range(10)) -> str:
        command = ["taskset", "-c", self.select_cores(cores), str(build), *arguments.split()]
        if not arguments.startswith("bench report"):
            command += ["--cluster", str(self.directory)]
        process = subprocess.run(command, capture_output=True, text=True, check=False)
        if process.returncode != 0:
            raise RuntimeError(f"{arguments} failed:\n{process.stdout}{process.stderr}")
        return process.stdout

    def list_process_ids(self, nodes: str) -> list[int]:
        return [int(file.read_text().split()[0]) for file in self.directory.glob(f"run/{nodes}.pid")]

    def start(self, base_port: int) -> None:
        self.run_command(
            self.build,
            f"cluster up --shards {self.case.shard_count} --routers 1 --base-port {base_port}"
            f" --set router_threads={len(self.case.router_cores)}",
        )
        self.run_command(SCHEMALOG, f"bench prepare {self.case.dataset}")
        self.run_load(f"--workload {self.case.workload} --rate 2000 --connections 2 --pool-timeout 1s", 2)
        self.run_load("--workload mixed --rate 5000 --pool-timeout 1s", WARM_UP_SECONDS)
        for nodes, cores in (("router*", self.case.router_cores), ("shard*", self.case.server_cores)):
            for process_id in self.list_process_ids(nodes):
                command = ["taskset", "-a", "-p", "-c", self.select_cores(cores), str(process_id)]
                subprocess.run(command, capture_output=True, check=True)

    def run_load(self, options: str, seconds: int, warm_up_seconds: int = 3, cores: range | None = None) -> Result:
        """The rate omits the first third, since answers to the warm-up's requests are not recorded."""
        start = int(time.time()) + 4
        with tempfile.TemporaryDirectory() as directory:
            report = self.run_command(
                SCHEMALOG,
                f"bench run {options} --no-prepare --no-audit --start-at {start}"
                f" --warm-up {warm_up_seconds}s --duration {seconds}s --output {directory}/run.json",
                cores or self.case.generator_cores,
            )
            self.run_command(SCHEMALOG, f"bench report {directory}/run.json --series {directory}/run.csv")
            with open(f"{directory}/run.csv", encoding="utf-8") as file:
                served = {int(row[1]): int(row[2]) for row in csv.reader(file) if row[0] == "served"}
        first = start + warm_up_seconds
        window = range(first + seconds // 3, first + seconds)
        return Result(report, sum(served.get(second, 0) for second in window) / len(window))


def measure_overload(cluster: Cluster) -> str:
    scans = cluster.case.workload == "scans"
    options = f"--workload {cluster.case.workload} --pool-timeout 1s --threads {1 if scans else 4}"
    # A scan can be retried for 10 s, so after a warm-up most answers would be to its requests.
    seconds = (15, 0) if scans else (9, 3)
    probe = cluster.run_load(f"{options} --rate {200 if scans else 200_000} --connections {2 if scans else 768}", *seconds)
    connection_count = 64 if scans else 3000
    overload = cluster.run_load(f"{options} --rate {4 * probe.answer_rate} --connections {connection_count}", *seconds)
    attempts = "attempts, without the wait for a connection"
    return (
        f"best {probe.answer_rate:.1f}/s; at 4x {overload.answer_rate:.1f}/s"
        f" ({overload.answer_rate / probe.answer_rate:.0%}), attempts p99"
        f" {overload.get_figure(attempts, 2):.0f} max {overload.get_figure(attempts, 4):.0f} ms,"
        f" {overload.format_errors()}"
    )


def measure_isolation(cluster: Cluster) -> str:
    slows_shard = cluster.case.workload == "multi_shard"
    light = f"--workload {'hot_shard' if slows_shard else 'steady'} --rate {LIGHT_RATE} --connections 64 --no-overload-retry"
    heavy = f"--workload {cluster.case.workload} --rate 2000 --connections 64 --pool-size 64 --pool-timeout 1s"
    alone = cluster.run_load(light, 8, 6)
    with ThreadPoolExecutor() as executor:
        heavy_run = executor.submit(cluster.run_load, heavy, 9, 6, range(9, 10))
        light_run = executor.submit(cluster.run_load, light, 8, 6)
        process_ids = cluster.list_process_ids("shard3-*") if slows_shard else []
        while process_ids and not light_run.done():
            for action, seconds in ((signal.SIGSTOP, 0.15), (signal.SIGCONT, 0.005)):
                for process_id in process_ids:
                    os.kill(process_id, action)
                time.sleep(seconds)
        beside = light_run.result()
    latencies = ", ".join(
        f"{row} {alone.get_figure(row, 2):.2f} to {beside.get_figure(row, 2):.2f}" for row in ("reads", "writes")
    )
    return f"p99 ms: {latencies}; {beside.format_errors()}; the 64: {heavy_run.result().answer_rate:.0f}/s"


@contextmanager
def create_cluster(build: Path, case: Case, first_core: int) -> Iterator[Cluster]:
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(build, Path(directory) / "cluster", case, first_core)
        try:
            yield cluster
        finally:
            cluster.run_command(build, "cluster down")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("case", choices=CASES)
    parser.add_argument("--old", type=Path, help="another build's bin/schemalog")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--first-core", type=int, default=0)
    parser.add_argument("--base-port", type=int, default=14000, help="the first of 100 ports")
    arguments = parser.parse_args()
    builds = {"old": arguments.old, "new": SCHEMALOG} if arguments.old else {"new": SCHEMALOG}
    measure = measure_overload if arguments.case in ("router", "shard", "scans") else measure_isolation
    with ExitStack() as stack:
        clusters = {
            name: stack.enter_context(create_cluster(build, CASES[arguments.case], arguments.first_core))
            for name, build in builds.items()
        }
        with ThreadPoolExecutor() as executor:
            list(executor.map(Cluster.start, clusters.values(), (arguments.base_port, arguments.base_port + 50)))
        for _ in range(arguments.rounds):
            for name, cluster in clusters.items():
                print(f"{arguments.case} {name}: {measure(cluster)}", flush=True)


if __name__ == "__main__":
    main()
