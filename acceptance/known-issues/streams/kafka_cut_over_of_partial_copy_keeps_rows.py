#!/usr/bin/env python3
"""A cut-over from a copy of only some rows, as made by pt-online-schema-change --where, leaves the other rows in the topic.

Needs mysqld 8.4 on PATH, and KAFKA_LIB: the directory kafka/test-runtime/target/lib.
With --control all rows are copied.
"""
import json
import time

from mysql_shard import start_mysql_cluster
from schemalog_env import Kafka, TopicReader, create_source_config, execute_sql, run_script, wait_until


def check_bug(environment):
    kafka = Kafka(environment, environment.base_port + 100)
    worker = kafka.start_worker(0)
    topic = TopicReader(kafka, r"market\.orders\.invoice")
    cluster, servers = start_mysql_cluster(environment)
    source = servers[0].connect("orders")
    mirror = {}

    def read_mirror():
        """Returns the last record of each key, as in a sink or after compaction."""
        for record in topic.read_new_records():
            mirror[json.dumps(record["key"])] = (record["value"] or {}).get("after")
        return sorted((tuple(row.values()) for row in mirror.values() if row), key=lambda row: row[0])

    execute_sql(source, "CREATE TABLE invoice (id INT PRIMARY KEY, number INT)")
    execute_sql(source, "INSERT INTO invoice VALUES (1, 7), (200, 8)")
    worker.wait_until_healthy().put_connector("source", create_source_config(cluster))
    wait_until(lambda: len(read_mirror()) == 2, 90, "the snapshot is delivered")
    execute_sql(source, "CREATE TABLE _invoice_new LIKE invoice")
    execute_sql(source, f"INSERT IGNORE INTO _invoice_new SELECT * FROM invoice WHERE id > {0 if environment.is_control else 100}")
    execute_sql(source, "RENAME TABLE invoice TO _invoice_old, _invoice_new TO invoice")
    execute_sql(source, "INSERT INTO invoice VALUES (99, 99)")
    wait_until(lambda: 99 in dict(read_mirror()) or worker.list_failures("source"), 60, "row 99 is delivered or the task fails", 0.5)
    time.sleep(6)
    expected, actual, failures = execute_sql(source, "SELECT * FROM invoice ORDER BY id"), read_mirror(), worker.list_failures("source")
    print("expected: a failed task, or", expected)
    print(f"actual: {len(failures)} failed tasks, and", actual)
    return actual != expected and not failures


run_script(check_bug)
