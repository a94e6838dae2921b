#!/usr/bin/env python3
"""A cut-over from a copy of only some rows, as made by pt-online-schema-change --where, leaves the other rows in the topic if 0.4.0 has sent them.

Needs mysqld 8.4 on PATH, and KAFKA_LIB: the directory kafka/test-runtime/target/lib.
PREVIOUS_SCHEMALOG must name the launcher of 0.4.0. With --control the first worker also runs this release.
"""
import json
import os
import time
from pathlib import Path

from schemalog_env import Cluster, Kafka, TopicReader, create_source_config, execute_sql, run_script, wait_until


def check_bug(environment):
    kafka = Kafka(environment, environment.base_port + 100)
    home = environment.home if environment.is_control else Path(os.environ["PREVIOUS_SCHEMALOG"]).resolve().parent.parent
    worker = kafka.start_worker(0, properties=f"plugin.path={home}/plugins")
    topic = TopicReader(kafka, r"market\.orders\.invoice")
    cluster = Cluster(environment, "--shards", 1)
    source = cluster.connect()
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
    wait_until(lambda: '"snapshot": false' in json.dumps(worker.try_call_api("GET", "/connectors/source/offsets")), 60, "the snapshot is committed")
    worker.process.terminate()
    worker.process.wait()
    worker = kafka.start_worker(1).wait_until_healthy()
    execute_sql(source, "CREATE TABLE _invoice_new LIKE invoice")
    execute_sql(source, "INSERT INTO _invoice_new VALUES (200, 8)")
    execute_sql(source, "RENAME TABLE invoice TO _invoice_old, _invoice_new TO invoice")
    execute_sql(source, "INSERT INTO invoice VALUES (99, 99)")
    wait_until(lambda: 99 in dict(read_mirror()) or worker.list_failures("source"), 60, "row 99 is delivered or the task fails", 0.5)
    time.sleep(6)
    expected, actual, failures = execute_sql(source, "SELECT * FROM invoice ORDER BY id"), read_mirror(), worker.list_failures("source")
    print("expected: a failed task, or", expected)
    print(f"actual: {len(failures)} failed tasks, and", actual)
    return actual != expected and not failures


run_script(check_bug)
