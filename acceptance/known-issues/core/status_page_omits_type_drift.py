#!/usr/bin/env python3
"""The status page does not report a column's type that drifted on the only shard that a paused rename of the table has reached.

With --control the rollout renames nothing.
"""
import json
import time
import urllib.request

from temporary_cluster import execute, run_script


def check_page(cluster, is_control):
    cluster.start_cluster(shard_count=2)
    execute(cluster.connect(), "CREATE TABLE invoice (id INT PRIMARY KEY, fee INT)")
    sql, table = ("ALTER TABLE invoice ADD note INT", "invoice") if is_control else ("RENAME TABLE invoice TO bill", "bill")
    cluster.run_command("rollout", "start", "--sql", sql, "--allow-breaking", "--duration", "0s", "--pause-after", 1, "--wait")
    execute(cluster.connect("orders:0"), f"ALTER TABLE {table} MODIFY fee BIGINT")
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
