#!/usr/bin/env python3
"""Measures writes through a router while a rollout widens a busy table's key from INT to BIGINT.

One shard of three mysqld runs on this machine. Writes are sent open loop, mostly to a few keys, and
timed from their intended start. The first rollout is cancelled while it copies rows, the second
runs to its end, and each later one reverts the one before. Exits with 1 if a write fails or is
lost, or if a copy leaves a trigger or table behind.
"""

import argparse
import contextlib
import itertools
import multiprocessing
import os
import pathlib
import random
import subprocess
import sys
import tempfile
import time

import servers

sys.path.append(str(pathlib.Path(__file__).resolve().parents[1] / "streams"))
from harness import Cluster  # noqa: E402

WRITER_COUNT = 32
BASELINE_SECONDS = 15
BATCH_ROW_COUNT = 500_000
STATEMENT = "ALTER TABLE purchase MODIFY id BIGINT NOT NULL AUTO_INCREMENT"
LEFTOVER_QUERY = """
    SELECT schema_name FROM information_schema.schemata WHERE schema_name LIKE 'orders\\_schemalog%'
    UNION ALL SELECT trigger_name FROM information_schema.triggers WHERE trigger_schema = 'orders'"""


def create_table(row_count):
    yield "SET GLOBAL innodb_file_per_table = ON, GLOBAL innodb_buffer_pool_size = 1073741824"
    yield """CREATE TABLE purchase (id INT AUTO_INCREMENT PRIMARY KEY, seller_id INT NOT NULL,
        quantity INT NOT NULL, note VARCHAR(40), KEY (seller_id))"""
    yield f"SET cte_max_recursion_depth = {BATCH_ROW_COUNT}"
    for first in range(1, row_count + 1, BATCH_ROW_COUNT):
        last = min(row_count, first + BATCH_ROW_COUNT - 1)
        numbers = f"WITH RECURSIVE s (n) AS (SELECT {first} UNION ALL SELECT n + 1 FROM s WHERE n < {last})"
        yield f"INSERT purchase {numbers} SELECT n, n % 5000, 0, LEFT(SHA2(n, 256), 20) FROM s"


def write_until_stopped(options, router_port, stop, results):
    """Each write adds 1 to the sum of the quantities."""
    latencies = []
    try:
        connection = servers.try_connect(port=router_port, user="shop", password="benchmark", database="orders")
        generator = random.Random()
        intended_time = time.monotonic()
        while not stop.is_set():
            intended_time += generator.expovariate(options.writes_per_second / WRITER_COUNT)
            time.sleep(max(0, intended_time - time.monotonic()))
            if generator.random() < 0.2:
                connection.query(f"INSERT INTO purchase (seller_id, quantity) VALUES ({generator.randrange(5000)}, 1)")
            else:
                key = 1 + int(options.rows * generator.random() ** 4)
                connection.query(f"UPDATE purchase SET quantity = quantity + 1 WHERE id = {key}")
            latencies.append((time.monotonic() - intended_time, intended_time))
    finally:
        results.put(latencies)


def measure_writes(label, options, router_port, task):
    """Prints the latencies during `task`, and returns the number of writes."""
    stop, results = multiprocessing.Event(), multiprocessing.Queue()
    arguments = (options, router_port, stop, results)
    writers = [multiprocessing.Process(target=write_until_stopped, args=arguments) for _ in range(WRITER_COUNT)]
    for writer in writers:
        writer.start()
    start_time = time.monotonic()
    try:
        task()
    finally:
        stop.set()
        latencies = sorted(itertools.chain.from_iterable(results.get() for _ in writers))
    seconds = time.monotonic() - start_time
    p50, p99, longest = (latencies[int((len(latencies) - 1) * rank)][0] * 1000 for rank in (0.5, 0.99, 1))
    figures = f"{len(latencies)} writes, p50 {p50:.1f} p99 {p99:.1f} max {longest:.0f} ms"
    print(f"{label}: {seconds:.0f} s, {figures}; load average {os.getloadavg()[0]:.0f}", flush=True)
    slow_seconds = {int(intended_time - start_time) for latency, intended_time in latencies if latency >= 1}
    if slow_seconds:
        print(f"  writes waited 1 s or more in the seconds {sorted(slow_seconds)}")
    for writer in writers:
        writer.join()
        if writer.exitcode:
            sys.exit("A write has failed.")
    return len(latencies)


