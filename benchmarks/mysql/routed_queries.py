#!/usr/bin/env python3
"""Measures queries on MySQL through routers, beside direct connections, HAProxy and ShardingSphere-Proxy.

Everything runs on this machine: semi-synchronous shards of three mysqld, one cluster that follows them
throughout, and the open-loop, checked load of `bench run`. Subjects alternate within each repeat.

  rollout  the steady workload with consumers, while the ten busiest tables change
  cpu      point selects on the primaries of the 64 busiest tables, as text and prepared
  lock     the other tables, while an ALTER TABLE of the busiest waits 3 s for a metadata lock, every 8 s
  faults   a planned and an unplanned failover, and a killed Schemalog server

HAProxy relays in two hops, as a router and a server do. ShardingSphere-Proxy gets no rollout, since it
keeps one definition for all shards. MySQL comes from PATH or else from conda-forge through micromamba,
HAProxy from Debian and ShardingSphere from Maven Central, into ~/.cache/schemalog-benchmarks.
CPU figures are valid only for a run without failed requests. The exit status is 1 if a run of any subject had a violation.

  routed_queries.py --install
  routed_queries.py --shards 4 --tables 500 --rate 8000 --seconds 15 --repeats 1 --scenarios rollout cpu
  routed_queries.py --rounds 3 --repeats 1 --variant new --variant old,launcher=../old/bin/schemalog
"""

import argparse
import contextlib
import csv
import datetime
import functools
import itertools
import json
import math
import os
import re
import shutil
import signal
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

import peers
from peers import run_command, start_process

LAUNCHER = peers.HOME / "bin/schemalog"
ACCOUNT = "shop"
BUSIEST_TABLE = "orders_0000"
SUBJECTS = ["direct", "haproxy", "shardingsphere", "schemalog"]
SCENARIOS = ["rollout", "cpu", "lock", "faults"]
LATENCY_ROWS = {
    "reads": "reads",
    "writes": "writes",
    "merged": "reads, multi-shard, outside failovers",
    "attempts": "attempts, without the wait for a connection",
}
POINT_SELECT_OPTIONS = {
    protocol: [*options, "--workload=point_selects", "--no-audit", "--table-range", 0, 63]
    for protocol, options in (("text", ["--no-prepare"]), ("prepared", []))
}
LOCK_SECONDS = 3
LOCK_PERIOD_SECONDS = 8
MAX_LOCK_COUNT = 4
FAULT_DELAY_SECONDS = 5


def sleep_until(epoch_seconds):
    time.sleep(max(0, epoch_seconds - time.time()))


def read_cpu_seconds(pids):
    """Returns the user and system time of those of `pids` that exist."""
    ticks = 0
    for pid in pids:
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            ticks += sum(map(int, Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:13]))
    return ticks / os.sysconf("SC_CLK_TCK")


def parse_report(text):
    """Returns the numbers of each row of a report of `bench`, by the row's name."""
    rows = re.findall(r"^(\S.*?) {2,}([\d. ]+)$", text, re.MULTILINE)
    return {name: [float(number) for number in numbers.split()] for name, numbers in rows}


class Variant:
    """A build and the settings of its cluster, from LABEL[,launcher=PATH][,KEY=VALUE]..."""

    def __init__(self, text):
        self.label, *items = text.split(",")
        values = dict(item.split("=", 1) for item in items)
        self.launcher = Path(values.pop("launcher", LAUNCHER))
        self.settings = [f"{key}={value}" for key, value in values.items()]


