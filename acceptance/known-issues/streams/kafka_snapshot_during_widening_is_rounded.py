#!/usr/bin/env python3
"""If a DECIMAL's scale differs between shards at the first snapshot, the JDBC sink rounds to that of its first record.

Usage: kafka_widened_decimal_is_rounded_in_sink.py SCHEMALOG_PATH BASE_PORT [--control]
Needs mysqld 8.4 on PATH, and KAFKA_LIB: the directory kafka/test-runtime/target/lib.

Each shard widens another column, so their order does not matter. With --control the values fit the old scale.
"""
import contextlib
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
    cluster = Cluster(environment, "--shards", 2)
    mysql = MysqlServer(environment, environment.base_port + 120, "--skip-log-bin")
    execute_sql(mysql.connect(), "CREATE DATABASE mirror")
    source, mirror = cluster.connect(), mysql.connect("mirror")
    execute_sql(source, "CREATE TABLE invoice (id BIGINT PRIMARY KEY, amount0 DECIMAL(10,2), amount1 DECIMAL(10,2))")
    for shard in range(2):
        execute_sql(cluster.connect(f"orders:{shard}"), f"ALTER TABLE invoice MODIFY amount{shard} DECIMAL(12,4)")
    amount = "1.23" if environment.is_control else "1.2345"
    for key in range(8):
        execute_sql(source, f"INSERT INTO invoice (id, amount0, amount1) VALUES ({key}, {amount}, {amount})")
    worker.wait_until_healthy().put_connector("source", create_source_config(cluster))
    worker.put_connector("mirror", create_sink_config(mysql))
    wait_until(lambda: len(read_rows(mirror, "SELECT id FROM invoice")) == 8 or worker.list_failures("source"),
               90, "the snapshot is mirrored or the task fails", 0.5)
    query = "SELECT id, amount0, amount1 FROM invoice ORDER BY id"
    expected, actual, failures = execute_sql(source, query), read_rows(mirror, query), worker.list_failures("source")
    print("expected: a failed task, or", expected)
    print(f"actual: {len(failures)} failed tasks, and", actual)
    return actual != expected and not failures


run_script(check_bug)
