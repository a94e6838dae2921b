#!/usr/bin/python3
"""Alters every table of 'bench prepare', one shard at a time, and checks every shard's history.

Prints the seconds a shard and each router's notification bytes a shard. Exits with 1 unless every
shard has each statement exactly once. Without --cluster it starts a temporary cluster on this
machine, and also prints the latency before and during the migration. With --cluster, run it
on a machine without nodes: its check of the histories takes up to eight cores.
"""
import argparse
import base64
import concurrent.futures
import datetime
import json
import os
import pathlib
import re
import signal
import ssl
import statistics
import subprocess
import sys
import tempfile
import time
import urllib.request

LOAD_START_SECONDS = 8
WARM_UP_SECONDS = 10


class Cluster:
    def __init__(self, schemalog, directory):
        self.schemalog = schemalog
        self.directory = directory

    def build_command(self, *arguments):
        return [self.schemalog, *map(str, arguments), "--cluster", self.directory]

    def run(self, *arguments):
        return subprocess.check_output(self.build_command(*arguments), text=True)

    def get_status(self):
        return json.loads(self.run("status", "--json"))

    def fetch(self, node, path):
        authority = self.directory / "ca.pem"
        if not authority.exists():
            return urllib.request.urlopen(f"http://{node['http_address']}{path}", timeout=30).read().decode()
        # Only this cluster's nodes have a certificate from its authority.
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.load_verify_locations(authority)
        context.check_hostname = False
        credential = b"monitor:" + (self.directory / "secrets/monitor.secret").read_bytes().strip()
        request = urllib.request.Request(
            f"https://{node['http_address']}{path}",
            headers={"Authorization": "Basic " + base64.b64encode(credential).decode()},
        )
        return urllib.request.urlopen(request, timeout=30, context=context).read().decode()


def read_notification_bytes(cluster, routers):
    """Returns the bytes that each router has sent and received on tracker connections."""
    pattern = re.compile(r'_bytes\w*\{service="tracker"\} (\S+)')
    return [sum(map(float, pattern.findall(cluster.fetch(router, "/metrics")))) for router in routers]


def start_load(cluster, arguments, output_prefix):
    """Returns the processes of a generator and a consumer once their measurement has begun."""
    start_time = int(time.time()) + LOAD_START_SECONDS
    schedule = ["--start-at", start_time, "--warm-up", f"{WARM_UP_SECONDS}s", "--duration", f"{arguments.seconds}s"]
    processes = [
        subprocess.Popen(
            cluster.build_command("bench", *command, *schedule, "--output", f"{output_prefix}-{command[0]}.json"),
            stdout=subprocess.DEVNULL,
        )
        for command in (["run", "--rate", arguments.rate * arguments.shards], ["consume"])
    ]
    time.sleep(start_time + WARM_UP_SECONDS - time.time())
    return processes


def report_load(arguments, processes, output_prefix):
    for process in processes:
        process.wait()
    print(f"Load {output_prefix.name} the migration:", flush=True)
    files = [f"{output_prefix}-{command}.json" for command in ("run", "consume")]
    subprocess.run([arguments.schemalog, "bench", "report", *files], check=True)


def kill_primary(cluster, arguments, servers, rollout):
    """Kills the primary of --kill-shard once it has a third of the changes, and starts it again."""
    primary = next(
        server for server in servers if server["shard"] == arguments.kill_shard and server["role"] == "primary"
    )

    def get_schema_index():
        return int(("0 0\n" + cluster.fetch(primary, "/schema-timestamps")).strip().splitlines()[-1].split()[1])

    first_index = None
    initial_index = get_schema_index()
    while rollout.poll() is None:
        index = get_schema_index()
        first_index = first_index or (index if index > initial_index else None)
        if first_index and index > first_index + arguments.tables // 3:
            os.kill(int((cluster.directory / "run" / f"{primary['name']}.pid").read_text()), signal.SIGKILL)
            print(f"Killed {primary['name']} during its step", flush=True)
            time.sleep(3)
            cluster.run("cluster", "start", primary["name"])
            return
        time.sleep(0.05)
    sys.exit(f"the step of shard {arguments.kill_shard} ended before its primary was killed")


