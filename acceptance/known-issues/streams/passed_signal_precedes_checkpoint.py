#!/usr/bin/env python3
"""Without --exec, "has passed" precedes the checkpoint, so rows of the old structure follow it after a crash.

Usage: passed_signal_precedes_checkpoint.py SCHEMALOG_PATH BASE_PORT [--control]

The reader is killed when it prints the signal. With --control it is killed 3 s later.
"""
import json
import subprocess
import time

from schemalog_env import Cluster, SetupError, execute_sql, kill_process, run_script, wait_until


def check_bug(environment):
    cluster = Cluster(environment, "--shards", 1)
    connection = cluster.connect()
    old_row_counts = []
    for attempt in range(3):
        table = f"invoice{attempt}"
        execute_sql(connection, f"CREATE TABLE {table} (id BIGINT PRIMARY KEY, amount INT)")
        checkpoint, output_path = environment.directory / f"{table}.json", environment.directory / f"{table}.jsonl"
        command = cluster.create_command("stream", "--tables", table, "--checkpoint", checkpoint)
        with open(output_path, "w") as output:
            reader = environment.start_process(command, stdout=output, stderr=subprocess.PIPE, text=True)
        wait_until(checkpoint.exists, 60, "the reader has started")
        time.sleep(1)
        for key in range(20):
            execute_sql(connection, f"INSERT INTO {table} VALUES ({key}, 5)")
        execute_sql(connection, f"ALTER TABLE {table} RENAME COLUMN amount TO total")
        if not any("has passed" in line for line in reader.stderr):
            raise SetupError("the reader exited without the signal")
        time.sleep(3 if environment.is_control else 0)
        kill_process(reader)
        with open(output_path, "w") as output:
            subprocess.run([*command, "--until", "now"], stdout=output, stderr=subprocess.DEVNULL, check=True, timeout=60)
        events = [json.loads(line) for line in output_path.read_text().splitlines()]
        old_row_counts.append(sum("amount" in (event.get("after") or {}) for event in events))
    print("expected: 0 rows with the column amount after the signal")
    print(f"actual: {sum(old_row_counts)} rows, by attempt {old_row_counts}")
    return any(old_row_counts)


run_script(check_bug)
