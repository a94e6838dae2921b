#!/usr/bin/env python3
"""The documented JDBC sink merges rows whose case-sensitive keys differ only in case.

Usage: kafka_jdbc_sink_merges_case_sensitive_keys.py SCHEMALOG_PATH BASE_PORT [--control]
Needs mysqld 8.4 on PATH, and KAFKA_LIB: the directory kafka/test-runtime/target/lib.

With --control the keys also differ without regard to case.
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
    execute_sql(source, "CREATE TABLE invoice (id VARCHAR(20) COLLATE utf8mb4_bin PRIMARY KEY, amount INT)")
    execute_sql(source, "INSERT INTO invoice VALUES ('aB3', 10), (%s, 20)", "Xy3" if environment.is_control else "Ab3")
    worker.wait_until_healthy().put_connector("source", create_source_config(cluster))
    worker.put_connector("mirror", create_sink_config(mysql))
    wait_until(lambda: read_rows(mirror, "SELECT id FROM invoice"), 90, "the snapshot is mirrored", 0.5)
    execute_sql(source, "INSERT INTO invoice VALUES ('last', 99)")
    wait_until(lambda: read_rows(mirror, "SELECT id FROM invoice WHERE id = 'last'"), 60, "the last row is mirrored", 0.5)
    time.sleep(2)
    query = "SELECT id, amount FROM invoice ORDER BY amount"
    expected, actual = execute_sql(source, query), read_rows(mirror, query)
    print(f"expected: {len(expected)} rows,", expected)
    print(f"actual: {len(actual)} rows,", actual)
    return actual != expected


run_script(check_bug)