def check_shard(cluster, shard, rollout_id, table_count):
    """Returns the seconds from the shard's first change to its last, or None if its history is wrong."""
    history = map(json.loads, cluster.run("history", "--shard", shard, "--json").splitlines())
    changes = [change for change in history if change["rollout"] == rollout_id]
    changed_count = len({change["table"] for change in changes})
    if len(changes) != table_count or changed_count != table_count:
        print(f"Shard {shard} has {len(changes)} changes of {changed_count} tables; expected {table_count}")
        return None
    first, last = (datetime.datetime.fromisoformat(changes[index]["time"].rstrip("Z")) for index in (0, -1))
    return (last - first).total_seconds()


def migrate(cluster, arguments, work_directory):
    script = work_directory / "migration.sql"
    statements = ["statements", arguments.change, f"--tables={arguments.tables}", f"--round={arguments.round}"]
    script.write_bytes(subprocess.check_output([arguments.schemalog, "bench", *statements]))
    if not arguments.cluster:
        report_load(arguments, start_load(cluster, arguments, work_directory / "before"), work_directory / "before")
    status = cluster.get_status()
    shard_count = len(status["servers"]) // 3
    load = [] if arguments.cluster else start_load(cluster, arguments, work_directory / "during")

    bytes_before = read_notification_bytes(cluster, status["routers"])
    start_time = time.time()
    options = ["--file", script, "--duration", arguments.duration, "--allow-breaking", "--wait"]
    rollout = subprocess.Popen(cluster.build_command("rollout", "start", *options), stdout=subprocess.PIPE, text=True)
    if arguments.kill_shard is not None:
        kill_primary(cluster, arguments, status["servers"], rollout)
    rollout_id = rollout.communicate()[0].strip()
    end_time = time.time()
    if rollout.returncode:
        sys.exit(f"the rollout exited with {rollout.returncode}")
    driver = json.loads(cluster.run("rollout", "show", rollout_id, "--json"))["driver"]
    print(f"Rollout {rollout_id}, driven by {driver}, from epoch second {start_time:.0f} to {end_time:.0f}")
    print(f"Time: {end_time - start_time:.1f} s, {(end_time - start_time) / shard_count:.2f} s a shard", flush=True)
    kilobytes = [
        (after - before) / shard_count / 1000
        for before, after in zip(bytes_before, read_notification_bytes(cluster, status["routers"]))
    ]
    print(
        "Notifications a shard and router, with all shards' heartbeats: "
        f"{statistics.mean(kilobytes):.0f} KB on average, {max(kilobytes):.0f} KB at most",
        flush=True,
    )
    if load:
        report_load(arguments, load, work_directory / "during")

    with concurrent.futures.ThreadPoolExecutor(min(os.cpu_count(), 8)) as executor:
        steps = list(
            executor.map(lambda shard: check_shard(cluster, shard, rollout_id, arguments.tables), range(shard_count))
        )
    if None in steps:
        sys.exit(1)
    print(f"A shard's step took {statistics.median(steps):.2f} s in the median and {max(steps):.2f} s at most")
    print(f"All {shard_count} shards have each of the {arguments.tables} changes exactly once")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--schemalog", default=pathlib.Path(__file__).parent / "../bin/schemalog", help="the build")
    parser.add_argument("--cluster", type=pathlib.Path, help="a running, prepared cluster, on any machines")
    parser.add_argument("--tables", type=int, default=5000, help="as for 'bench prepare'")
    parser.add_argument("--change", default="expand", help="as for 'bench statements'")
    parser.add_argument("--round", type=int, default=1, help="as for 'bench statements'")
    parser.add_argument("--duration", default="1s", help="of the rollout; a short one leaves no gap between shards")
    parser.add_argument("--kill-shard", type=int, help="kills its primary, which must be on this machine, mid-step")
    parser.add_argument("--shards", type=int, default=4, help="of a temporary cluster")
    parser.add_argument("--routers", type=int, default=2, help="of a temporary cluster")
    parser.add_argument("--rate", type=int, default=1000, help="queries a second and shard of a temporary cluster")
    parser.add_argument("--seconds", type=int, default=15, help="of each measurement of that load")
    parser.add_argument("up_options", nargs="*", help="options of 'cluster up', after --")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        work_directory = pathlib.Path(name)
        cluster = Cluster(arguments.schemalog, arguments.cluster or work_directory / "cluster")
        try:
            if not arguments.cluster:
                size = ["--shards", arguments.shards, "--routers", arguments.routers]
                cluster.run("cluster", "up", *size, *arguments.up_options)
                cluster.run("bench", "prepare", "--tables", arguments.tables)
            migrate(cluster, arguments, work_directory)
        finally:
            if not arguments.cluster:
                cluster.run("cluster", "down")


if __name__ == "__main__":
    main()
