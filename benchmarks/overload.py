#!/usr/bin/env python3
"""Measures overload, and what it does to other traffic, for this build and another in turn.

  router, shard, scans   Finds the best rate of answers, then offers four times that with a pool
                         timeout of 1 s. The router, or the shard's servers, have one core.
  hot-row, beside-scans, slow-shard
                         Runs a light load alone, and beside 64 clients that lock one row, scan
                         one table, or read all shards while one is stopped most of the time.

A machine's speed drifts, so the two conditions alternate in phases of seconds, by SIGSTOP, and each
condition's seconds are pooled. "A/A" compares the even with the odd phases of the first condition.
Latencies are given over all seconds, and over those in which a hypervisor took none of the cores.
Each case needs ten cores. Both builds have a cluster on them, and this build's load generator.
"""

import argparse
import json
import os
import re
import signal
import subprocess
import tempfile
import time
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path
from statistics import fmean

SCHEMALOG = Path(__file__).resolve().parent.parent / "bin" / "schemalog"

# Release 0.3.0 refuses nothing during the first minute of traffic.
WARM_UP_SECONDS = int(os.environ.get("WARM_UP_SECONDS", "62"))

# A cycle has a phase of each condition. A phase's first seconds drain the previous one's statements.
CYCLE_COUNT = int(os.environ.get("CYCLE_COUNT", "12"))
WARM_UP_CYCLE_COUNT = 2
CYCLE_SECONDS = 9
BASELINE_SECONDS = range(2, 5)
DISTURBED_SECONDS = range(6, 9)

# In a second, over eight cores. One tick of 10 ms is the counter's resolution.
MAX_STEAL_TICKS = 1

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


DISTURBING_CORES = range(8, 10)

CASES = {
    "router": Case(4, "--tables 16 --rows 10000", "steady", range(1), range(1, 5), range(5, 10)),
    "shard": Case(1, "--tables 16 --rows 10000", "steady", range(1, 5), range(1), range(5, 10)),
    "scans": Case(3, "--tables 1 --rows 1000000", "scans", range(2), range(2, 8), range(8, 10)),
    "hot-row": Case(1, "--tables 16 --rows 10000", "locked_row", range(1), range(1, 6), range(6, 8)),
    "beside-scans": Case(1, "--tables 4 --rows 1000000", "scans", range(1), range(1, 6), range(6, 8)),
    "slow-shard": Case(4, "--tables 16 --rows 10000", "multi_shard", range(1), range(1, 6), range(6, 8)),
}


@dataclass(frozen=True)
class Report:
    text: str

    def get_figure(self, row: str, column: int = 0) -> float:
        """Returns a counter, or a latency: column 1 is the median, 2 the p99 and 4 the maximum."""
        match = re.search(rf"^{row} +([\d. ]+)$", self.text, re.MULTILINE)
        return float(match[1].split()[column]) if match else 0

    def format_errors(self) -> str:
        counts = re.findall(r"^client errors: (\w+) +(\d+)$", self.text, re.MULTILINE)
        errors = "".join(f", {count}x {number}" for number, count in counts)
        return f"{self.get_figure('failed requests'):.0f} failed{errors}"


def read_output(process: subprocess.Popen[str]) -> str:
    output = process.communicate()[0]
    if process.returncode != 0:
        raise RuntimeError(f"{process.args!r} failed:\n{output}")
    return output


def start_process(*command: object) -> subprocess.Popen[str]:
    return subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)


