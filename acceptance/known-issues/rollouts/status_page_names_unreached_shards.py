#!/usr/bin/env python3
"""The status page misdescribes or omits drift of tables that a paused rollout has created.

It reports a changed column of item as the table's absence from the unreached shards, and omits that coupon was dropped.
With --control nothing drifts.
"""
import json
import time
import urllib.request

from support import Cluster, execute, run_main


def check_page(arguments):
    with Cluster(arguments.schemalog_path, arguments.base_port, 3) as cluster:
        cluster.run_rollout("CREATE TABLE item (id INT PRIMARY KEY, fee INT); CREATE TABLE coupon (id INT PRIMARY KEY)", "--pause-after", 1)
        if not arguments.control:
            execute(cluster.connect("orders:0"), "ALTER TABLE item MODIFY fee BIGINT")
            execute(cluster.connect("orders:0"), "DROP TABLE coupon")
        time.sleep(15)
        address = cluster.get_status()["routers"][0]["http_address"]
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{address}/api/status") as response:
            problems = json.load(response)["problems"]["items"]
        details = [line for problem in problems if problem["key"] == "drift" for line in problem["details"]]
        expected = [] if arguments.control else ["fee", "coupon"]
        actual = [name for name in ("fee", "coupon") if name in str(details)]
        print(f"expected: warnings name {expected}\nactual: warnings name {actual}: {details}")
        return actual == expected


run_main(check_page)
