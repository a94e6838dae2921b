#!/usr/bin/env python3
"""The status page ignores stopped MySQL appliers, shows a stopped shard's schema as current, and misreports whether MySQL serves.

Each case reads /api/status. With --control no applier, shard or server is stopped.
"""
import json
import os
import signal
import urllib.request

from mysql_shard import poll_value, run_check, wait_until

REFRESH_TIMEOUT = 6


def report_case(name, is_right, expected, actual):
    print(f"{name}: {'right' if is_right else 'wrong'}; expected {expected}, actual {actual}", flush=True)
    return is_right


def check_page(environment, is_control):
    primary = environment.primary
    primary.execute("CREATE TABLE orders.invoice (id INT PRIMARY KEY)")
    environment.start_cluster()
    url = f"http://{environment.get_status()['routers'][0]['http_address']}/api/status?table=invoice"
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

    def get_report():
        with opener.open(url, timeout=20) as response:
            return json.load(response)

    def list_problems():
        return [" ".join([problem["title"], *problem["details"]]) for problem in get_report()["problems"]["items"]]

    wait_until(lambda: get_report()["is_complete"] and not list_problems(), 60, "a complete report without problems")
    for replica in [] if is_control else environment.replicas:
        replica.execute("STOP REPLICA SQL_THREAD")
    problems = poll_value(list_problems, REFRESH_TIMEOUT) or []
    results = [report_case("stopped appliers", bool(problems) != is_control, "[]" if is_control else "a warning", problems)]
    for replica in environment.replicas:
        replica.execute("START REPLICA")

    def is_schema_current_or_unknown():
        report = get_report()
        table = report["table"] or {}
        return not report["tables"]["is_current"] or not table.get("versions") or "`note`" in table["definition"]

    primary.execute("USE orders", f"SET binlog_format = {'ROW' if is_control else 'STATEMENT'}", "INSERT INTO invoice VALUES (1)",
                    "ALTER TABLE invoice ADD note INT")
    wait_until(environment.is_saved if is_control else lambda: "has stopped following" in str(list_problems()), 60, "saved or stopped")
    is_right = bool(poll_value(is_schema_current_or_unknown, REFRESH_TIMEOUT))
    results.append(report_case("stopped shard's schema", is_right, "a current or unknown version",
                               "current or unknown" if is_right else "the old version, shown as current"))

    for server in [] if is_control else environment.servers:
        server.stop()
    wait_until(lambda: is_control or {server["role"] for server in environment.get_source().get("servers", [])} == {"down"},
               60, "status reports every MySQL server as down")
    poll_value(lambda: get_report()["shards"]["available_count"] == int(is_control), REFRESH_TIMEOUT)
    serving_count = get_report()["shards"]["available_count"]
    results.append(report_case("dead MySQL servers", serving_count == int(is_control), f"{int(is_control)} shards serving", serving_count))

    if not is_control:
        for name in ("shard0-a", "shard0-b", "shard0-c"):
            os.kill(environment.get_node_pid(name), signal.SIGKILL)
        primary.start()
        wait_until(lambda: get_report()["servers"]["up_count"] == 0, 60, "the page reports every Schemalog server as down")
    primary.execute("INSERT INTO orders.invoice (id) VALUES (2)")
    problems = list_problems()
    results.append(report_case("MySQL's writes", "writes and primary reads fail" not in str(problems),
                               "no report of failing writes, since an INSERT succeeded", problems))
    return all(results)


run_check(check_page)
