#!/usr/bin/env python3
"""'stream --exec' announces that a change has passed while the command has not confirmed the rows before it.

Usage: exec_change_passed_before_confirmation.py SCHEMALOG_PATH BASE_PORT [--control]

The first consumer has stored nothing yet when the signal appears, for example because its database is down. As the manual
allows ("code for the old structure is no longer needed"), it is then replaced. The second consumer must get no row of the
old structure. With --control the first consumer confirms each line at once.
"""
import contextlib
import json
import os
import signal
import sys
import time

from schemalog_env import Cluster, SetupError, execute_sql, run_script, wait_until

CONSUMER = """
import os, sys, time
with open(sys.argv[1], "a") as output:
    for line_count, line in enumerate(sys.stdin, 1):
        while os.path.exists(sys.argv[2]):
            time.sleep(0.1)
        output.write(line)
        output.flush()
        print(line_count, flush=True)
"""


def check_bug(environment):
    cluster = Cluster(environment, "--shards", 2)
    directory = environment.directory
    (directory / "consumer.py").write_text(CONSUMER)
    connection = cluster.connect()
    execute_sql(connection, "CREATE TABLE invoice (id BIGINT PRIMARY KEY, amount INT)")
    outage_marker, checkpoint = directory / "outage", directory / "checkpoint.json"
    if not environment.is_control:
        outage_marker.touch()

    def create_options(output_name):
        return ["stream", "--checkpoint", checkpoint, "--exec", f"exec {sys.executable} {directory}/consumer.py {directory}/{output_name} {outage_marker}"]

    with open(directory / "errors.txt", "w") as errors:
        reader = environment.start_process(cluster.create_command(*create_options("first.jsonl")), stderr=errors, start_new_session=True)

    def kill_reader_group():
        with contextlib.suppress(ProcessLookupError):
            os.killpg(reader.pid, signal.SIGKILL)

    environment.stack.callback(kill_reader_group)
    wait_until(checkpoint.exists, 60, "the reader has started")
    for key in range(20):
        execute_sql(connection, f"INSERT INTO invoice VALUES ({key}, 5)")
    cluster.run_command("rollout", "start", "--allow-breaking", "--duration", "0s", "--wait", "--sql", "ALTER TABLE invoice RENAME COLUMN amount TO total")
    try:
        wait_until(lambda: "has passed" in (directory / "errors.txt").read_text(), 20, "the signal")
    except SetupError:
        if environment.is_control:
            raise
        print("expected and actual: no signal while the rows are unconfirmed")
        return False
    print("signal:", (directory / "errors.txt").read_text().strip())
    time.sleep(5)
    os.killpg(reader.pid, signal.SIGTERM)
    print("exit status after SIGTERM:", reader.wait(60))
    outage_marker.unlink(missing_ok=True)
    cluster.run_command(*create_options("second.jsonl"), "--until", "now")
    events = [json.loads(line) for line in (directory / "second.jsonl").read_text().splitlines()]
    old_row_count = sum("amount" in (event.get("after") or {}) for event in events)
    print("expected: 0 rows with the column amount after the signal")
    print(f"actual: {old_row_count}")
    return old_row_count > 0


run_script(check_bug)
