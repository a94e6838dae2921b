#!/usr/bin/env python3
"""The status page does not report a column's type that drifted on the only shard that a paused revert has reached.

With --control the paused rollout is no revert.
"""
import json
import time
import urllib.request

from temporary_cluster import execute, run_script


def check_page(cluster, is_control):
    cluster.start_cluster(shard_count=2)
    execute(cluster.connect(), "CREATE TABLE invoice (id INT PRIMARY KEY, fee INT)")
    options = ["--allow-breaking", "--duration", "0s", "--wait"]
    rollout_id = cluster.run_command("rollout", "start", "--sql", "ALTER TABLE invoice ADD note INT", *options).stdout.strip()
    if is_control:
        cluster.run_command("rollout", "start", "--sql", "ALTER TABLE invoice DROP note", "--pause-after", 1, *options)
    else:
        revert_id = cluster.run_command("rollout", "revert", rollout_id, "--duration", "1h").stdout.strip()
        deadline = time.monotonic() + 120
        while len(execute(cluster.connect("orders:0"), "SHOW COLUMNS FROM invoice")) > 2:
            assert time.monotonic() < deadline, "the revert has not reached shard 0"
            time.sleep(0.5)
        cluster.run_command("rollout", "pause", revert_id)
    execute(cluster.connect("orders:0"), "ALTER TABLE invoice MODIFY fee BIGINT")
    address = json.loads(cluster.run_command("status", "--json").stdout)["routers"][0]["http_address"]
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    deadline, has_warning = time.monotonic() + 15, False
    while not has_warning and time.monotonic() < deadline:
        time.sleep(1)
        with opener.open(f"http://{address}/api/status", timeout=20) as response:
            has_warning = any(problem["key"] == "drift" for problem in json.load(response)["problems"]["items"])
    print(f"expected: a warning\nactual: {'a' if has_warning else 'no'} warning")
    return has_warning


run_script(check_page)
