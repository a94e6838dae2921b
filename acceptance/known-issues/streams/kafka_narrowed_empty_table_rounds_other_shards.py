#!/usr/bin/env python3
"""If a canary narrows a column of a table that was empty at the snapshot, the sink rounds the other shards' values.

Needs mysqld 8.4 on PATH, and KAFKA_LIB: the directory kafka/test-runtime/target/lib.
With --control no shard narrows the column.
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

    execute_sql(source, "CREATE TABLE invoice (id BIGINT PRIMARY KEY, amount DECIMAL(12,4))")
    for key in range(8):
        execute_sql(source, f"INSERT INTO invoice VALUES ({key}, 0)")
    keys_by_shard = [read_rows(cluster.connect(f"orders:{shard}"))[0][0] for shard in range(2)]
    for key in range(8):
        execute_sql(source, f"DELETE FROM invoice WHERE id = {key}")
    worker.wait_until_healthy().put_connector("source", create_source_config(cluster))
    worker.put_connector("mirror", create_sink_config(mysql))
    wait_until(lambda: str(worker.try_call_api("GET", "/connectors/source/offsets")).count("'snapshot': False") == 2, 90, "both snapshots are committed", 0.5)
    if not environment.is_control:
        cluster.run_command("rollout", "start", "--sql", "ALTER TABLE invoice MODIFY amount DECIMAL(10,2)", "--allow-breaking", "--pause-after", 1, "--wait")
    for row_count, key in enumerate(keys_by_shard, 1):
        execute_sql(source, f"INSERT INTO invoice VALUES ({key}, 1.2345)")
        wait_until(lambda: len(read_rows(mirror)) == row_count or list_failures(), 60, f"row {key} is mirrored or a task fails", 0.5)
    time.sleep(18)
    expected, actual, failures = read_rows(source), read_rows(mirror), list_failures()
    print("expected: a failed task, or", expected)
    print(f"actual: {len(failures)} failed tasks, and", actual, [failure[:200] for failure in failures])
    return actual != expected and not failures


run_script(check_bug)