def count_copied_rows(primary):
    """Returns InnoDB's estimate, or 0 before the shadow table exists."""
    primary.query("SET information_schema_stats_expiry = 0")
    sql = "SELECT SUM(table_rows) FROM information_schema.tables WHERE table_schema = 'orders_schemalog_new'"
    return servers.query_value(primary, sql) or 0


def start_cluster(stack, directory, options):
    """Returns the cluster, its router's port and a connection to the primary."""
    account = ["CREATE USER shop IDENTIFIED BY 'benchmark'", "GRANT ALL ON orders.* TO shop"]
    servers.create_template(directory / "template", options.base_port, [*account, *create_table(options.rows)])
    _, connections = servers.start_shard(stack, directory / "template", options.base_port)
    settings = "innodb_file_per_table = ON, GLOBAL innodb_buffer_pool_size = 2147483648"
    servers.execute_on_all(connections, [f"SET GLOBAL {settings}, GLOBAL innodb_redo_log_capacity = 1073741824"])
    mysql_file = servers.write_mysql_file(directory, [options.base_port])
    with mysql_file.open("a") as file:
        file.write("accounts:\n  - {name: shop, password_file: mysql.secret}\n")
    layout = ["--routers", 1, "--base-port", options.base_port + 10]
    cluster = stack.enter_context(Cluster(directory / "cluster").start("--mysql", mysql_file, *layout))
    return cluster, options.base_port + 10, connections[0]


def run(stack, directory, options):
    cluster, router_port, primary = start_cluster(stack, directory, options)
    rollout_ids = []

    def run_command(*arguments):
        command = cluster.create_command("rollout", *arguments)
        return subprocess.run(command, stdout=subprocess.PIPE, stderr=options.log, text=True, check=True).stdout.strip()

    def time_command(*arguments):
        start_time = time.monotonic()
        run_command(*arguments)
        return time.monotonic() - start_time

    def cancel_copy():
        rollout_id = run_command("start", "--sql", STATEMENT)
        servers.wait_until("rows are copied", lambda: count_copied_rows(primary) > options.rows / 20)
        seconds = time_command("cancel", rollout_id)
        leftover_count = len(servers.query_rows(primary, LEFTOVER_QUERY))
        print(f"cancel: {seconds:.2f} s, {leftover_count} objects left; show: {time_command('show', rollout_id):.2f} s")

    def change_table():
        arguments = ["revert", rollout_ids[-1]] if rollout_ids else ["start", "--sql", STATEMENT]
        rollout_ids.append(run_command(*arguments, "--wait"))

    tasks = [(label, lambda: time.sleep(BASELINE_SECONDS)) for label in ("warm-up", "no rollout")]
    tasks += [("cancelled copy", cancel_copy)]
    tasks += [("revert" if index else "copy", change_table) for index in range(options.copies)]
    write_count = 0
    for label, task in tasks:
        write_count += measure_writes(label, options, router_port, task)
        servers.wait_until("the copy has left nothing", lambda: not servers.query_rows(primary, LEFTOVER_QUERY))
    return servers.query_value(primary, "SELECT SUM(quantity) FROM purchase") == write_count


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=10_000_000)
    parser.add_argument("--writes-per-second", type=int, default=400)
    parser.add_argument("--copies", type=int, default=1)
    parser.add_argument("--base-port", type=int, default=13300)
    parser.add_argument("--log", type=argparse.FileType("w"), default=subprocess.DEVNULL, help="gets the progress")
    options = parser.parse_args()
    with contextlib.ExitStack() as stack:
        directory = stack.enter_context(tempfile.TemporaryDirectory(prefix="schemalog-copy"))
        is_right = run(stack, pathlib.Path(directory), options)
    print("The table has every write." if is_right else "A write is lost or repeated.")
    sys.exit(not is_right)


if __name__ == "__main__":
    main()
