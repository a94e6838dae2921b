#!/usr/bin/env python3
"""A sink gives the default from one shard's CREATE TABLE to the rows of a shard that adds the column without it.

Needs mysqld 8.4 on PATH, and KAFKA_LIB: the directory kafka/test-runtime/target/lib.
With --control the column has no default on either shard.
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

    shards = [cluster.connect(f"orders:{shard}") for shard in range(2)]
    execute_sql(source, "CREATE TABLE sample (id BIGINT PRIMARY KEY)")
    for key in range(8):
        execute_sql(source, f"INSERT INTO sample VALUES ({key})")
    keys_by_shard = [execute_sql(shard, "SELECT id FROM sample")[0][0] for shard in shards]
    execute_sql(shards[1], "CREATE TABLE invoice (id BIGINT PRIMARY KEY, note TEXT)")
    execute_sql(shards[1], f"INSERT INTO invoice (id) VALUES ({keys_by_shard[1]})")
    worker.wait_until_healthy().put_connector("source", create_source_config(cluster))
    worker.put_connector("mirror", create_sink_config(mysql))
    wait_until(lambda: len(read_rows(mirror)) == 1, 180, "the snapshot is mirrored", 0.5)
    wait_until(lambda: str(worker.try_call_api("GET", "/connectors/source/offsets")).count("'snapshot': False") == 2, 180, "both snapshots are committed", 0.5)
    column = "fee INT" if environment.is_control else "fee INT NOT NULL DEFAULT 5"
    execute_sql(shards[0], f"CREATE TABLE invoice (id BIGINT PRIMARY KEY, note TEXT, {column})")
    execute_sql(shards[0], f"INSERT INTO invoice (id) VALUES ({keys_by_shard[0]})")
    wait_until(lambda: len(read_rows(mirror)) == 2 or list_failures(), 180, "the second row is mirrored or a task fails", 0.5)
    execute_sql(shards[1], "ALTER TABLE invoice ADD fee INT")
    time.sleep(10)
    expected, actual, failures = read_rows(source), read_rows(mirror), list_failures()
    print("expected: a failed task, or", expected)
    print(f"actual: {len(failures)} failed tasks, and", actual, [failure[:200] for failure in failures])
    return actual != expected and not failures


run_script(check_bug)
