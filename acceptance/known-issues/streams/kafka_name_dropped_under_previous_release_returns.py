#!/usr/bin/env python3
"""If a column or table was dropped under the Kafka connector of 0.4.0 and returns after the upgrade, its sink keeps the former values or rows.

Usage: kafka_name_dropped_under_previous_release_returns.py SCHEMALOG_PATH BASE_PORT [--control]
Needs mysqld 8.4 on PATH, and KAFKA_LIB: the directory kafka/test-runtime/target/lib.

With --control the first worker also runs this release. Otherwise PREVIOUS_SCHEMALOG must name the launcher of 0.4.0.
"""
import contextlib
import os
import time
from pathlib import Path

import pymysql

from schemalog_env import Cluster, Kafka, MysqlServer, create_sink_config, create_source_config, execute_sql, run_script, wait_until


def read_rows(connection, columns):
    """Returns no rows while the sink has not created the table or one of columns."""
    with contextlib.suppress(pymysql.ProgrammingError, pymysql.OperationalError):
        return sorted(execute_sql(connection, f"SELECT {columns} FROM invoice"), key=str)
    return []


def check_bug(environment):
    kafka = Kafka(environment, environment.base_port + 100)
    home = environment.home if environment.is_control else Path(os.environ["PREVIOUS_SCHEMALOG"]).resolve().parent.parent
    worker = kafka.start_worker(0, properties=f"plugin.path={home}/plugins")
    cluster = Cluster(environment, "--shards", 1)
    mysql = MysqlServer(environment, environment.base_port + 120, "--skip-log-bin")
    execute_sql(mysql.connect(), "CREATE DATABASE mirror COLLATE utf8mb4_bin")
    source, mirror = cluster.connect(), mysql.connect("mirror")

    def start_mirror(**properties):
        worker.wait_until_healthy().put_connector("source", create_source_config(cluster, **properties))
        worker.put_connector("mirror", create_sink_config(mysql))
        wait_until(lambda: read_rows(mirror, "id") == read_rows(source, "id"), 90, "the existing rows are mirrored", 0.5)

    columns = "id, amount"
    execute_sql(source, "CREATE TABLE invoice (id INT PRIMARY KEY, amount INT)")
    for key in range(10):
        execute_sql(source, f"INSERT INTO invoice VALUES ({key}, 1)")
    start_mirror()
    execute_sql(source, "ALTER TABLE invoice DROP amount")
    time.sleep(4)
    worker.process.terminate()
    worker.process.wait()
    worker = kafka.start_worker(1).wait_until_healthy()
    execute_sql(source, "ALTER TABLE invoice ADD amount INT")
    execute_sql(source, "INSERT INTO invoice VALUES (99, 2)")
    wait_until(lambda: (99,) in read_rows(mirror, "id") or worker.list_failures("source"), 60, "row 99 is mirrored", 0.5)
    time.sleep(15)
    expected, actual = read_rows(source, columns), read_rows(mirror, columns)
    failures = worker.list_failures("source") + worker.list_failures("mirror")
    print(f"expected: a failed task, or {len(expected)} rows with", [row for row in expected if row not in actual])
    print(f"actual: {len(failures)} failed tasks, and {len(actual)} rows with", [row for row in actual if row not in expected])
    return actual != expected and not failures


run_script(check_bug)
