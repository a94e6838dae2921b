#!/usr/bin/env python3
"""`stream --from T` repeats earlier rows if the servers started with clocks an hour ahead, which were corrected before T.

Needs faketime. With --control the servers do not restart while their clocks are ahead.
"""
import datetime
import os
import subprocess
import time

from cluster_support import run_scenario


def set_clock_offset(offset_file, seconds):
    offset_file.with_suffix(".tmp").write_text(f"+{seconds}\n")
    offset_file.with_suffix(".tmp").rename(offset_file)
    time.sleep(3)


def check_start_time(scenario):
    offset_file = scenario.directory / "clock-offset"
    set_clock_offset(offset_file, 0)
    variables = os.environ | {"LD_PRELOAD": "/usr/$LIB/faketime/libfaketimeMT.so.1", "FAKETIME_TIMESTAMP_FILE": str(offset_file),
                              "FAKETIME_CACHE_DURATION": "1", "FAKETIME_DONT_FAKE_MONOTONIC": "1", "FAKETIME_FORCE_MONOTONIC_FIX": "0"}
    cluster = scenario.open_directory("cluster")

    def start_cluster(*arguments):
        subprocess.run(cluster.build_command("cluster", "up", *arguments), env=variables, check=True, capture_output=True)

    start_cluster("--shards", 1, "--routers", 1, "--base-port", scenario.base_port)
    cluster.execute("CREATE TABLE t (id INT PRIMARY KEY)", "INSERT INTO t VALUES (1)")
    set_clock_offset(offset_file, 3600)
    if not scenario.is_control:
        cluster.run_command("cluster", "down")
        start_cluster()
    cluster.execute("INSERT INTO t VALUES (2)")
    set_clock_offset(offset_file, 0)
    cluster.execute("INSERT INTO t VALUES (3)")
    time.sleep(1)
    start_time = datetime.datetime.now(datetime.timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%fZ")
    time.sleep(1)
    cluster.execute("INSERT INTO t VALUES (4)")
    ids = [event["after"]["id"] for event in cluster.read_stream("--from", start_time)[1] if event.get("op") == "c"]
    assert ids, "the stream gave no row"
    print(f"expected: [4]\nactual: {ids}")
    return ids == [4]


run_scenario(check_start_time)
