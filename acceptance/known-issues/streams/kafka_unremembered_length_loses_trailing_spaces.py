#!/usr/bin/env python3
"""After a NOT NULL VARCHAR with a default is widened under 0.4.0, the JDBC sink cuts trailing spaces beyond the former length.

Needs mysqld 8.4 on PATH, and KAFKA_LIB: the directory kafka/test-runtime/target/lib.
PREVIOUS_SCHEMALOG must name the launcher of 0.4.0. With --control the first worker also runs this release.
"""
import contextlib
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
    home = environment.home if environment.is_control else Path(os.environ["PREVIOUS_SCHEMALOG"]).resolve().parent.parent
    worker = kafka.start_worker(0, properties=f"plugin.path={home}/plugins")
    cluster = Cluster(environment, "--shards", 1)
    mysql = MysqlServer(environment, environment.base_port + 120, "--skip-log-bin")
    execute_sql(mysql.connect(), "CREATE DATABASE mirror COLLATE utf8mb4_0900_bin")
    source, mirror = cluster.connect(), mysql.connect("mirror")

    def list_failures():
        return worker.list_failures("source") + worker.list_failures("mirror")

    def start_connectors():
        worker.wait_until_healthy().put_connector("source", create_source_config(cluster))
        worker.put_connector("mirror", create_sink_config(mysql))

    attributes = "NOT NULL DEFAULT ''"
    execute_sql(source, f"CREATE TABLE invoice (id INT PRIMARY KEY, code VARCHAR(2) {attributes})")
    execute_sql(source, "INSERT INTO invoice VALUES (1, 'a')")
    start_connectors()
    wait_until(lambda: read_rows(mirror), 90, "the snapshot is mirrored", 0.5)
    execute_sql(source, f"ALTER TABLE invoice MODIFY code VARCHAR(9) {attributes}")
    execute_sql(source, "UPDATE invoice SET code = 'b'")
    wait_until(lambda: read_rows(mirror) == [(1, "b")], 60, "the first worker has passed the statement", 0.5)
    time.sleep(4)
    worker.process.terminate()
    worker.process.wait()
    worker = kafka.start_worker(1).wait_until_healthy()
    execute_sql(source, "INSERT INTO invoice VALUES (2, 'ab   ')")
    expected = read_rows(source)
    wait_until(lambda: len(read_rows(mirror)) == len(expected) or list_failures(), 90, "all rows are mirrored or a task fails", 0.5)
    time.sleep(5)
    actual, failures = read_rows(mirror), list_failures()
    print("expected: a failed task, or", expected)
    print(f"actual: {len(failures)} failed tasks, and", actual, [failure[:200] for failure in failures])
    return actual != expected and not failures


run_script(check_bug)
