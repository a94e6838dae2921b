#!/usr/bin/env python3
"""A partial copy is not noticed if it was filled under another name (invoice), or replaces its table between two attempts of a snapshot (coupon).

Needs KAFKA_LIB: the directory kafka/test-runtime/target/lib. The snapshot is marked as interrupted through Connect's offsets API.
With --control the copy of invoice is filled as _invoice_new.
"""
import json
import time

from schemalog_env import Cluster, Kafka, TopicReader, create_source_config, execute_sql, run_script, wait_until

OFFSETS_PATH = "/connectors/source/offsets"


def check_bug(environment):
    kafka = Kafka(environment, environment.base_port + 100)
    worker = kafka.start_worker(0)
    topics = TopicReader(kafka, r"market\.orders\..*")
    cluster = Cluster(environment, "--shards", 1)
    source = cluster.connect()
    rows = {}

    def list_tables_with_row(row_id):
        for record in topics.read_new_records():
            rows[record["topic"].split(".")[-1], json.dumps(record["key"])] = (record["value"] or {}).get("after")
        return sorted(table for (table, _), row in rows.items() if row == {"id": row_id})

    def run_cut_over(table, copy):
        execute_sql(source, f"CREATE TABLE {copy} LIKE {table}")
        execute_sql(source, f"INSERT INTO {copy} VALUES (2)")
        if copy != f"_{table}_new":
            execute_sql(source, f"RENAME TABLE {copy} TO _{table}_new")
        execute_sql(source, f"RENAME TABLE {table} TO _{table}_old, _{table}_new TO {table}")

    def wait_for_snapshot():
        wait_until(lambda: '"snapshot": false' in json.dumps(worker.try_call_api("GET", OFFSETS_PATH)), 90, "the snapshot is committed")

    for table in ("coupon", "invoice"):
        execute_sql(source, f"CREATE TABLE {table} (id INT PRIMARY KEY)")
        execute_sql(source, f"INSERT INTO {table} VALUES (1), (2)")
    worker.wait_until_healthy().put_connector("source", create_source_config(cluster, tables="coupon,invoice"))
    wait_for_snapshot()
    worker.call_api("PUT", "/connectors/source/stop")
    wait_until(lambda: not worker.call_api("GET", "/connectors/source/status")["tasks"], 60, "the task has stopped")
    offsets = worker.call_api("GET", OFFSETS_PATH)
    offsets["offsets"][0]["offset"]["snapshot"] = True
    wait_until(lambda: worker.try_call_api("PATCH", OFFSETS_PATH, offsets, 60), 90, "the offset is stored", 0.5)
    run_cut_over("coupon", "_coupon_new")
    worker.call_api("PUT", "/connectors/source/resume")
    wait_for_snapshot()

    run_cut_over("invoice", "_invoice_new" if environment.is_control else "staging")
    execute_sql(source, "INSERT INTO invoice VALUES (99)")
    wait_until(lambda: list_tables_with_row(99) and len(list_tables_with_row(2)) == 2 or worker.list_failures("source"), 60, "row 99 is delivered or the task fails", 0.5)
    time.sleep(6)
    tables, failures = list_tables_with_row(1), worker.list_failures("source")
    print("expected: a failed task, or row 1 in no topic")
    print(f"actual: {len(failures)} failed tasks, and row 1 in", tables)
    return bool(tables) and not failures


run_script(check_bug)
