#!/usr/bin/env python3
"""`cluster restart` stops a server while another server's syncs hang, and the shard stops serving.

RollingRestart.findShardProblem reads only roles and terms, although that server already fails /health. Needs cc on PATH, for a
preloaded library that blocks fdatasync. --control: `cluster wait` runs instead of the restart.
"""
import os
import subprocess
import time

import pymysql

from cluster_support import run_scenario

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
    time.sleep(1)
    (cluster.path / "hang/shard0-c").mkdir(parents=True)
    for _ in range(14):
        cluster.execute("UPDATE invoice SET total = total + 1 WHERE id = 1")
        time.sleep(0.5)
    command = cluster.start_command("cluster", "wait" if scenario.is_control else "restart", "--timeout", "10s")
    deadline, error_numbers = time.monotonic() + 25, []
    while time.monotonic() < deadline:
        try:
            cluster.execute("UPDATE invoice SET total = total + 1 WHERE id = 1")
        except pymysql.MySQLError as error:
            error_numbers.append(error.args[0])
        time.sleep(0.1)
    print("output of the command:", command.communicate(timeout=60)[0].splitlines())
    print(f"errors of writes: expected [], actual {error_numbers[:5]}; roles {cluster.get_roles()}")
    return not error_numbers


run_scenario(check_behaviour)
