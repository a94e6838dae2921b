#!/usr/bin/env python3
"""Measures the CPU time per point select of a Schemalog router and of ShardingSphere-Proxy.

Both front four shards, run on the same JDK and the same CPUs, are warmed alike and are then timed
alternately with `sysbench oltp_point_select`. Only the proxy's or router's own process is counted,
user and system time. Needs mysqld and mysql 8.4, sysbench and taskset on PATH.
"""

import argparse
import configparser
import contextlib
import dataclasses
import itertools
import json
import os
import re
import secrets
import statistics
import subprocess
import sys
import tempfile
import time
import typing
from pathlib import Path

HOME = Path(__file__).resolve().parents[2]
SHARD_COUNT = 4
ROW_COUNT = 100_000
PROTOCOLS = {"prepared": "auto", "text": "disable"}
START_TIMEOUT_SECONDS = 300


@dataclasses.dataclass
class Subject:
    """A running proxy or router, with the tables that sysbench reads through it."""

    name: str
    pid: int
    port: int
    user: str
    password: str
    table_count: int
    directory: Path


class Sample(typing.NamedTuple):
    cpu_micros_per_query: float
    user_micros_per_query: float
    queries_per_second: float


def run_command(*command, **options):
    result = subprocess.run(
        [str(word) for word in command], capture_output=True, text=True, check=False, **options
    )
    if result.returncode != 0:
        raise RuntimeError(f"{command[0]} failed: {result.stdout[-2000:]}{result.stderr[-2000:]}")
    return result.stdout


def start_process(stack, log_file, *command):
    with open(log_file, "w") as log:
        process = subprocess.Popen([str(word) for word in command], stdout=log, stderr=log)
    stack.callback(process.wait)
    stack.callback(process.kill)
    return process


def run_sql(port, user, password, sql):
    command = ["mysql", "--no-defaults", "-h127.0.0.1", f"-P{port}", f"-u{user}", "-BN", "-e", sql]
    return run_command(*command, env=os.environ | {"MYSQL_PWD": password}).strip()


def wait_until_serving(process, log_file, port, user, password):
    deadline = time.monotonic() + START_TIMEOUT_SECONDS
    while process.poll() is None and time.monotonic() < deadline:
        with contextlib.suppress(RuntimeError):
            return run_sql(port, user, password, "SELECT 1")
        time.sleep(0.5)
    raise RuntimeError(f"nothing serves port {port}: {log_file.read_text()[-3000:]}")


def start_mysql(stack, directory, port, password):
    init_file = directory / "init.sql"
    init_file.write_text(
        f"ALTER USER root@localhost IDENTIFIED BY '{password}';\n"
        + "".join(f"CREATE DATABASE shard{shard};\n" for shard in range(SHARD_COUNT))
    )
    mysqld = ["mysqld", "--no-defaults", f"--datadir={directory}/data"]
    mysqld += ["--user=root"] if os.geteuid() == 0 else []
    run_command(*mysqld, "--initialize-insecure")
    mysqld += [f"--port={port}", "--bind-address=127.0.0.1", f"--socket={directory}/socket"]
    mysqld += ["--mysqlx=0", "--skip-log-bin", "--max-connections=1000", f"--init-file={init_file}"]
    log_file = directory / "mysqld.log"
    wait_until_serving(start_process(stack, log_file, *mysqld), log_file, port, "root", password)