@dataclass(frozen=True)
class Load:
    """A running generator."""

    process: subprocess.Popen[str]
    result_file: Path

    def wait_for_report(self) -> Report:
        """Fails if any answer was wrong."""
        return Report(read_output(self.process))

    def pool_seconds(self, epoch_seconds: Iterable[int]) -> Report:
        """Returns the rows "reads", "writes" and "served" of those seconds alone."""
        content = json.loads(self.result_file.read_text(encoding="utf-8"))
        files = []
        for second in map(str, epoch_seconds):
            histograms = {name: series[second] for name, series in content["series"].items() if second in series}
            files.append(self.result_file.with_suffix(f".{second}"))
            part = content | {"histograms": histograms, "series": {}, "counters": {}, "sightings": []}
            files[-1].write_text(json.dumps(part), encoding="utf-8")
        return Report(read_output(start_process(SCHEMALOG, "bench", "report", *files)))

    def compute_answer_rate(self, epoch_seconds: list[int] | range) -> float:
        return self.pool_seconds(epoch_seconds).get_figure("served") / len(epoch_seconds)


@dataclass(frozen=True)
class Cluster:
    build: Path
    directory: Path
    case: Case
    first_core: int

    def select_cores(self, cores: range) -> str:
        return ",".join(str(self.first_core + core) for core in cores)

    def start_command(self, build: Path, arguments: str, cores: range = range(10)) -> subprocess.Popen[str]:
        taskset = ("taskset", "-c", self.select_cores(cores))
        return start_process(*taskset, build, *arguments.split(), "--cluster", self.directory)

    def find_seconds_without_steal(self, epoch_seconds: range) -> set[int]:
        """Watches the cores' steal time during those seconds, and returns the ones with hardly any."""
        names = {f"cpu{self.first_core + core}" for core in range(DISTURBING_CORES.start)}
        tick_counts = {}
        for second in range(epoch_seconds.start, epoch_seconds.stop + 1):
            time.sleep(max(0, second - time.time()))
            rows = map(str.split, Path("/proc/stat").read_text(encoding="ascii").splitlines())
            tick_counts[second] = sum(int(row[8]) for row in rows if row[0] in names)
        return {second for second in epoch_seconds if tick_counts[second + 1] - tick_counts[second] <= MAX_STEAL_TICKS}

    def list_process_ids(self, nodes: str) -> list[int]:
        return [int(file.read_text().split()[0]) for file in self.directory.glob(f"run/{nodes}.pid")]

    def start(self, base_port: int) -> None:
        options = f"--shards {self.case.shard_count} --routers 1 --set router_threads={len(self.case.router_cores)}"
        read_output(self.start_command(self.build, f"cluster up {options} --base-port {base_port}"))
        read_output(self.start_command(SCHEMALOG, f"bench prepare {self.case.dataset}"))
        for workload, seconds in ((f"{self.case.workload} --connections 2", 5), ("mixed", WARM_UP_SECONDS)):
            options = f"--workload {workload} --rate 5000 --pool-timeout 1s"
            self.start_load(options, int(time.time()) + 2, seconds).wait_for_report()
        for nodes, cores in (("router*", self.case.router_cores), ("shard*", self.case.server_cores)):
            for process_id in self.list_process_ids(nodes):
                read_output(start_process("taskset", "-a", "-p", "-c", self.select_cores(cores), process_id))

    def start_load(self, options: str, start: int, seconds: int, cores: range | None = None, warm_up: int = 0) -> Load:
        file = Path(tempfile.mkdtemp(dir=self.directory.parent)) / "run.json"
        arguments = (
            f"bench run {options} --no-prepare --no-audit --start-at {start}"
            f" --warm-up {warm_up}s --duration {seconds}s --output {file}"
        )
        return Load(self.start_command(SCHEMALOG, arguments, cores or self.case.generator_cores), file)

    def run_load(self, options: str, seconds: int, warm_up: int) -> tuple[float, Report]:
        """The rate omits the first third, since answers to the warm-up's requests are not recorded."""
        start = int(time.time()) + 4
        load = self.start_load(options, start, seconds, warm_up=warm_up)
        report = load.wait_for_report()
        return load.compute_answer_rate(range(start + warm_up + seconds // 3, start + warm_up + seconds)), report


def send_signal(process_ids: Iterable[int], action: signal.Signals) -> None:
    for process_id in process_ids:
        os.kill(process_id, action)


@dataclass(frozen=True)
class Schedule:
    """Cycles of a baseline and a disturbed phase, from the epoch second `start`."""

    start: int
    seconds: int = (WARM_UP_CYCLE_COUNT + CYCLE_COUNT) * CYCLE_SECONDS + 1

    def list_seconds(self, offsets: range, cycles: slice = slice(None)) -> list[int]:
        numbers = range(WARM_UP_CYCLE_COUNT, WARM_UP_CYCLE_COUNT + CYCLE_COUNT)[cycles]
        return [self.start + number * CYCLE_SECONDS + offset for number in numbers for offset in offsets]

    def list_control_seconds(self) -> list[list[int]]:
        return [self.list_seconds(BASELINE_SECONDS, slice(parity, None, 2)) for parity in (0, 1)]

    def alternate_phases(self, baseline_ids: list[int], disturbing_ids: list[int], slowed_ids: list[int]) -> None:
        """Runs each list of processes only in its phase; `slowed_ids` run for 5 ms in 155 of a disturbed one."""
        try:
            for cycle_start in range(self.start, self.start + self.seconds - 1, CYCLE_SECONDS):
                time.sleep(max(0, cycle_start + 0.2 - time.time()))
                send_signal(disturbing_ids, signal.SIGSTOP)
                send_signal(baseline_ids, signal.SIGCONT)
                time.sleep(max(0, cycle_start + BASELINE_SECONDS.stop + 0.05 - time.time()))
                send_signal(baseline_ids, signal.SIGSTOP)
                send_signal(disturbing_ids, signal.SIGCONT)
                while time.time() < cycle_start + CYCLE_SECONDS:
                    for action, seconds in ((signal.SIGSTOP, 0.15), (signal.SIGCONT, 0.005)):
                        send_signal(slowed_ids, action)
                        time.sleep(seconds)
        finally:
            send_signal(baseline_ids + disturbing_ids + slowed_ids, signal.SIGCONT)


def format_overload(best_rate: float, rate: float) -> str:
    return f"best {best_rate:.1f}/s, at 4x {rate:.1f}/s ({rate / best_rate:.0%})"


def format_attempts(reports: Iterable[Report]) -> str:
    row = "attempts, without the wait for a connection"
    return ", ".join(f"slowest attempt {each.get_figure(row, 4):.0f} ms, {each.format_errors()}" for each in reports)


def measure_scan_overload(cluster: Cluster) -> str:
    """A scan is retried for 10 s, so each phase is a longer run of its own, without a warm-up."""
    options = "--workload scans --pool-timeout 1s --threads 1"
    best_rates, rates, reports = [], [], []
    for _ in range(max(1, CYCLE_COUNT // 4)):
        best_rates.append(cluster.run_load(f"{options} --rate 200 --connections 2", 15, 0)[0])
        rate, report = cluster.run_load(f"{options} --rate {4 * best_rates[-1]} --connections 64", 15, 0)
        rates.append(rate)
        reports.append(report)
    pairs = ", ".join(f"{rate:.1f} of {best:.1f}" for best, rate in zip(best_rates, rates, strict=True))
    return f"{format_overload(fmean(best_rates), fmean(rates))}; pairs {pairs}; {format_attempts(reports)}"


def measure_overload(cluster: Cluster) -> str:
    """SIGSTOP would lengthen attempts, so they are timed first, in a run on new connections."""
    options = f"--workload {cluster.case.workload} --pool-timeout 1s --threads 4"
    best_options = f"{options} --rate 200000 --connections 768"
    first_best_rate = cluster.run_load(best_options, 9, 3)[0]
    overload_options = f"{options} --rate {4 * first_best_rate} --connections 3000"
    first_rate, report = cluster.run_load(overload_options, 9, 3)
    schedule = Schedule(int(time.time()) + 6)
    best, overload = (cluster.start_load(each, schedule.start, schedule.seconds) for each in (best_options, overload_options))
    schedule.alternate_phases([best.process.pid], [overload.process.pid], [])
    best.wait_for_report()
    errors = overload.wait_for_report().format_errors()
    rates = format_overload(
        best.compute_answer_rate(schedule.list_seconds(BASELINE_SECONDS)),
        overload.compute_answer_rate(schedule.list_seconds(DISTURBED_SECONDS)),
    )
    even, odd = map(best.compute_answer_rate, schedule.list_control_seconds())
    first = f"{format_overload(first_best_rate, first_rate)}, {format_attempts([report])}"
    return f"{rates}, A/A {odd / even:.0%}, {errors}; on new connections: {first}"


def compare_latencies(light: Load, schedule: Schedule, included_seconds: set[int]) -> str:
    phases = (*map(schedule.list_seconds, (BASELINE_SECONDS, DISTURBED_SECONDS)), *schedule.list_control_seconds())
    pools = [included_seconds.intersection(seconds) for seconds in phases]
    parts = [f"{len(pools[0])} and {len(pools[1])} s"]
    if not all(pools):
        return parts[0]
    reports = [light.pool_seconds(seconds) for seconds in pools]
    for row in ("reads", "writes"):
        alone, beside, even, odd = (report.get_figure(row, 2) for report in reports)
        medians = " to ".join(f"{report.get_figure(row, 1):.2f}" for report in reports[:2])
        parts.append(f"{row} p50 {medians}, p99 {alone:.2f} to {beside:.2f} ms = {beside / alone:.2f}x (A/A {odd / even:.2f})")
    return "; ".join(parts)


def measure_isolation(cluster: Cluster) -> str:
    slows_shard = cluster.case.workload == "multi_shard"
    schedule = Schedule(int(time.time()) + 5)
    options = f"--workload {'hot_shard' if slows_shard else 'steady'} --rate {LIGHT_RATE} --connections 64"
    light = cluster.start_load(f"{options} --no-overload-retry", schedule.start, schedule.seconds)
    options = f"--workload {cluster.case.workload} --rate 2000 --connections 64 --pool-size 64 --pool-timeout 1s"
    heavy = cluster.start_load(options, schedule.start, schedule.seconds, DISTURBING_CORES)
    with ThreadPoolExecutor() as executor:
        all_seconds = range(schedule.start, schedule.start + schedule.seconds)
        without_steal = executor.submit(cluster.find_seconds_without_steal, all_seconds)
        schedule.alternate_phases([], [heavy.process.pid], cluster.list_process_ids("shard3-*") if slows_shard else [])
    errors = light.wait_for_report().format_errors()
    heavy.wait_for_report()
    return (
        f"{errors}; the 64: {heavy.compute_answer_rate(schedule.list_seconds(DISTURBED_SECONDS)):.1f}/s"
        f"\n  all: {compare_latencies(light, schedule, set(all_seconds))}"
        f"\n  without steal: {compare_latencies(light, schedule, without_steal.result())}"
    )


@contextmanager
def create_cluster(build: Path, case: Case, first_core: int) -> Iterator[Cluster]:
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(build, Path(directory) / "cluster", case, first_core)
        try:
            yield cluster
        finally:
            read_output(cluster.start_command(build, "cluster down"))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("case", choices=CASES)
    parser.add_argument("--old", type=Path, help="another build's bin/schemalog")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--first-core", type=int, default=0)
    parser.add_argument("--base-port", type=int, default=14000, help="the first of 100 ports")
    arguments = parser.parse_args()
    builds = {"old": arguments.old, "new": SCHEMALOG} if arguments.old else {"new": SCHEMALOG}
    overload_measures = {"router": measure_overload, "shard": measure_overload, "scans": measure_scan_overload}
    measure = overload_measures.get(arguments.case, measure_isolation)
    os.sched_setaffinity(0, {arguments.first_core + core for core in DISTURBING_CORES})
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
