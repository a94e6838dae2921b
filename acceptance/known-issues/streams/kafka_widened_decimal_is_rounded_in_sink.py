#!/usr/bin/env python3
"""After a DECIMAL gets a larger scale, the documented JDBC sink silently rounds every later value to the old scale.

Usage: kafka_widened_decimal_is_rounded_in_sink.py SCHEMALOG_PATH BASE_PORT [--control]
Needs mysqld 8.4 on PATH, and KAFKA_LIB: the directory kafka/test-runtime/target/lib.

With --control the inserted value fits the old scale.
"""
import contextlib
import time
import pymysql

from schemalog_env import Cluster, Kafka, MysqlServer, create_sink_config, create_source_config, execute_sql, run_script, wait_until


def read_rows(connection, query):
    """Returns no rows while the sink has not created the table or a column."""
    with contextlib.suppress(pymysql.ProgrammingError, pymysql.OperationalError):
        return execute_sql(connection, query)
    return []


def check_bug(environment):
    kafka = Kafka(environment, environment.base_port + 100)
    worker = kafka.start_worker(0)
    cluster = Cluster(environment, "--shards", 1)
    mysql = MysqlServer(environment, environment.base_port + 120, "--skip-log-bin")
    execute_sql(mysql.connect(), "CREATE DATABASE mirror")
    source, mirror = cluster.connect(), mysql.connect("mirror")
    execute_sql(source, "CREATE TABLE invoice (id BIGINT PRIMARY KEY, amount DECIMAL(10,2))")
    execute_sql(source, "INSERT INTO invoice VALUES (1, 10), (2, 20)")
    worker.wait_until_healthy().put_connector("source", create_source_config(cluster))
    worker.put_connector("mirror", create_sink_config(mysql))
    wait_until(lambda: len(read_rows(mirror, "SELECT id FROM invoice")) == 2, 90, "the snapshot is mirrored", 0.5)
    execute_sql(source, "ALTER TABLE invoice MODIFY amount DECIMAL(12,4)")
    execute_sql(source, f"INSERT INTO invoice VALUES (3, {'1.23' if environment.is_control else '1.2345'})")
    execute_sql(source, "INSERT INTO invoice (id) VALUES (99)")
    wait_until(lambda: read_rows(mirror, "SELECT id FROM invoice WHERE id = 99") or worker.list_failures("source"),
               60, "row 99 is mirrored or the task fails", 0.5)
    time.sleep(5)
    query = "SELECT id, amount FROM invoice ORDER BY id"
    expected, actual, failures = execute_sql(source, query), read_rows(mirror, query), worker.list_failures("source")
    print("expected: a failed task, or", expected)
    print(f"actual: {len(failures)} failed tasks, and", actual)
    return actual != expected and not failures


run_script(check_bug)
