#!/usr/bin/env python3
"""The demo reports blocked queries on two cores of which it gets only half the time.

Its JVMs see two cores, and run on one. With --control they run on two.
"""
import os
import subprocess

from temporary_cluster import SetupError, run_script


def check_demo(cluster, is_control):
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-2 if is_control else -1:])
    os.makedirs(cluster.directory, exist_ok=True)
    options = f"-XX:ActiveProcessorCount=2 -Djava.io.tmpdir={cluster.directory}"
    result = subprocess.run([cluster.command, "demo", "--duration", "6s"], capture_output=True, text=True,
                            env={**os.environ, "JAVA_TOOL_OPTIONS": options})
    if result.returncode != 0 and "BLOCKED_QUERY" not in result.stdout:
        raise SetupError(result.stdout + result.stderr)
    print(f"expected: no violation\nactual: {result.stdout}")
    return result.returncode == 0


run_script(check_demo)
