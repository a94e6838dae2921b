#!/usr/bin/env python3
"""After an upgrade from 0.4.0, the Kafka task fails at a new table whose name was dropped before the connector existed, if the log has been pruned since the shard's first named reader connected.

Needs mysqld 8.4 on PATH, and KAFKA_LIB: the directory kafka/test-runtime/target/lib.
PREVIOUS_SCHEMALOG must name the launcher of 0.4.0. With --control the log is not pruned.
"""
import contextlib
import json
import os
import time
from pathlib import Path

import pymysql

from schemalog_env import Cluster, Kafka, MysqlServer, create_sink_config, create_source_config, execute_sql, run_script, wait_until


def read_rows(connection):
    """Returns no rows while the sink has not created the table."""
    with contextlib.suppress(pymysql.ProgrammingError, pymysql.OperationalError):
        return execute_sql(connection, "SELECT * FROM invoice ORDER BY id")
    return []


def check_bug(environment):
    kafka = Kafka(environment, environment.base_port + 100)
    home = Path(os.environ["PREVIOUS_SCHEMALOG"]).resolve().parent.parent
    worker = kafka.start_worker(0, properties=f"plugin.path={home}/plugins")
    launcher, environment.launcher = environment.launcher, home / "bin/schemalog"
    cluster = Cluster(environment, "--shards", 1)
    mysql = MysqlServer(environment, environment.base_port + 120, "--skip-log-bin")
    execute_sql(mysql.connect(), "CREATE DATABASE mirror COLLATE utf8mb4_0900_bin")
    source, mirror = cluster.connect(), mysql.connect("mirror")

    def list_failures():
        return worker.list_failures("source") + worker.list_failures("mirror")

    def start_connectors():
        worker.wait_until_healthy().put_connector("source", create_source_config(cluster, tables="invoice,coupon"))
        worker.put_connector("mirror", create_sink_config(mysql))

    execute_sql(source, "CREATE TABLE coupon (id BIGINT PRIMARY KEY)")
    execute_sql(source, "DROP TABLE coupon")
    execute_sql(source, "CREATE TABLE invoice (id BIGINT PRIMARY KEY)")
    for key in range(8):
        execute_sql(source, f"INSERT INTO invoice VALUES ({key})")
    start_connectors()
    wait_until(lambda: len(read_rows(mirror)) == 8, 90, "the snapshot is mirrored", 0.5)
    time.sleep(4)
    execute_sql(source, "CREATE TABLE padding (id INT PRIMARY KEY, content MEDIUMTEXT)")
    for key in range(200):
        execute_sql(source, "INSERT INTO padding VALUES (%s, %s)", (key, "p" * 100_000))

    def find_late_position():
        [offset] = worker.call_api("GET", "/connectors/source/offsets")["offsets"]
        position = json.loads(offset["offset"]["checkpoint"])["shards"]["0"]
        return position if int(position.split(":")[2]) > 200 else None

    position = wait_until(find_late_position, 90, "the offset has left the first log segment", 0.5)
    if not environment.is_control:
        cluster.run_command("prune", "--through", position)
        wait_until(lambda: all(server.get("log_bytes", 1 << 30) < 16 << 20 for server in cluster.get_status()["servers"]), 90, "the first log segment is deleted")
    worker.process.terminate()
    worker.process.wait()
    cluster.run_command("cluster", "down")
    environment.launcher = launcher
    cluster.run_command("cluster", "up")
    source = cluster.connect()
    worker = kafka.start_worker(1).wait_until_healthy()
    execute_sql(source, "CREATE TABLE coupon (id BIGINT PRIMARY KEY, code INT)")
    execute_sql(source, "INSERT INTO invoice VALUES (99)")
    expected = read_rows(source)
    wait_until(lambda: len(read_rows(mirror)) == len(expected) or list_failures(), 90, "all rows are mirrored or a task fails", 0.5)
    time.sleep(5)
    actual, failures = read_rows(mirror), list_failures()
    print("expected: 0 failed tasks, and", expected)
    print(f"actual: {len(failures)} failed tasks, and", actual, [failure[:200] for failure in failures])
    return actual != expected or bool(failures)


run_script(check_bug)
