#!/usr/bin/env python3
"""Compares Schemalog with Debezium on the same binary log of one MySQL shard: CPU for each row from
the log to JSON lines, and the time to the first event after a consumer resumes. Both start from
saved state behind a backlog, so the CPU includes every process's start. Needs mysqld on PATH and PyMySQL.
"""

import argparse
import concurrent.futures
import contextlib
import json
import pathlib
import shutil
import tempfile

from run import build_debezium, create_backlog, create_history

import servers  # isort: skip
from harness import Cluster, read_cpu_seconds, time_consumer  # isort: skip


def get_node_pids(cluster):
    status = json.loads(cluster.run_command("status", "--json"))
    return {node["pid"] for node in status["servers"] + status["routers"]}


def check_first_row(timing):
    if json.loads(timing.first_line)["after"]["id"] != 0:
        raise RuntimeError(f"a consumer resumed at a wrong row: {timing.first_line}")


def measure_debezium(command, row_count, mysql_pids):
    timing = time_consumer(command, row_count, mysql_pids)
    check_first_row(timing)
    print(
        f"Debezium: {timing.cpu_seconds / row_count * 1e6:.2f} us/row"
        f" ({(timing.cpu_seconds - timing.first_line_cpu_seconds) / row_count * 1e6:.2f} after its first event),"
        f" {timing.source_cpu_seconds / row_count * 1e6:.2f} in MySQL,"
        f" first event after {timing.first_line_seconds:.2f} s",
        flush=True,
    )


def measure_schemalog(cluster, position, options, mysql_pids):
    command = cluster.create_command("stream", "--from", position)
    mysql_start = read_cpu_seconds(mysql_pids)
    with cluster.start():
        pids = get_node_pids(cluster)
        first = time_consumer(command, options.rows, [])
        check_first_row(first)
        node_seconds = read_cpu_seconds(pids)
        mysql_seconds = read_cpu_seconds(mysql_pids) - mysql_start
        resume_seconds = time_consumer(command, 1, []).first_line_seconds
        with concurrent.futures.ProcessPoolExecutor(4) as pool:
            others = [pool.submit(time_consumer, command, options.rows, []) for _ in range(options.consumers - 1)]
            consumer_seconds = first.cpu_seconds + sum(other.result().cpu_seconds for other in others)
        total_seconds = consumer_seconds + read_cpu_seconds(pids)
    scale = 1e6 / options.rows
    print(
        f"Schemalog: {(node_seconds + first.cpu_seconds) * scale:.2f} us/row"
        f" ({node_seconds * scale:.2f} in the nodes, {first.cpu_seconds * scale:.2f} in the consumer),"
        f" {mysql_seconds * scale:.2f} in MySQL, first event after {resume_seconds:.2f} s;"
        f" with {options.consumers} consumers {total_seconds * scale / options.consumers:.2f} us/row each",
        flush=True,
    )


def compare(stack, directory, options):
    debezium = [*build_debezium(directory / "lib"), str(options.base_port)]
    servers.create_template(directory / "template", options.base_port)
    mysql_pids, connections = servers.start_shard(stack, directory / "template", options.base_port)
    file = servers.write_mysql_file(directory, [options.base_port])
    primary = connections[0]
    cluster = Cluster(directory / "cluster")
    state = directory / "state"
    state.mkdir()

    def has_saved_all():
        saved = json.loads(cluster.run_command("status", "--json"))["mysql"][0]["saved_gtids"]
        return servers.query_value(primary, f"SELECT GTID_SUBSET(@@gtid_executed, '{saved}')")

    with cluster.start("--mysql", file, "--routers", 1, "--base-port", options.base_port + 3):
        servers.wait_until("the shard follows MySQL", has_saved_all)
        create_history([primary], debezium, state, options.tables)
        servers.wait_until("the shard has saved the history", has_saved_all)
        last_event = cluster.run_command("stream", "--from", "earliest", "--until", "now").splitlines()[-1]
    shutil.copytree(cluster.directory, directory / "saved-cluster")
    servers.set_durability(connections, 0)
    servers.execute_on_all([primary], create_backlog(options.rows, options.rows_per_transaction))
    servers.wait_for_replicas(*connections)
    servers.set_durability(connections, 1)

    for _ in range(options.repeats):
        shutil.copytree(state, directory / "copy", dirs_exist_ok=True)
        measure_debezium([*debezium, directory / "copy"], options.rows, mysql_pids)
        shutil.rmtree(cluster.directory)
        shutil.copytree(directory / "saved-cluster", cluster.directory)
        measure_schemalog(cluster, json.loads(last_event)["source"]["position"], options, mysql_pids)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=3_000_000)
    parser.add_argument("--rows-per-transaction", type=int, default=100)
    parser.add_argument("--tables", type=int, default=5000, help="and as many changes")
    parser.add_argument("--consumers", type=int, default=60)
    parser.add_argument("--base-port", type=int, default=13300)
    parser.add_argument("--repeats", type=int, default=3)
    with contextlib.ExitStack() as stack:
        directory = stack.enter_context(tempfile.TemporaryDirectory(prefix="schemalog-debezium"))
        compare(stack, pathlib.Path(directory), parser.parse_args())


if __name__ == "__main__":
    main()
