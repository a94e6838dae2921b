#!/usr/bin/env python3
"""A write just after all clocks of a shard step forward gets the former time, so `--from TIME` skips it.

usage: clock_step_hides_write.py SCHEMALOG_PATH BASE_PORT [--control]
Needs faketime. The clocks step together, as on one machine after NTP's correction or a resume.
--control: each write waits 1 s, in which the primary notices the step.
"""
import datetime
import json
import os
import subprocess
import time

from temporary_cluster import execute, run_script


def check_times(cluster, is_control):
    path = f"{cluster.root}/clock"

    def set_offset(seconds):
        with open(path + ".new", "w") as file:
            file.write(f"{seconds:+}")
        os.rename(path + ".new", path)

    set_offset(0)
    library = subprocess.check_output(["faketime", "-m", "-f", "+0", "printenv", "LD_PRELOAD"], text=True).strip()
    os.environ.update(LD_PRELOAD=library, FAKETIME_TIMESTAMP_FILE=path, FAKETIME_NO_CACHE="1",
                      FAKETIME_DONT_FAKE_MONOTONIC="1", FAKETIME_FORCE_MONOTONIC_FIX="0")
    cluster.start_cluster()
    connection = cluster.connect()
    execute(connection, "CREATE TABLE invoice (id INT PRIMARY KEY)")
    skipped_keys = []
    for key in range(1, 5):
        set_offset(30 * key)
        time.sleep(1 if is_control else 0)
        start = datetime.datetime.fromtimestamp(time.time() + 30 * key - 1, datetime.timezone.utc).isoformat()
        execute(connection, f"INSERT INTO invoice VALUES ({key})")
        output = cluster.run_command("stream", "--from", start, "--until", "now").stdout
        if not any(event.get("after") == {"id": key} for event in map(json.loads, output.splitlines())):
            skipped_keys.append(key)
    print("expected: `--from` 1 s before each INSERT skips the keys []")
    print("actual:", skipped_keys)
    return not skipped_keys


run_script(check_times)