def write_proxy_configuration(directory, mysql_port, password):
    """Writes JSON, which is valid YAML."""
    user = {"user": "root@%", "password": password}
    authority = {"users": [user], "privilege": {"type": "ALL_PERMITTED"}}
    (directory / "global.yaml").write_text(json.dumps({"authority": authority}))
    options = "useSSL=false&allowPublicKeyRetrieval=true"
    sources = {
        f"ds_{shard}": {
            "url": f"jdbc:mysql://127.0.0.1:{mysql_port}/shard{shard}?{options}",
            "username": "root",
            "password": password,
            "maxPoolSize": 50,
        }
        for shard in range(SHARD_COUNT)
    }
    expression = f"ds_${{id % {SHARD_COUNT}}}"
    sharding = {
        "tables": {
            table: {"actualDataNodes": f"ds_${{0..{SHARD_COUNT - 1}}}.{table}"}
            for table in ("sbtest1", "sbtest2")
        },
        "defaultDatabaseStrategy": {
            "standard": {"shardingColumn": "id", "shardingAlgorithmName": "by_id"}
        },
        "shardingAlgorithms": {
            "by_id": {"type": "INLINE", "props": {"algorithm-expression": expression}}
        },
    }
    (directory / "database-orders.yaml").write_text(
        f"databaseName: orders\ndataSources: {json.dumps(sources)}\n"
        f"rules:\n- !SHARDING {json.dumps(sharding)}\n"
    )


def start_proxy(stack, directory, arguments):
    mysql_port, port = arguments.base_port, arguments.base_port + 1
    password = secrets.token_hex(12)
    pom = Path(__file__).with_name("pom.xml")
    output = f"-DoutputDirectory={directory}/lib"
    run_command(HOME / "mvnw", "-q", "-f", pom, "dependency:copy-dependencies", output)
    start_mysql(stack, directory, mysql_port, password)
    write_proxy_configuration(directory, mysql_port, password)
    java = Path(run_command(HOME / "bin/find-jdk").strip()) / "bin/java"
    command = ["taskset", "-c", arguments.subject_cpus, java, "-Xms2g", "-Xmx2g"]
    command += [f"-Dlogback.configurationFile={pom.with_name('logback.xml')}"]
    command += ["-cp", f"{directory}:{directory}/lib/*"]
    command += ["org.apache.shardingsphere.proxy.Bootstrap", port, directory, "127.0.0.1"]
    log_file = directory / "proxy.log"
    process = start_process(stack, log_file, *command)
    wait_until_serving(process, log_file, port, "root", password)
    return Subject("ShardingSphere-Proxy", process.pid, port, "root", password, 2, directory)


def start_router(stack, directory, arguments, base_port, table_count):
    def run_schemalog(*words):
        return run_command(HOME / "bin/schemalog", *words, "--cluster", directory)

    stack.callback(run_schemalog, "cluster", "down")
    layout = ["--shards", SHARD_COUNT, "--routers", 1, "--base-port", base_port]
    run_schemalog("cluster", "up", *layout, "--transaction-mode", "multi")
    pid = json.loads(run_schemalog("status", "--json"))["routers"][0]["pid"]
    run_command("taskset", "--all-tasks", "-cp", arguments.subject_cpus, pid)
    option_file = configparser.ConfigParser()
    option_file.read(directory / "client.cnf")
    client = option_file["client"]
    port, user, password = int(client["port"]), client["user"], client["password"]
    return Subject("Schemalog", pid, port, user, password, table_count, directory)


def create_sysbench_command(subject, *words):
    password_file = subject.directory / "sysbench.conf"
    password_file.write_text(f"mysql-password={subject.password}\n")
    command = ["sysbench", "oltp_point_select", f"--config-file={password_file}"]
    command += ["--mysql-host=127.0.0.1", f"--mysql-port={subject.port}", "--mysql-db=orders"]
    command += [f"--mysql-user={subject.user}", "--auto_inc=off", "--create_secondary=off"]
    command += [f"--tables={subject.table_count}"]
    command += [f"--table-size={ROW_COUNT // subject.table_count}", "--mysql-ignore-errors=0"]
    return [*command, *words]


def load_tables(subject):
    threads = f"--threads={min(subject.table_count, 8)}"
    run_command(*create_sysbench_command(subject, threads, "prepare"))
    last_id = ROW_COUNT // subject.table_count
    table = f"sbtest{subject.table_count}"
    sql = f"USE orders; SELECT COUNT(*) FROM {table}; SELECT id FROM {table} WHERE id = {last_id}"
    rows = run_sql(subject.port, subject.user, subject.password, sql).split()
    if rows != [str(last_id)] * 2:
        raise RuntimeError(f"{subject.name} returned {rows}; expected {last_id} twice")


