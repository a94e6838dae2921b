#!/usr/bin/env python3
"""An unreadable page that holds the boundary of two large log entries ends its server after every start.

SegmentLog.repair overwrites whole records, not whole pages. Linux must read a page before a buffered write of a part of it, so
that write fails too. Needs cc on PATH, for a preloaded library that fails reads and partial writes of one 4096-byte page with
EIO until all of it is written. --control: the page is in the middle of one entry.
"""
import os
import subprocess
import time

from cluster_support import run_scenario

PAGE_BYTES = 4096
FAULT_SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <sys/stat.h>
#include <unistd.h>

typedef ssize_t (*transfer_function)(int, const void *, size_t, off64_t);

/* MARKER_PATH is a hard link to the damaged file. */
static int is_damaged(int descriptor, size_t length, off64_t offset) {
  struct stat file, marker;
  return offset < PAGE_OFFSET + 4096 && offset + length > PAGE_OFFSET && !fstat(descriptor, &file)
      && !stat(MARKER_PATH, &marker) && file.st_dev == marker.st_dev && file.st_ino == marker.st_ino;
}

ssize_t pread64(int descriptor, void *buffer, size_t length, off64_t offset) {
  if (is_damaged(descriptor, length, offset)) {
    errno = EIO;
    return -1;
  }
  return ((transfer_function) dlsym(RTLD_NEXT, "pread64"))(descriptor, buffer, length, offset);
}

ssize_t pwrite64(int descriptor, const void *buffer, size_t length, off64_t offset) {
  if (is_damaged(descriptor, length, offset)) {
    if (offset > PAGE_OFFSET || offset + length < PAGE_OFFSET + 4096) {
      errno = EIO;
      return -1;
    }
    unlink(MARKER_PATH);
  }
  return ((transfer_function) dlsym(RTLD_NEXT, "pwrite64"))(descriptor, buffer, length, offset);
}
"""


def check_repair(scenario):
    library, marker = scenario.directory / "fault.so", scenario.directory / "damaged"
    cluster = scenario.create_cluster()
    cluster.run_command("replica", "promote", "shard0-a")
    cluster.execute("CREATE TABLE item (id INT PRIMARY KEY, body LONGTEXT)",
                    *[f"INSERT INTO item VALUES ({key}, '{'x' * 600_000}end')" for key in range(4)])
    cluster.run_command("replica", "promote", "shard0-b")  # A new term seals the segment.
    time.sleep(1)
    cluster.run_command("cluster", "stop", "shard0-c")
    segment = max((cluster.path / "data/shard0-c").glob("*.log"), key=lambda path: path.stat().st_size)
    page_index = segment.read_bytes().index(b"xend") // PAGE_BYTES - (10 if scenario.is_control else 0)
    subprocess.run(["cc", "-shared", "-fPIC", f"-DPAGE_OFFSET={page_index * PAGE_BYTES}", f'-DMARKER_PATH="{marker}"', "-o", library, "-x", "c", "-"],
                   input=FAULT_SOURCE, text=True, check=True)
    os.environ["LD_PRELOAD"] = str(library)
    os.link(segment, marker)
    roles = []
    for _ in range(2):
        cluster.run_command("cluster", "start", "shard0-c", check=False)
        time.sleep(6)
        roles.append(cluster.get_roles()["shard0-c"])
    print([line.strip() for line in (cluster.path / "logs/shard0-c.log").read_text().splitlines() if "Exception" in line or "SegmentLog." in line][:3])
    print(f"role of shard0-c after each of two starts: expected 'replica' at last, actual {roles}")
    return roles[-1] == "replica"


run_scenario(check_repair)
