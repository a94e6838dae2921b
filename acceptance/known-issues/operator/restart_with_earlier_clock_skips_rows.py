#!/usr/bin/env python3
"""After a restart with the clock 85 s behind, `stream --from T` skips a row that was logged 62 s after T.

An election ends the idle period, so the log looks as if the new primary had a clock that was ahead.
Needs faketime. --control: the cluster restarts with the right clock.
"""
import datetime
import os
import subprocess
import time

from cluster_support import require, run_scenario

IDLE_SECONDS = 62
STEP_SECONDS = 85


def check_behaviour(scenario):
    offset_file = scenario.directory / "clock-offset"
    offset_file.write_text("+0\n")
    library = subprocess.check_output(["faketime", "-m", "-f", "+0", "printenv", "LD_PRELOAD"], text=True).strip()
    variables = {"LD_PRELOAD": library, "FAKETIME_TIMESTAMP_FILE": str(offset_file), "FAKETIME_CACHE_DURATION": "1",
                 "FAKETIME_DONT_FAKE_MONOTONIC": "1", "FAKETIME_FORCE_MONOTONIC_FIX": "0"}
    os.environ.update(variables)
    cluster = scenario.create_cluster()
    for name in variables:
        del os.environ[name]
    cluster.execute("CREATE TABLE invoice (id INT PRIMARY KEY, old_name INT)", "INSERT INTO invoice VALUES (1, 0)")
    time.sleep(3)
    start_seconds = time.time()
    start = datetime.datetime.fromtimestamp(start_seconds, datetime.timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%fZ")
    time.sleep(IDLE_SECONDS)
    cluster.run_command("replica", "promote", next(name for name, role in cluster.get_roles().items() if role == "replica"))
    cluster.execute("INSERT INTO invoice VALUES (2, 0)", "ALTER TABLE invoice RENAME COLUMN old_name TO new_name", database="orders:0")
    cluster.run_command("cluster", "down")
    if not scenario.is_control:
        temporary_file = offset_file.with_suffix(".tmp")
        temporary_file.write_text(f"-{STEP_SECONDS}\n")
        temporary_file.rename(offset_file)
    subprocess.run(cluster.build_command("cluster", "up"), env=os.environ | variables, check=True, capture_output=True)
    time.sleep(max(0, start_seconds + STEP_SECONDS + 1 - time.time()))
    cluster.execute("INSERT INTO invoice VALUES (3, 0)")
    exit_status, events, _ = cluster.read_stream("--from", start)
    ids = [event["after"]["id"] for event in events if event.get("after")]
    shown = cluster.run_command("schema", "show", "--table", "invoice", "--shard", 0, "--at", start, check=False)
    column = next((name for name in ("old_name", "new_name") if name in shown.stdout), shown.stderr.strip())
    offsets = {event["after"]["id"]: round(event["source"]["ts_ms"] / 1000 - start_seconds, 1)
               for event in cluster.read_stream("--from", "earliest")[1] if event.get("after")}
    require(offsets[1] < 0 < offsets[2], f"unexpected timestamps: {offsets}")
    print(f"source.ts_ms of each row, in seconds after T: {offsets}")
    print("expected: `stream --from T` gives [2, 3]; `schema show --at T` gives old_name")
    print(f"actual:   `stream --from T` gives {ids} and exits with {exit_status}; `schema show --at T` gives {column}")
    return ids == [2, 3] and (column == "old_name" or shown.returncode == 3)


run_scenario(check_behaviour)