def read_cpu_seconds(pid):
    """Returns the user time and the system time of a process."""
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return [int(ticks) / os.sysconf("SC_CLK_TCK") for ticks in fields[11:13]]


def measure_queries(subject, protocol, connection_count, seconds):
    """Measures between sysbench's reports, which leaves out connecting and preparing."""
    options = [f"--threads={connection_count}", f"--time={seconds + 2}", "--report-interval=1"]
    options += [f"--db-ps-mode={PROTOCOLS[protocol]}", "run"]
    command = create_sysbench_command(subject, *options)
    lines, reports = [], []
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as sysbench:
        for line in sysbench.stdout:
            lines.append(line)
            if (rate := re.search(r"qps: ([\d.]+)", line)) and len(reports) <= seconds:
                reports.append((time.monotonic(), float(rate[1]), read_cpu_seconds(subject.pid)))
    if sysbench.returncode != 0:
        raise RuntimeError(f"sysbench failed on {subject.name}: {''.join(lines[-10:])}")
    query_count = sum(
        (end - start) * rate for (start, _, _), (end, rate, _) in itertools.pairwise(reports)
    )
    user, system = (
        (after - before) / query_count * 1e6
        for before, after in zip(reports[0][2], reports[-1][2])
    )
    return Sample(user + system, user, query_count / (reports[-1][0] - reports[0][0]))


def compare_subjects(subjects, arguments):
    cases = [(subject, protocol) for protocol in PROTOCOLS for subject in subjects]
    for subject, protocol in cases:
        print(f"Warming {subject.name}, {subject.table_count} tables, {protocol}", file=sys.stderr)
        measure_queries(subject, protocol, arguments.connections, arguments.warmup_seconds // 2)
    samples = [[] for _ in cases]
    for repeat in range(arguments.repeats):
        print(f"Timing round {repeat + 1} of {arguments.repeats}", file=sys.stderr)
        for (subject, protocol), results in zip(cases, samples):
            results.append(
                measure_queries(subject, protocol, arguments.connections, arguments.seconds)
            )
    print("| Subject | Tables | Protocol | CPU µs/query | Each run | User µs/query | Queries/s |")
    print("|---|---|---|---|---|---|---|")
    for (subject, protocol), results in zip(cases, samples):
        cpu, user, rate = (statistics.median(values) for values in zip(*results))
        runs = ", ".join(f"{sample.cpu_micros_per_query:.1f}" for sample in results)
        print(
            f"| {subject.name} | {subject.table_count} | {protocol}"
            f" | {cpu:.1f} | {runs} | {user:.1f} | {rate:,.0f} |"
        )


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--subject-cpus", default="0-3", help="CPUs of the proxy and the routers")
    parser.add_argument("--other-cpus", help="CPUs of sysbench and the servers (default: all)")
    parser.add_argument("--connections", type=int, default=32)
    parser.add_argument("--warmup-seconds", type=int, default=90, help="for each subject")
    parser.add_argument("--seconds", type=int, default=30, help="length of each timed run")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--base-port", type=int, default=14300, help="first of 200 ports")
    return parser.parse_args()


def main():
    arguments = parse_arguments()
    if arguments.other_cpus:
        run_command("taskset", "-cp", arguments.other_cpus, os.getpid())
    with contextlib.ExitStack() as stack:
        root = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="point-select")))
        (root / "proxy").mkdir()
        print("Starting the proxy and two clusters", file=sys.stderr)
        subjects = [
            start_proxy(stack, root / "proxy", arguments),
            start_router(stack, root / "few", arguments, arguments.base_port + 10, 2),
            start_router(stack, root / "many", arguments, arguments.base_port + 100, 5000),
        ]
        for subject in subjects:
            print(f"Loading {subject.table_count} tables through {subject.name}", file=sys.stderr)
            load_tables(subject)
        compare_subjects(subjects, arguments)


if __name__ == "__main__":
    main()
