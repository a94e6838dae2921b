#!/usr/bin/env python3
"""A glob that is added while a connector has offsets of 0.4.0 is not sent whole, and the task does not fail.

Usage: kafka_glob_added_during_upgrade_gets_no_rows.py SCHEMALOG_PATH BASE_PORT [--control]
Needs mysqld 8.4 on PATH, and KAFKA_LIB: the directory kafka/test-runtime/target/lib.
PREVIOUS_SCHEMALOG must name the launcher of release 0.4.0, with its plugins directory beside bin.

The connector is stopped, its worker is upgraded, the glob is added, and the connector is resumed. With --control it is resumed first.
"""
import json
import os
import time
from pathlib import Path

from schemalog_env import Cluster, Kafka, TopicReader, create_source_config, execute_sql, run_script, wait_until


def start_previous_worker(kafka):
    home = Path(os.environ["PREVIOUS_SCHEMALOG"]).resolve().parent.parent
    return kafka.start_worker(0, properties=f"plugin.path={home}/plugins")


def check_bug(environment):
    kafka = Kafka(environment, environment.base_port + 100)
    worker = start_previous_worker(kafka)
    topic = TopicReader(kafka, r"market\.orders\..*")
    cluster = Cluster(environment, "--shards", 1)
    source = cluster.connect()
    mirror = {}

    def read_mirror():
        """Returns the last record of each key, as in a sink or after compaction."""
        for record in topic.read_new_records():
            mirror[json.dumps(record["key"])] = (record["value"] or {}).get("after")
        return sorted((tuple(row.values()) for row in mirror.values() if row), key=lambda row: row[0])

    for key, table in enumerate(("invoice", "payout")):
        execute_sql(source, f"CREATE TABLE {table} (id INT PRIMARY KEY)")
        execute_sql(source, f"INSERT INTO {table} VALUES ({key})")
    worker.wait_until_healthy().put_connector("source", create_source_config(cluster))
    wait_until(read_mirror, 90, "the snapshot is delivered")
    worker.call_api("PUT", "/connectors/source/stop")
    wait_until(lambda: not worker.list_tasks("source"), 30, "the task stops")
    worker.process.terminate()
    worker.process.wait()
    worker = kafka.start_worker(1).wait_until_healthy()
    if environment.is_control:
        worker.call_api("PUT", "/connectors/source/resume")
        time.sleep(8)
    worker.put_connector("source", create_source_config(cluster, tables="invoice,payout"))
    worker.call_api("PUT", "/connectors/source/resume")
    time.sleep(5)
    execute_sql(source, "INSERT INTO payout VALUES (2)")
    wait_until(lambda: (2,) in read_mirror() or worker.list_failures("source"), 60, "row 2 is delivered or the task fails")
    time.sleep(5)
    expected, actual, failures = [(0,), (1,), (2,)], read_mirror(), worker.list_failures("source")
    print("expected: a failed task, or", expected)
    print(f"actual: {len(failures)} failed tasks, and", actual)
    return actual != expected and not failures


run_script(check_bug)
