#!/usr/bin/env python3
"""A cut-over from utf8mb3_bin to utf8mb4_bin fails the task if a text column is unique, although it can drop no row.

Usage: kafka_lossless_cut_over_fails_task.py SCHEMALOG_PATH BASE_PORT [--control]
Needs mysqld 8.4 on PATH, and KAFKA_LIB: the directory kafka/test-runtime/target/lib.

With --control the index is not unique.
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

    index_kind = "INDEX" if environment.is_control else "UNIQUE"
    execute_sql(source, f"CREATE TABLE invoice (id INT PRIMARY KEY, number VARCHAR(20), {index_kind} (number)) COLLATE utf8mb3_bin")
    execute_sql(source, "INSERT INTO invoice VALUES (1, 'a'), (2, 'b')")
    worker.wait_until_healthy().put_connector("source", create_source_config(cluster))
    wait_until(lambda: len(read_mirror()) == 2, 90, "the snapshot is delivered")
    execute_sql(source, "CREATE TABLE _invoice_gho LIKE invoice")
    execute_sql(source, "ALTER TABLE _invoice_gho CONVERT TO CHARACTER SET utf8mb4 COLLATE utf8mb4_bin")
    execute_sql(source, "INSERT IGNORE INTO _invoice_gho (id, number) SELECT id, number FROM invoice")
    execute_sql(source, "RENAME TABLE invoice TO _invoice_del, _invoice_gho TO invoice")
    execute_sql(source, "INSERT INTO invoice VALUES (99, 99)")
    wait_until(lambda: 99 in dict(read_mirror()) or worker.list_failures("source"), 60, "row 99 is delivered or the task fails", 0.5)
    time.sleep(6)
    expected, actual, failures = execute_sql(source, "SELECT * FROM invoice ORDER BY id"), read_mirror(), worker.list_failures("source")
    print("expected: 0 failed tasks, and", expected)
    print(f"actual: {len(failures)} failed tasks, and", actual, [trace.splitlines()[0][:200] for trace in failures])
    return actual != expected or bool(failures)


run_script(check_bug)