class Testbed:
    """The MySQL servers, the cluster and the peers."""

    def __init__(self, stack, directory, arguments):
        self.stack, self.directory, self.arguments = stack, directory, arguments
        self.server_ports = range(arguments.base_port, arguments.base_port + 3 * arguments.shards)
        self.proxy_port = self.server_ports.start + 3 * len(self.server_ports)
        self.peer_pids = {}
        self.confirmation_count = None
        self.variant = arguments.variants[0]
        command = [LAUNCHER, "bench", "fleet", directory / "fleet", f"--shards={arguments.shards}"]
        command += [f"--tables={arguments.tables}", f"--base-port={arguments.base_port}"]
        command += [f"--mysqld-option={option}" for option in arguments.mysqld_option]
        self.fleet = start_process(stack, command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        if not (line := self.fleet.stdout.readline().strip()):
            raise RuntimeError("bench fleet failed")
        self.mysql_file = Path(line)
        self.password = self.mysql_file.with_name("mysql.secret").read_text()
        stack.callback(self.stop_cluster)

    def create_command(self, *words):
        return [str(word) for word in (self.variant.launcher, *words, "--cluster", self.directory / "cluster")]

    def run_schemalog(self, *words):
        return run_command(*self.create_command(*words))

    def stop_cluster(self):
        subprocess.run(self.create_command("cluster", "down"), capture_output=True, check=False)
        shutil.rmtree(self.directory / "cluster", ignore_errors=True)

    def start_cluster(self, variant, confirmation_count):
        self.stop_cluster()
        self.variant = variant
        file = self.mysql_file.with_name("cluster-mysql.yaml")
        file.write_text(self.mysql_file.read_text() + f"confirmations: {confirmation_count}\n")
        options = [f"--routers={self.arguments.routers}", f"--base-port={self.proxy_port + 1}"]
        options += [f"--set={setting}" for setting in self.arguments.set + variant.settings]
        self.run_schemalog("cluster", "up", "--mysql", file, *options)
        self.confirmation_count = confirmation_count

    def start_peers(self):
        ports, offset = self.server_ports, len(self.server_ports)
        if "haproxy" in self.arguments.subjects:
            self.peer_pids["haproxy"] = [
                peers.start_haproxy(self.stack, self.directory, hop_ports, offset, self.arguments.haproxy_threads)
                for hop_ports in (ports, range(ports.stop, ports.stop + offset))
            ]
        if "shardingsphere" in self.arguments.subjects:
            tables = run_command(*self.create_sql_command(ports[0], "SHOW TABLES")).split()
            databases = {"orders": ports[0::3], "orders_replica": ports[1::3]}
            directory = self.directory / "shardingsphere"
            self.peer_pids["shardingsphere"] = [
                peers.start_shardingsphere(
                    self.stack, directory, self.proxy_port, databases, tables, ACCOUNT, self.password
                )
            ]

    def create_sql_command(self, port, sql):
        options = ["--no-defaults", "-h127.0.0.1", f"-P{port}", f"-u{ACCOUNT}", f"-p{self.password}", "-BN"]
        return ["mysql", *options, "orders", "-e", sql]

    def send_to_fleet(self, line):
        """Returns the milliseconds that the operation took."""
        print(line, file=self.fleet.stdin, flush=True)
        reply = self.fleet.stdout.readline()
        if not (match := re.search(r"took (\d+) ms", reply)):
            raise RuntimeError(f"'{line}' failed: {reply}")
        return int(match[1])

    def read_status(self):
        command = self.create_command("status", "--json")
        return json.loads(subprocess.run(command, capture_output=True, check=False).stdout)

    def list_process_groups(self, subject):
        def read_pids(directory, pattern):
            return {int(file.read_text().split()[0]) for file in (self.directory / directory).glob(pattern)}

        groups = {"mysqld": read_pids("fleet", "mysql-*/data/*.pid"), "servers": read_pids("cluster/run", "shard*.pid")}
        groups["routers"] = read_pids("cluster/run", "router*.pid")
        return groups | ({"proxy": self.peer_pids[subject]} if subject in self.peer_pids else {})

    def get_route_options(self, subject):
        return {
            "direct": ["--direct"],
            "haproxy": ["--direct", f"--port-offset={2 * len(self.server_ports)}"],
            "shardingsphere": [f"--proxy=127.0.0.1:{self.proxy_port}"],
            "schemalog": [],
        }[subject]


class Load:
    """One process of `bench run`. The constructor returns once it has a schedule."""

    count = 0

    def __init__(self, stack, testbed, subject, options, rate=None, seconds=None):
        arguments = testbed.arguments
        Load.count += 1
        self.testbed, self.subject = testbed, subject
        self.seconds = seconds or arguments.seconds
        self.file = arguments.output_directory / f"{Load.count:03}-{subject}.json"
        rate = rate or arguments.rate
        thread_count = math.ceil(rate / 10_000)
        options = [*testbed.get_route_options(subject), *options, f"--rate={rate}", f"--threads={thread_count}"]
        options += [f"--connections={thread_count * arguments.connections}", f"--output={self.file}"]
        options += [f"--warm-up={arguments.warm_up_seconds}s", f"--duration={self.seconds}s"]
        command = testbed.create_command("bench", "run", *options)
        self.process = start_process(stack, command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        lines = []
        for line in self.process.stdout:
            if match := re.search(r"starting at (\S+)Z", line):
                self.start = int(datetime.datetime.fromisoformat(match[1] + "+00:00").timestamp())
                self.measurement_start = self.start + arguments.warm_up_seconds
                return
            lines.append(line)
        raise RuntimeError(f"{command} failed: {''.join(lines)[:3000]}")

    def finish(self, groups=None):
        """Returns the run's figures, with the CPU of the subject's process groups and of `groups`."""
        groups = self.testbed.list_process_groups(self.subject) | {"generator": [self.process.pid]} | (groups or {})
        samples = []
        for epoch_seconds in (self.measurement_start, self.measurement_start + self.seconds - 0.5):
            sleep_until(epoch_seconds)
            samples.append((time.monotonic(), {name: read_cpu_seconds(pids) for name, pids in groups.items()}))
        text = self.process.communicate()[0]
        self.file.with_suffix(".txt").write_text(text)
        report = parse_report(text)
        if "violations" not in report:
            raise RuntimeError(f"bench run failed: {text[-3000:]}")
        figures = {"rate": round(report["requests per second"][0])}
        for name, row in LATENCY_ROWS.items():
            if row in report:
                figures[f"{name}_ms"] = "/".join(map(str, report[row][1:]))
        (first_time, first), (last_time, last) = samples
        query_count = figures["rate"] * (last_time - first_time)
        figures["cpu_us"] = " ".join(f"{name}:{(last[name] - first[name]) / query_count * 1e6:.0f}" for name in groups)
        errors = [f"{name.split()[-1]}:{row[0]:.0f}" for name, row in report.items() if name.startswith("client errors")]
        errors += [f"pool:{row[0]:.0f}" for name, row in report.items() if name == "pool timeouts" and row[0]]
        figures |= {"errors": " ".join(errors) or 0, "failed": int(report["failed requests"][0])}
        return figures | {"violations": int(report["violations"][0])}

    def read_p99_series(self):
        """Returns the reads' p99 in milliseconds for each epoch second."""
        file = self.file.with_suffix(".csv")
        command = [self.testbed.variant.launcher, "bench", "report", self.file, "--series", file]
        subprocess.run(command, capture_output=True, check=False)
        with open(file) as lines:
            rows = [row for row in csv.DictReader(lines) if row["series"] == "reads"]
        return {int(row["epoch_second"]): float(row["p99_ms"]) for row in rows}


def start_thread(stack, task):
    """Returns a function that waits for `task` and returns its result."""
    results = []
    thread = threading.Thread(target=lambda: results.append(task()))
    thread.start()
    stack.callback(thread.join)

    def await_result():
        thread.join()
        if not results:
            raise RuntimeError(f"{task.__name__} failed")
        return results[0]

    return await_result


def measure_rollout(stack, testbed, subject, rate=None):
    def roll_out(change, seconds):
        sql = run_command(LAUNCHER, "bench", "statements", change, "--round", Load.count)
        testbed.run_schemalog("rollout", "start", "--sql", sql, f"--duration={seconds}s", "--allow-breaking", "--wait")

    def expand_tables():
        sleep_until(load.measurement_start - 1)
        roll_out("expand", load.seconds - 2)

    load = Load(stack, testbed, subject, [], rate)
    options = [f"--consumers={testbed.arguments.consumers}", f"--start-at={load.start}", "--warm-up=0s"]
    options += [f"--duration={load.measurement_start - load.start + load.seconds}s"]
    consumers = start_process(stack, testbed.create_command("bench", "consume", *options), stdout=subprocess.PIPE)
    await_rollout = None if subject == "shardingsphere" else start_thread(stack, expand_tables)
    figures = load.finish({"consumers": [consumers.pid]})
    figures["violations"] += int(parse_report(consumers.communicate()[0])["violations"][0])
    if await_rollout:
        await_rollout()
        roll_out("contract", 0)
    yield "rollout" if await_rollout else "no rollout", figures


def measure_cpu(stack, testbed, subject):
    for protocol, options in POINT_SELECT_OPTIONS.items():
        yield protocol, Load(stack, testbed, subject, options, testbed.arguments.point_select_rate).finish()


def measure_lock(stack, testbed, subject):
    """The busiest table has a generator of its own, since its waiting requests would take all connections."""

    def lock_table():
        for start in lock_starts:
            # The clients start early, and wait in MySQL for the common time.
            sleep_until(start - 2)
            delay = "DO SLEEP(GREATEST(0, {} - UNIX_TIMESTAMP(NOW(6))))".format
            holder = f"{delay(start - 0.1)}; BEGIN; SELECT id FROM {BUSIEST_TABLE} LIMIT 0; {delay(start + LOCK_SECONDS)}"
            change = f"{delay(start)}; ALTER TABLE {BUSIEST_TABLE} COMMENT '{start}'"
            commands = [testbed.create_sql_command(port, sql) for port in primary_ports for sql in (holder, change)]
            processes = [subprocess.Popen(command, stderr=subprocess.DEVNULL) for command in commands]
            if any([process.wait() for process in processes]):
                raise RuntimeError(f"locking {BUSIEST_TABLE} failed")

    arguments = testbed.arguments
    servers = [server for shard in testbed.read_status()["mysql"] for server in shard["servers"]]
    primary_ports = [server["address"].rpartition(":")[2] for server in servers if server["role"] == "primary"]
    seconds = min(arguments.seconds, MAX_LOCK_COUNT * LOCK_PERIOD_SECONDS)
    options = ["--no-audit", "--table-range", 1, arguments.tables]
    load = Load(stack, testbed, subject, options, arguments.rate * 0.9, seconds)
    locked_load = Load(stack, testbed, subject, ["--table-range", 0, 0], arguments.rate * 0.1, seconds)
    end = load.measurement_start + load.seconds
    lock_starts = range(load.measurement_start + LOCK_SECONDS, end - LOCK_SECONDS, LOCK_PERIOD_SECONDS)
    await_locks = start_thread(stack, lock_table)
    figures = load.finish()
    await_locks()
    series = load.read_p99_series()
    for name, offsets in (("before", range(-LOCK_SECONDS, 0)), ("during", range(LOCK_SECONDS))):
        values = [series[start + offset] for start in lock_starts for offset in offsets]
        figures[f"p99_{name}_ms"] = f"median:{statistics.median(values):.2f} max:{max(values)}"
    del figures["cpu_us"]
    yield "other tables", figures
    yield "locked table", {name: value for name, value in locked_load.finish().items() if name != "cpu_us"}


def measure_faults(stack, testbed, subject):
    """The largest latency, less the time of the promotion, bounds the time until the shard served again."""
    for fault in ("switchover", "failover", "killed server"):
        # Only with a pool timeout does the report have the time of the attempts that failed.
        load = Load(stack, testbed, subject, ["--pool-timeout=9s"], seconds=FAULT_DELAY_SECONDS + 15)
        # With executors in servers, routers prefer the first member of shard 0.
        server = testbed.read_status()["servers"][0]
        sleep_until(load.measurement_start + FAULT_DELAY_SECONDS)
        figures = {}
        if fault == "killed server":
            os.kill(server["pid"], signal.SIGKILL)
        else:
            figures["promotion_ms"] = testbed.send_to_fleet(f"{fault} 0")
        figures |= load.finish()
        del figures["cpu_us"]
        yield fault, figures
        if fault == "failover":
            testbed.send_to_fleet("rejoin 0")
        testbed.run_schemalog("cluster", "up")


def list_subjects(testbed, scenario):
    """The other subjects run only beside the first variant and setting of the confirmations."""
    arguments = testbed.arguments
    is_first = (testbed.variant, testbed.confirmation_count) == (arguments.variants[0], arguments.confirmations[0])
    subjects = {"lock": ["direct", "shardingsphere", "schemalog"], "faults": ["schemalog"]}.get(scenario, SUBJECTS)
    return [name for name in subjects if name in arguments.subjects and (is_first or name == "schemalog")]


def warm_up_subjects(testbed):
    """Raises the rate in steps, so that a cold JVM builds no backlog."""
    arguments = testbed.arguments
    steps = [(["--no-audit"], arguments.rate * share) for share in (0.25, 1)]
    if arguments.scenarios == ["cpu"]:
        text, prepared = POINT_SELECT_OPTIONS.values()
        rate = arguments.point_select_rate
        steps = [(text, rate / 4), (prepared, rate), (text, rate)]
    for subject in list_subjects(testbed, "cpu"):
        for options, rate in steps if subject in ("schemalog", "shardingsphere") else ():
            with contextlib.ExitStack() as stack:
                Load(stack, testbed, subject, options, rate, max(1, arguments.jit_seconds // len(steps))).finish()


def run_scenarios(testbed):
    """Yields each run's line and its number of violations."""
    arguments = testbed.arguments
    measures = {"rollout": measure_rollout, "cpu": measure_cpu, "lock": measure_lock, "faults": measure_faults}
    steps = [(list_subjects(testbed, name), measures[name]) for name in SCENARIOS if name in arguments.scenarios]
    further_subjects = [name for name in list_subjects(testbed, "rollout") if name in arguments.further_subjects]
    steps += [(further_subjects, functools.partial(measure_rollout, rate=rate)) for rate in arguments.further_rates]
    for subjects, measure in steps:
        for subject in subjects * arguments.repeats:
            variant_label = f"{testbed.variant.label} confirmations={testbed.confirmation_count}"
            label = variant_label if subject == "schemalog" else subject
            with contextlib.ExitStack() as stack:
                for case, figures in measure(stack, testbed, subject):
                    fields = "; ".join(f"{name} {value}" for name, value in figures.items())
                    yield f"{case}; {label}; {fields}", figures["violations"]


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--install", action="store_true", help="only builds and installs")
    parser.add_argument("--scenarios", nargs="+", choices=SCENARIOS, default=SCENARIOS)
    parser.add_argument("--subjects", nargs="+", choices=SUBJECTS, default=SUBJECTS)
    parser.add_argument("--confirmations", nargs="+", type=int, choices=[0, 1, 2], default=[1, 0])
    parser.add_argument("--further-rates", nargs="+", type=int, default=[], help="of rollouts after all scenarios")
    parser.add_argument("--further-subjects", nargs="+", choices=SUBJECTS, default=SUBJECTS, help="of those rollouts")
    for name, default, description in (
        ("shards", 16, "of three mysqld each"),
        ("tables", 5000, "on each shard"),
        ("rows", 20_000, "on each shard"),
        ("rate", 30_000, "requests a second"),
        ("point-select-rate", 8000, "requests a second in the scenario cpu"),
        ("connections", 256, "to primaries, for each 10,000 requests a second"),
        ("routers", 2, "of the cluster"),
        ("consumers", 2, "of all shards, during a rollout"),
        ("haproxy-threads", 2, "for each hop"),
        ("seconds", 60, "measured in each run"),
        ("warm-up-seconds", 10, "before each run"),
        ("jit-seconds", 60, "of load for each JVM subject after its start"),
        ("repeats", 3, "of each run on one cluster"),
        ("rounds", 1, "over all variants, each with a new cluster"),
        ("base-port", 21_000, "the first of about 20 ports for each shard"),
    ):
        parser.add_argument(f"--{name}", type=int, default=default, help=f"{description} (default: {default})")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="a setting of the cluster")
    parser.add_argument("--mysqld-option", action="append", default=[], metavar="NAME=VALUE")
    parser.add_argument("--variant", type=Variant, action="append", dest="variants", metavar="SPEC", help=Variant.__doc__)
    parser.add_argument("--output-directory", type=Path, help="keeps each run's report")
    arguments = parser.parse_args()
    arguments.variants = arguments.variants or [Variant("schemalog")]
    if arguments.seconds <= 2 * LOCK_SECONDS:
        parser.error(f"--seconds must exceed {2 * LOCK_SECONDS}")
    return arguments


def main():
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))
    for launcher in {LAUNCHER, *(variant.launcher for variant in arguments.variants)}:
        run_command(launcher, "--version")
    peers.install_mysql()
    for subject, install in (("haproxy", peers.install_haproxy), ("shardingsphere", peers.install_shardingsphere)):
        if subject in arguments.subjects:
            install()
    if arguments.install:
        return 0
    start_time = time.monotonic()
    violation_count = 0

    def report_progress(text):
        print(f"{time.monotonic() - start_time:.0f} s: {text}", flush=True)

    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="routed-queries-")))
        arguments.output_directory = arguments.output_directory or directory
        arguments.output_directory.mkdir(parents=True, exist_ok=True)
        testbed = Testbed(stack, directory, arguments)
        report_progress("MySQL runs")
        configurations = itertools.product(range(arguments.rounds), arguments.variants, arguments.confirmations)
        for index, (_, variant, confirmation_count) in enumerate(configurations):
            testbed.start_cluster(variant, confirmation_count)
            if index == 0:
                report_progress("the cluster runs")
                options = ["--direct", f"--tables={arguments.tables}", f"--rows={arguments.rows}"]
                testbed.run_schemalog("bench", "prepare", *options)
                report_progress("the rows are loaded")
                testbed.start_peers()
            warm_up_subjects(testbed)
            report_progress("warm; latencies are p50/p99/p99.9/max, and CPU is for each request")
            for line, run_violation_count in run_scenarios(testbed):
                report_progress(line)
                violation_count += run_violation_count
    return 1 if violation_count else 0


if __name__ == "__main__":
    sys.exit(main())
