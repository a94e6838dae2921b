#!/usr/bin/env python3
"""After one slow sync in an election whose candidate then fails, two healthy servers elect no primary for 30 s or more.

RaftContext.getTermStartTimeoutMillis adds three times the last save of a term, and neither the candidate's closed connections
nor a waiting statement shortens that timer. Needs cc on PATH, for a preloaded library that blocks fdatasync.
--control: the syncs take a fraction of a second instead of 10 s.
"""
import os
import signal
import subprocess
import time

import pymysql

from cluster_support import require, run_scenario, wait_until

FAULT_SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

/* Blocks for a file in data/NODE while the directory hang/NODE exists. */
int fdatasync(int descriptor) {
  char link[64], path[4096] = {0};
  sprintf(link, "/proc/self/fd/%d", descriptor);
  char *data = readlink(link, path, sizeof path - 1) > 0 ? strstr(path, "/data/shard") : NULL;
  if (data) {
    memcpy(data, "/hang", 5);
    *strchrnul(data + 6, '/') = 0;
    while (access(path, F_OK) == 0) usleep(50000);
  }
  return ((int (*)(int)) dlsym(RTLD_NEXT, "fdatasync"))(descriptor);
}
"""


def check_behaviour(scenario):
    library = scenario.directory / "fault.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, "-x", "c", "-"], input=FAULT_SOURCE, text=True, check=True)
    os.environ["LD_PRELOAD"] = str(library)
    cluster = scenario.create_cluster()
    cluster.run_command("replica", "promote", "shard0-a")
    cluster.execute("CREATE TABLE invoice (id INT PRIMARY KEY, total INT)", "INSERT INTO invoice VALUES (1, 0)")
    candidate_pid = cluster.get_servers()["shard0-b"]["pid"]
    time.sleep(1)
    voters = ("shard0-a", "shard0-c")
    for name in voters:
        (cluster.path / "hang" / name).mkdir(parents=True)
    command = cluster.start_command("replica", "promote", "shard0-b")
    require(wait_until(lambda: all(list((cluster.path / "data" / name).glob("member?*")) for name in voters), 20), "the voters saved no term")
    os.kill(candidate_pid, signal.SIGKILL)
    command.kill()
    time.sleep(0 if scenario.is_control else 10)
    for name in voters:
        (cluster.path / "hang" / name).rmdir()
    start = time.monotonic()
    while time.monotonic() - start < 60:
        try:
            cluster.execute("UPDATE invoice SET total = total + 1 WHERE id = 1")
            break
        except pymysql.MySQLError:
            time.sleep(0.1)
    outage_seconds = time.monotonic() - start
    print(f"a write within 10 s of the disks' recovery: expected True, actual {outage_seconds < 10} ({outage_seconds:.1f} s)")
    return outage_seconds < 10


run_scenario(check_behaviour)
