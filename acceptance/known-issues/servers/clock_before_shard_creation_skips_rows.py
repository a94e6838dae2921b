#!/usr/bin/env python3
"""After the clocks are set back to before the shard's creation, `stream --from T` skips rows that were written after T.

usage: clock_before_shard_creation_skips_rows.py SCHEMALOG_PATH BASE_PORT [--control]
Needs faketime. TimeLookup takes the step for the correction of clocks that were ahead, so T means its second occurrence.
--control: the clocks are not set back.
"""
import datetime
import json
import os
import time
from pathlib import Path

from temporary_cluster import execute, run_script

# The dynamic linker expands $LIB.
FAKETIME_LIBRARY = "/usr/$LIB/faketime/libfaketimeMT.so.1"
STEP_SECONDS = 600


def check_stream(cluster, is_control):
    offset_file = Path(cluster.root, "clock-offset")
    offset_file.write_text("+0\n")
    variables = {"LD_PRELOAD": FAKETIME_LIBRARY, "FAKETIME_TIMESTAMP_FILE": str(offset_file), "FAKETIME_CACHE_DURATION": "1",
                 "FAKETIME_DONT_FAKE_MONOTONIC": "1", "FAKETIME_FORCE_MONOTONIC_FIX": "0"}
    os.environ.update(variables)
    cluster.start_cluster()
    for name in variables:
        del os.environ[name]
    connection = cluster.connect()
    execute(connection, "CREATE TABLE invoice (id INT PRIMARY KEY)")
    execute(connection, "INSERT INTO invoice VALUES (1)")
    if not is_control:
        temporary_file = offset_file.with_suffix(".tmp")
        temporary_file.write_text(f"-{STEP_SECONDS}\n")
        temporary_file.rename(offset_file)
    time.sleep(3)
    execute(connection, "INSERT INTO invoice VALUES (2)")
    time.sleep(2)
    start = datetime.datetime.fromtimestamp(time.time() - STEP_SECONDS, datetime.timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%fZ")
    execute(connection, "INSERT INTO invoice VALUES (3)")
    output = cluster.run_command("stream", "--from", start, "--until", "now").stdout
    ids = [event["after"]["id"] for event in map(json.loads, output.splitlines()) if event.get("after")]
    print(f"expected: [1, 2, 3] from {start}, which precedes the shard's creation")
    print(f"actual:   {ids}")
    return ids == [1, 2, 3]


run_script(check_stream)
