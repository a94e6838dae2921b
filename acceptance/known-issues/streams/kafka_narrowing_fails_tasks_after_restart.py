#!/usr/bin/env python3
"""With a time in start, a canary's narrowing of a column fails the Kafka tasks although the sink has the finer type, if the table had only updates before the connector's restart.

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
    worker = kafka.start_worker(0)
    cluster = Cluster(environment, "--shards", 2)
    mysql = MysqlServer(environment, environment.base_port + 120, "--skip-log-bin")
    execute_sql(mysql.connect(), "CREATE DATABASE mirror COLLATE utf8mb4_0900_bin")
    source, mirror = cluster.connect(), mysql.connect("mirror")
    execute_sql(source, "CREATE TABLE invoice (id BIGINT PRIMARY KEY, amount DECIMAL(12,4))")
    for key in range(8):
        execute_sql(source, f"INSERT INTO invoice VALUES ({key}, 0)")
    keys_by_shard = [read_rows(cluster.connect(f"orders:{shard}"))[0][0] for shard in range(2)]
    for key in set(range(8)) - set(keys_by_shard):
        execute_sql(source, f"DELETE FROM invoice WHERE id = {key}")
    time.sleep(2)
    worker.wait_until_healthy().put_connector("source", create_source_config(cluster, start=time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())))
    worker.put_connector("mirror", create_sink_config(mysql))
    wait_until(lambda: str(worker.try_call_api("GET", "/connectors/source/offsets")).count("'snapshot': False") == 2, 150, "both offsets are committed", 0.5)
    for key in keys_by_shard:
        execute_sql(source, f"UPDATE invoice SET amount = 5.5555 WHERE id = {key}")
    wait_until(lambda: read_rows(mirror) == read_rows(source), 60, "both rows are mirrored", 0.5)
    time.sleep(3)
    if not environment.is_control:
        worker.call_api("PUT", "/connectors/source/stop")
        wait_until(lambda: not worker.list_tasks("source"), 60, "the tasks stop", 0.5)
        worker.call_api("PUT", "/connectors/source/resume")
        wait_until(lambda: len(worker.list_tasks("source")) == 2, 60, "the tasks start", 0.5)
    cluster.run_command("rollout", "start", "--sql", "ALTER TABLE invoice MODIFY amount DECIMAL(10,2)", "--allow-breaking", "--pause-after", 1, "--wait")
    for key in keys_by_shard:
        time.sleep(4)
        execute_sql(source, f"UPDATE invoice SET amount = 1.2345 WHERE id = {key}")
    time.sleep(12)
    failures = worker.list_failures("source")
    print("expected: no failed task, and", read_rows(source))
    print(f"actual: {len(failures)} failed tasks, and", read_rows(mirror), [failure[:400] for failure in failures])
    return bool(failures)


run_script(check_bug)
