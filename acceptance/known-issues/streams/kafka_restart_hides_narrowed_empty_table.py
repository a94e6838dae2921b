#!/usr/bin/env python3
"""A Kafka sink silently keeps rounded values if a canary narrows a column of an empty table, and the connector restarts within one offset.flush.interval.ms of the shards' first rows.

Needs mysqld 8.4 on PATH, and KAFKA_LIB: the directory kafka/test-runtime/target/lib.
With --control the connector is not restarted.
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
    worker = kafka.start_worker(0, properties="offset.flush.interval.ms=60000")
    cluster = Cluster(environment, "--shards", 2)
    mysql = MysqlServer(environment, environment.base_port + 120, "--skip-log-bin")
    execute_sql(mysql.connect(), "CREATE DATABASE mirror COLLATE utf8mb4_0900_bin")
    source, mirror = cluster.connect(), mysql.connect("mirror")
    execute_sql(source, "CREATE TABLE invoice (id BIGINT PRIMARY KEY, amount DECIMAL(12,4))")
    for key in range(8):
        execute_sql(source, f"INSERT INTO invoice VALUES ({key}, 0)")
    keys_by_shard = [read_rows(cluster.connect(f"orders:{shard}"))[0][0] for shard in range(2)]
    for key in range(8):
        execute_sql(source, f"DELETE FROM invoice WHERE id = {key}")
    time.sleep(2)
    worker.wait_until_healthy().put_connector("source", create_source_config(cluster))
    worker.put_connector("mirror", create_sink_config(mysql))
    wait_until(lambda: str(worker.try_call_api("GET", "/connectors/source/offsets")).count("'snapshot': False") == 2, 150, "both offsets are committed", 0.5)
    cluster.run_command("rollout", "start", "--sql", "ALTER TABLE invoice MODIFY amount DECIMAL(10,2)", "--allow-breaking", "--pause-after", 1, "--wait")
    for row_count, key in enumerate(keys_by_shard, 1):
        execute_sql(source, f"INSERT INTO invoice VALUES ({key}, 1.2345)")
        wait_until(lambda: len(read_rows(mirror)) == row_count or worker.list_failures("source"), 60, f"row {key} is mirrored or a task fails", 0.5)
    if not environment.is_control:
        worker.call_api("PUT", "/connectors/source/stop")
        wait_until(lambda: not worker.list_tasks("source"), 60, "the tasks stop", 0.5)
        worker.call_api("PUT", "/connectors/source/resume")
        wait_until(lambda: len(worker.list_tasks("source")) == 2, 60, "the tasks start", 0.5)
    time.sleep(70)  # Exceeds offset.flush.interval.ms, after which a task can read the other's offset.
    expected, actual = read_rows(source), read_rows(mirror)
    failures = worker.list_failures("source") + worker.list_failures("mirror")
    print("expected: a failed task, or", expected)
    print(f"actual: {len(failures)} failed tasks, and", actual, [failure[:250] for failure in failures])
    return actual != expected and not failures


run_script(check_bug)
