#!/usr/bin/env python3
"""A table that leaves tables and returns under another glob keeps the rows that were deleted meanwhile.

Usage: kafka_table_reselected_by_other_glob_keeps_deleted_rows.py SCHEMALOG_PATH BASE_PORT [--control]
Needs mysqld 8.4 on PATH, and KAFKA_LIB: the directory kafka/test-runtime/target/lib.

With --control it returns under the same glob, which fails the task.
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
    execute_sql(source, "INSERT INTO invoice VALUES (1, 7), (2, 8)")
    worker.wait_until_healthy().put_connector("source", create_source_config(cluster))
    wait_until(lambda: len(read_mirror()) == 2, 90, "the snapshot is delivered")
    time.sleep(3)
    worker.put_connector("source", create_source_config(cluster, tables="payout", heartbeat_interval_ms="500"))
    time.sleep(8)
    execute_sql(source, "DELETE FROM invoice WHERE id = 1")
    time.sleep(6)
    worker.put_connector("source", create_source_config(cluster, tables="payout,invoice" if environment.is_control else "payout,invoice*"))
    time.sleep(8)
    execute_sql(source, "INSERT INTO invoice VALUES (99, 99)")
    wait_until(lambda: 99 in dict(read_mirror()) or worker.list_failures("source"), 60, "row 99 is delivered or the task fails", 0.5)
    time.sleep(6)
    expected, actual, failures = execute_sql(source, "SELECT * FROM invoice ORDER BY id"), read_mirror(), worker.list_failures("source")
    print("expected: a failed task, or", expected)
    print(f"actual: {len(failures)} failed tasks, and", actual)
    return actual != expected and not failures


run_script(check_bug)
