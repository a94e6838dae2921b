#!/usr/bin/env python3
"""If shards add a column or create a table with different scales while the connector runs, a sink rounds to that of the first shard.

Needs mysqld 8.4 on PATH, and KAFKA_LIB: the directory kafka/test-runtime/target/lib.
A canary shard adds DECIMAL(10,2), and the other shard DECIMAL(12,4). With --control both add DECIMAL(12,4).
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
    cluster = Cluster(environment, "--shards", 2)
    mysql = MysqlServer(environment, environment.base_port + 120, "--skip-log-bin")
    execute_sql(mysql.connect(), "CREATE DATABASE mirror COLLATE utf8mb4_0900_bin")
    source, mirror = cluster.connect(), mysql.connect("mirror")

    def list_failures():
        return worker.list_failures("source") + worker.list_failures("mirror")

    def start_connectors():
        worker.wait_until_healthy().put_connector("source", create_source_config(cluster))
        worker.put_connector("mirror", create_sink_config(mysql))

    execute_sql(source, "CREATE TABLE invoice (id BIGINT PRIMARY KEY)")
    for key in range(8):
        execute_sql(source, f"INSERT INTO invoice VALUES ({key})")
    start_connectors()
    wait_until(lambda: len(read_rows(mirror)) == 8, 90, "the snapshot is mirrored", 0.5)
    for shard, digits in enumerate(["12,4" if environment.is_control else "10,2", "12,4"]):
        connection = cluster.connect(f"orders:{shard}")
        execute_sql(connection, f"ALTER TABLE invoice ADD amount DECIMAL({digits})")
        execute_sql(connection, "UPDATE invoice SET amount = 1.2345")
        wait_until(lambda: len(read_rows(mirror)[0]) == 2, 60, "the sink has added the column", 0.5)
    expected = read_rows(source)
    wait_until(lambda: len(read_rows(mirror)) == len(expected) or list_failures(), 90, "all rows are mirrored or a task fails", 0.5)
    time.sleep(5)
    actual, failures = read_rows(mirror), list_failures()
    print("expected: a failed task, or", expected)
    print(f"actual: {len(failures)} failed tasks, and", actual, [failure[:200] for failure in failures])
    return actual != expected and not failures


run_script(check_bug)
