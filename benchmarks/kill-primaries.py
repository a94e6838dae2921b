#!/usr/bin/python3
"""Kills this machine's primaries of the given shards as a schema change reaches their logs.

Run it on every server machine before the rollout reaches the first of those shards. Each victim is
started again after a delay. Prints one line for each kill.
"""
import argparse
import concurrent.futures
import os
import pathlib
import signal
import subprocess
import time

POLL_SECONDS = 0.002
READ_BYTES = 16 << 10


def wait_for_text(data_directory, text, deadline):
    """Follows the last log segment, which ends in preallocated zeros, from its present end."""
    path = max(data_directory.glob("*.log"))
    offset = len(path.read_bytes().rstrip(b"\0"))
    while time.time() < deadline:
        with path.open("rb") as segment:
            segment.seek(offset)
            content = segment.read(READ_BYTES).rstrip(b"\0")
        if text in content:
            return True
        if len(content) > len(text):
            offset += len(content) - len(text)
            continue
        latest = max(data_directory.glob("*.log"))
        if latest != path:
            path, offset = latest, 0
        time.sleep(POLL_SECONDS)
    return False


def kill_at_change(arguments, server):
    deadline = time.time() + arguments.timeout
    if not wait_for_text(arguments.cluster / "data" / server, arguments.text.encode(), deadline):
        print(f"{server} did not log {arguments.text!r} within {arguments.timeout} s", flush=True)
        return
    os.kill(int((arguments.cluster / "run" / f"{server}.pid").read_text()), signal.SIGKILL)
    print(f"{time.time():.3f} killed {server}", flush=True)
    time.sleep(arguments.restart_after)
    subprocess.run(
        [arguments.schemalog, "cluster", "up", "--cluster", arguments.cluster, "--host", arguments.host], check=True
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--schemalog", default=pathlib.Path(__file__).parent / "../bin/schemalog")
    parser.add_argument("--cluster", type=pathlib.Path, required=True)
    parser.add_argument("--host", required=True, help="this machine's name in the cluster file")
    parser.add_argument("--text", required=True, help="text that only the change contains, such as a column name")
    parser.add_argument("--timeout", type=int, default=1500, help="seconds to wait for the change")
    parser.add_argument("--restart-after", type=int, default=15, help="seconds")
    parser.add_argument("servers", nargs="+", help="the primaries, as 'status' names them")
    arguments = parser.parse_args()
    local = [server for server in arguments.servers if (arguments.cluster / "run" / f"{server}.pid").exists()]
    with concurrent.futures.ThreadPoolExecutor(len(arguments.servers)) as executor:
        list(executor.map(lambda server: kill_at_change(arguments, server), local))


if __name__ == "__main__":
    main()
