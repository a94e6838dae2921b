#!/usr/bin/env python3
"""Without exactly.once.source.support, a paused Connect worker writes its buffered records after its successor's.
If it is killed before it commits their offset, the successor does not notice them, and a deleted row returns.

Needs KAFKA_LIB. linger.ms keeps the record of an UPDATE in the producer's buffer until the worker gets SIGSTOP.
The mirror is the last record of each key. With --control that record is delivered before the pause.
"""
import signal
import time

from schemalog_env import Cluster, Kafka, TopicReader, create_source_config, execute_sql, run_script, wait_until

LINGER_SECONDS = 4


def check_bug(environment):
    kafka = Kafka(environment, environment.base_port + 100)
    workers = [kafka.start_worker(index, heap="384m") for index in (0, 1)]
    topic = TopicReader(kafka, r"market\.orders\.invoice")
    cluster = Cluster(environment, "--shards", 1)
    source = cluster.connect()
    execute_sql(source, "CREATE TABLE invoice (id BIGINT PRIMARY KEY, revision INT NOT NULL)")
    execute_sql(source, "INSERT INTO invoice VALUES (1, 0)")
    for worker in workers:
        worker.wait_until_healthy()
    workers[0].put_connector("source", create_source_config(cluster, producer_override_linger_ms=str(LINGER_SECONDS * 1000)))
    mirror = {}

    def update_mirror():
        for record in topic.read_new_records():
            print(f"record: key {record['key']}, after {(record['value'] or {}).get('after')}", flush=True)
            if after := (record["value"] or {}).get("after"):
                mirror[after["id"]] = after["revision"]
            else:
                mirror.pop(record["key"]["id"], None)
        return mirror

    def find_owner():
        addresses = [task["worker_id"] for task in workers[0].list_tasks("source") if task["state"] == "RUNNING"]
        return next((worker for worker in workers if f"127.0.0.1:{worker.port}" in addresses), None)

    wait_until(lambda: update_mirror() == {1: 0}, 90, "the snapshot is mirrored")
    owner = wait_until(find_owner, 30, "the source task runs")
    execute_sql(source, "UPDATE invoice SET revision = 1")
    time.sleep(LINGER_SECONDS / 2)
    if environment.is_control:
        wait_until(lambda: update_mirror() == {1: 1}, 60, "the UPDATE is mirrored")
    owner.process.send_signal(signal.SIGSTOP)
    execute_sql(source, "DELETE FROM invoice WHERE id = 1")
    execute_sql(source, "INSERT INTO invoice VALUES (2, 0)")
    wait_until(lambda: update_mirror() == {2: 0}, 100, "the successor has delivered the DELETE")
    owner.process.send_signal(signal.SIGCONT)
    time.sleep(0.1)
    owner.process.kill()
    time.sleep(2)
    execute_sql(source, "INSERT INTO invoice VALUES (3, 0)")
    wait_until(lambda: 3 in update_mirror(), 90, "a later INSERT is delivered")
    expected = sorted(execute_sql(source, "SELECT id, revision FROM invoice"))
    actual = sorted(mirror.items())
    print(f"expected: {expected}\nactual: {actual}")
    return actual != expected


run_script(check_bug)
