#!/usr/bin/env python3
"""The status page omits a stalled reader and drift, and gives false start times.

Each case reads /api/status. With --control the page is open throughout, no router restarts, the paused rollout changes
another table, and both servers are killed at once.
"""
import contextlib
import json
import os
import select
import signal
import subprocess
import time
import urllib.request

from temporary_cluster import execute, run_script, wait_until

STALL_SECONDS = 8
TOLERANCE_SECONDS = 4


class StatusPage:
    def __init__(self, cluster):
        self.address = json.loads(cluster.run_command("status", "--json").stdout)["routers"][0]["http_address"]
        self.opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

    def get_report(self):
        """Returns the next complete report. The header is green if such a report has no problem."""
        def get_complete_report():
            with contextlib.suppress(OSError), self.opener.open(f"http://{self.address}/api/status", timeout=20) as response:
                report = json.load(response)
                return report["is_complete"] and report
        return wait_until(get_complete_report, 60, "a complete report")

    def find_problem(self, key):
        return next((problem for problem in self.get_report()["problems"]["items"] if problem["key"] == key), {})

    def poll_problem(self, key, timeout, title=""):
        """Returns the problem `key` once its title contains `title`, or its last value after `timeout` seconds."""
        deadline = time.monotonic() + timeout
        while not ((problem := self.find_problem(key)) and title in problem["title"]) and time.monotonic() < deadline:
            time.sleep(0.3)
        return problem

    def sleep(self, seconds, is_open):
        deadline = time.monotonic() + seconds
        while time.monotonic() < deadline:
            if is_open:
                self.get_report()
            time.sleep(0.3)


def report_case(name, is_right, expected, actual):
    print(f"{name}: {'right' if is_right else 'wrong'}; expected {expected}, actual {actual}", flush=True)
    return is_right


def report_presence(name, problem):
    return report_case(name, bool(problem), "a warning", problem.get("title", "no warning"))


def report_start_time(name, problem, start_time, end_time):
    """The state began between start_time and end_time."""
    shown_time = problem["since"]["time_millis"] / 1000
    error_seconds = shown_time - min(max(shown_time, start_time), end_time)
    is_right = abs(error_seconds) < TOLERANCE_SECONDS or (error_seconds > 0 and not problem["since"]["is_exact"])
    return report_case(name, is_right, f"a start time within {TOLERANCE_SECONDS} s", f"{error_seconds:+.1f} s for '{problem['title']}'")


def start_reader(cluster, stack, table):
    reader = subprocess.Popen([cluster.command, "stream", "--cluster", cluster.directory, "--from", "earliest", "--tables", table,
                               "--name", table, "--checkpoint", f"{cluster.root}/{table}.json", "--ack-on-write"],
                              stdout=subprocess.PIPE)
    stack.callback(reader.wait)
    stack.callback(reader.kill)
    wait_until(lambda: table in cluster.run_command("reader", "list", check=False).stdout, 60, f"reader {table} is listed")
    return reader


def check_readers(cluster, page, stack, is_control):
    connection = cluster.connect()
    blocked_reader = start_reader(cluster, stack, "event")

    def stall_reader(first_id):
        """Fills the reader's output pipe, and returns the times before and after the inserts."""
        start_time = time.time()
        for row_id in range(first_id, first_id + 20):
            execute(connection, f"INSERT INTO event VALUES ({row_id}, '{'x' * 60000}')")
            time.sleep(0.05)
        end_time = time.time()
        page.sleep(STALL_SECONDS, is_open=is_control)
        return start_time, end_time

    stall_reader(0)
    results = [report_presence("stalled reader at first look", page.poll_problem("reader-event", 20 if is_control else 0))]
    while select.select([blocked_reader.stdout], [], [], 2)[0] and os.read(blocked_reader.stdout.fileno(), 1 << 20):
        pass
    page.sleep(2, is_open=is_control)
    times = stall_reader(100)
    results.append(report_start_time("second stall", page.poll_problem("reader-event", 30, "is stalled"), *times))
    return results


def check_drift(cluster, page, is_control):
    execute(cluster.connect("orders:1"), "ALTER TABLE invoice ADD manual_column INT")
    wait_until(lambda: page.find_problem("drift"), 60, "the drift warning")
    if not is_control:
        cluster.send_signal("router0", signal.SIGKILL)
        cluster.start_node("router0")
    results = [report_presence("drift after a router's restart", page.find_problem("drift"))]
    cluster.run_command("rollout", "start", "--sql", f"ALTER TABLE {'event' if is_control else 'invoice'} ADD note INT",
                        "--duration", "0s", "--pause-after", 1, "--wait")
    time.sleep(4)  # The router compares the shards every 2 s.
    return results + [report_presence("drift beside a paused rollout", page.poll_problem("drift", 8))]


def check_page(cluster, is_control):
    cluster.start_cluster(shard_count=2)
    page = StatusPage(cluster)
    execute(cluster.connect(), "CREATE TABLE event (id INT PRIMARY KEY, body TEXT)")
    execute(cluster.connect(), "CREATE TABLE invoice (id INT PRIMARY KEY)")
    with contextlib.ExitStack() as stack:
        results = check_readers(cluster, page, stack, is_control)
    results += check_drift(cluster, page, is_control)

    first_server, second_server = (cluster.list_nodes(shard, "replica")[0] for shard in (0, 1))
    cluster.send_signal(first_server, signal.SIGKILL)
    if not is_control:
        wait_until(lambda: page.find_problem("servers-down"), 30, f"{first_server} is down")
        time.sleep(TOLERANCE_SECONDS + 1)
    start_time = time.time()
    cluster.send_signal(second_server, signal.SIGKILL)
    problem = page.poll_problem("servers-down", 30, "2 servers")
    results.append(report_start_time("grouped outage", problem, start_time, time.time()))
    return all(results)


run_script(check_page)
