#!/usr/bin/env python3
"""After a NOT NULL VARCHAR with a default is widened, the JDBC sink cuts trailing spaces beyond the former length.

Needs mysqld 8.4 on PATH, and KAFKA_LIB: the directory kafka/test-runtime/target/lib.
With --control the column has no default, so the sink's column is a LONGTEXT.
"""
import contextlib
import time

import pymysql

from schemalog_env import Cluster, Kafka, MysqlServer, create_sink_config, create_source_config, execute_sql, run_script, wait_until


def read_rows(connection):
    """Returns no rows while the sink has not created the table."""
    with contextlib.suppress(pymysql.ProgrammingError, pymysql.OperationalError):
        return execute_sql(connection, "SELECT * FROM invoice ORDER BY id")
    return []


def check_bug(environment):
    kafka = Kafka(environment, environment.base_port + 100)
    worker = kafka.start_worker(0)
    cluster = Cluster(environment, "--shards", 1)
    mysql = MysqlServer(environment, environment.base_port + 120, "--skip-log-bin")
    execute_sql(mysql.connect(), "CREATE DATABASE mirror COLLATE utf8mb4_0900_bin")
    source, mirror = cluster.connect(), mysql.connect("mirror")

    def list_failures():
        return worker.list_failures("source") + worker.list_failures("mirror")

    def start_connectors():
        worker.wait_until_healthy().put_connector("source", create_source_config(cluster))
        worker.put_connector("mirror", create_sink_config(mysql))

    attributes = "NOT NULL" if environment.is_control else "NOT NULL DEFAULT ''"
    execute_sql(source, f"CREATE TABLE invoice (id INT PRIMARY KEY, code VARCHAR(2) {attributes})")
    execute_sql(source, "INSERT INTO invoice VALUES (1, 'a')")
    start_connectors()
    wait_until(lambda: read_rows(mirror), 90, "the snapshot is mirrored", 0.5)
    execute_sql(source, f"ALTER TABLE invoice MODIFY code VARCHAR(9) {attributes}")
    execute_sql(source, "INSERT INTO invoice VALUES (2, 'ab   ')")
    expected = read_rows(source)
    wait_until(lambda: len(read_rows(mirror)) == len(expected) or list_failures(), 90, "all rows are mirrored or a task fails", 0.5)
    time.sleep(5)
    actual, failures = read_rows(mirror), list_failures()
    print("expected: a failed task, or", expected)
    print(f"actual: {len(failures)} failed tasks, and", actual, [failure[:200] for failure in failures])
    return actual != expected and not failures


run_script(check_bug)
