#!/usr/bin/env python3
"""Compares `schemalog stream` with Debezium on MySQL 8.4: history size, time to the first event
after a restart, and CPU for each row. Both databases receive the same SQL, and both consumers print
JSON lines to the same kind of pipe, on the same JDK and collector. Needs mysqld on PATH and PyMySQL.
"""

import argparse
import configparser
import json
import pathlib
import random
import shutil
import subprocess
import sys
import tempfile

HERE = pathlib.Path(__file__).resolve().parent
sys.path += [str(HERE.parent / "streams"), str(HERE.parent / "mysql")]
from harness import JAVA, JAVA_HOME, ROOT, Cluster, format_throughput, time_consumer  # noqa: E402
from servers import execute_on_all, start_mysql, try_connect, wait_until  # noqa: E402

COLUMNS = (
    "id BIGINT PRIMARY KEY, buyer_id BIGINT, seller_id BIGINT, quantity INT, status INT, region INT,"
    " total DECIMAL(12,2), tax DECIMAL(12,2), title VARCHAR(64), sku VARCHAR(64), note VARCHAR(64),"
    " created_at DATETIME"
)
ROWS_PER_TRUNCATE = 100_000


def connect_to_cluster(cluster):
    parser = configparser.ConfigParser()
    parser.read(cluster.directory / "client.cnf")
    client = parser["client"]
    return try_connect(
        port=int(client["port"]),
        user=client["user"],
        password=client["password"].strip('"'),
        database="orders:0",
    )


def build_debezium(directory):
    """Downloads the published packages and returns the consumer's command, without arguments."""
    goal = "org.apache.maven.plugins:maven-dependency-plugin:3.8.1:copy-dependencies"
    maven = [ROOT / "mvnw", "-B", "-q", "-f", HERE / "pom.xml", goal]
    subprocess.run([*maven, f"-DoutputDirectory={directory}"], check=True)
    class_path = ["-cp", f"{directory}:{directory}/*"]
    compiler = [JAVA_HOME / "bin" / "javac", *class_path, "-d", directory]
    subprocess.run([*compiler, HERE / "DebeziumConsumer.java"], check=True)
    options = ["-XX:+UseSerialGC"]
    return [JAVA, *options, *class_path, "DebeziumConsumer"]


def create_backlog(row_count, rows_per_insert=100):
    generator = random.Random(1)
    for first in range(0, row_count, rows_per_insert):
        if first % ROWS_PER_TRUNCATE == 0 and first > 0:
            yield "TRUNCATE TABLE sale"
        rows = []
        for key in range(first, first + rows_per_insert):
            number = generator.randrange(10**9)
            rows.append(
                f"({key},{number},{number // 7},{number % 10},{number % 5},{number % 50},"
                f"{number % 10**5}.90,{number % 10**3}.15,'Horned melon, crate of {number % 99}',"
                f"'SKU-{number}','Leave at door {number % 997}','2027-01-07 12:{number % 60}:00')"
            )
        yield "INSERT INTO sale VALUES " + ",".join(rows)


def create_history(connections, debezium, state, table_count):
    """Leaves Debezium's state just after `table_count` tables and as many changes."""

    def pass_marker(name, consumer):
        execute_on_all(connections, [f"INSERT INTO sale (id) VALUES ({name})"])
        if json.loads(consumer.stdout.readline())["after"]["id"] != name:
            raise RuntimeError(f"Debezium did not print marker row {name}")

    execute_on_all(connections, [f"CREATE TABLE sale ({COLUMNS})"])
    reader_count = count_binlog_readers(connections[0])
    with subprocess.Popen([*debezium, state], stdout=subprocess.PIPE) as consumer:
        try:
            wait_until("Debezium reads the binlog", lambda: count_binlog_readers(connections[0]) > reader_count)
            tables = range(table_count)
            execute_on_all(connections, (f"CREATE TABLE t{n} ({COLUMNS})" for n in tables))
            pass_marker(-1, consumer)
            history_bytes = (state / "history").stat().st_size
            execute_on_all(connections, (f"ALTER TABLE t{n} ADD extra_{n} INT" for n in tables))
            pass_marker(-2, consumer)
        finally:
            consumer.terminate()
            consumer.wait()
    history_bytes = (state / "history").stat().st_size - history_bytes
    print(f"Debezium: {history_bytes // table_count} bytes of history for each change")


def count_binlog_readers(connection):
    with connection.cursor() as cursor:
        cursor.execute("SHOW PROCESSLIST")
        return sum(row[4].startswith("Binlog Dump") for row in cursor)


def compare(directory, options):
    debezium = [*build_debezium(directory / "lib"), str(options.base_port)]
    cluster = Cluster(directory / "cluster")
    state = directory / "state"
    state.mkdir()
    with (
        start_mysql(directory, options.base_port) as (mysql_server, mysql),
        cluster.start("--shards", 1, "--routers", 1, "--base-port", options.base_port + 1),
    ):
        connections = [mysql, connect_to_cluster(cluster)]
        create_history(connections, debezium, state, options.tables)
        cluster.run_command("stream", "--until", "now", "--exec", "wc -l", "--checkpoint", state / "checkpoint")
        position = json.loads((state / "checkpoint").read_text())["shards"]["0"]
        execute_on_all(connections, create_backlog(options.rows))
        copy = directory / "copy"
        stream = cluster.create_command("stream", "--from", position)
        consumers = {
            "Debezium": ([*debezium, copy], [mysql_server.pid]),
            "Schemalog": (stream, cluster.get_server_pids()),
        }
        for _ in range(options.repeats):
            for name, (command, source_pids) in consumers.items():
                shutil.copytree(state, copy, dirs_exist_ok=True)
                timing = time_consumer(command, options.rows, source_pids)
                if json.loads(timing.first_line)["after"]["id"] != 0:
                    raise RuntimeError(f"{name} resumed at a wrong row: {timing.first_line}")
                print(
                    f"{name}: first event after {timing.first_line_seconds:.2f} s;",
                    format_throughput(timing, options.rows),
                    flush=True,
                )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=3_000_000)
    parser.add_argument("--tables", type=int, default=5000, help="and as many changes")
    parser.add_argument("--base-port", type=int, default=13300)
    parser.add_argument("--repeats", type=int, default=3)
    with tempfile.TemporaryDirectory(prefix="schemalog-debezium") as directory:
        compare(pathlib.Path(directory), parser.parse_args())


if __name__ == "__main__":
    main()
