#!/usr/bin/env python3
"""The documented JDBC sink stores a BIT value of several bytes with its bytes reversed, which the manual does not mention.

Needs mysqld on PATH, and KAFKA_LIB. With --control the value's two bytes are equal.
"""
import contextlib

import pymysql

from schemalog_env import Cluster, Kafka, MysqlServer, create_sink_config, create_source_config, execute_sql, run_script, wait_until

QUERY = "SELECT flags FROM invoice"


def check_bug(environment):
    worker = Kafka(environment, environment.base_port + 100).start_worker(0)
    cluster = Cluster(environment, "--shards", 1)
    mysql = MysqlServer(environment, environment.base_port + 120, "--skip-log-bin")
    execute_sql(mysql.connect(), "CREATE DATABASE mirror")
    source, mirror = cluster.connect(), mysql.connect("mirror")
    execute_sql(source, "CREATE TABLE invoice (id BIGINT PRIMARY KEY, flags BIT(16))")
    execute_sql(source, f"INSERT INTO invoice VALUES (1, {257 if environment.is_control else 1})")
    worker.wait_until_healthy().put_connector("source", create_source_config(cluster))
    worker.put_connector("mirror", create_sink_config(mysql))

    def read_mirror():
        with contextlib.suppress(pymysql.ProgrammingError):
            return execute_sql(mirror, QUERY)
        return []

    wait_until(read_mirror, 90, "the snapshot is mirrored", 0.5)
    expected, actual = execute_sql(source, QUERY), read_mirror()
    print("expected:", expected)
    print("actual:", actual, "in a column of type", execute_sql(mirror, "SHOW COLUMNS FROM invoice LIKE 'flags'")[0][1])
    return actual != expected


run_script(check_bug)
