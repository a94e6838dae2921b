"""Shared by the stream benchmarks: a temporary cluster, and the timing of a consumer process."""

import collections
import contextlib
import dataclasses
import fcntl
import json
import os
import pathlib
import re
import subprocess
import tempfile
import time

ROOT = pathlib.Path(__file__).resolve().parents[2]
# The environment variable selects another build, for a comparison.
SCHEMALOG = os.environ.get("SCHEMALOG", ROOT / "bin" / "schemalog")
JAVA_HOME = pathlib.Path(subprocess.check_output([ROOT / "bin" / "find-jdk"], text=True).strip())
JAVA = JAVA_HOME / "bin" / "java"
PIPE_BYTES = 1 << 20
ROLES = ["primary", "query replica", "stream replica"]


@dataclasses.dataclass
class Cluster:
    directory: pathlib.Path

    def create_command(self, *arguments):
        return [SCHEMALOG, *map(str, arguments), "--cluster", self.directory]

    def run_command(self, *arguments):
        return subprocess.check_output(self.create_command(*arguments), text=True)

    def start_command(self, *arguments):
        command = self.create_command(*arguments)
        return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)

    def get_servers(self):
        return json.loads(self.run_command("status", "--json"))["servers"]

    def get_shard_count(self):
        return len(set(re.findall(r"\bshard\d+-", (self.directory / "cluster.yaml").read_text())))

    def get_server_pids(self):
        return {server["pid"] for server in self.get_servers()}

    def get_pids_by_role(self):
        servers = self.get_servers()
        pids = {role: [] for role in ROLES}
        for index, server in enumerate(servers):
            if server["role"] == "primary":
                for offset, role in enumerate(ROLES):
                    member = (index + offset) % len(ROLES)
                    pids[role].append(servers[server["shard"] * len(ROLES) + member]["pid"])
        return pids

    @contextlib.contextmanager
    def start(self, *options):
        try:
            self.run_command("cluster", "up", *options)
            yield self
        finally:
            self.run_command("cluster", "down")


@dataclasses.dataclass
class Timing:
    first_line_seconds: float
    first_line_cpu_seconds: float
    seconds: float
    cpu_seconds: float
    source_cpu_seconds: float
    output_bytes: int
    first_line: bytes


def wait_for_output(process):
    """Returns the output of a process from `start_command`, which must succeed."""
    output = process.communicate()[0]
    if process.returncode:
        raise RuntimeError(output)
    return output


def read_cpu_seconds(pids):
    """Returns the user and system time of all threads of the processes `pids`."""
    ticks = 0
    for pid in pids:
        fields = pathlib.Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
        ticks += int(fields[11]) + int(fields[12])
    return ticks / os.sysconf("SC_CLK_TCK")


def read_scheduler_counters(pids):
    """Returns the CPU time and wake-ups of the processes `pids`, without JIT compiler threads."""
    counters = collections.Counter()
    for pid in pids:
        for thread in pathlib.Path(f"/proc/{pid}/task").iterdir():
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                status = (thread / "status").read_text()
                if "Compiler" not in status:
                    nanoseconds = int((thread / "schedstat").read_text().split()[0])
                    wake_ups = int(re.search(r"\nvoluntary_ctxt_switches:\s+(\d+)", status)[1])
                    counters.update(cpu_seconds=nanoseconds / 1e9, wake_ups=wake_ups)
    return counters


def time_consumer(command, line_count, source_pids, is_complete=None):
    """Runs `command` until it has printed `line_count` lines and `is_complete(chunk)` is true."""
    source_start = read_cpu_seconds(source_pids)
    start = time.monotonic()
    with (
        tempfile.TemporaryFile() as log,
        subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log, bufsize=0) as process,
    ):
        try:
            fcntl.fcntl(process.stdout, fcntl.F_SETPIPE_SZ, PIPE_BYTES)
            first = None
            output_bytes = 0
            complete = False
            while not complete:
                chunk = process.stdout.read(PIPE_BYTES)
                if not chunk:
                    log.seek(0)
                    raise RuntimeError(f"{command} ended early: {log.read()[-2000:]}")
                first = first or (time.monotonic() - start, read_cpu_seconds([process.pid]), chunk)
                line_count -= chunk.count(b"\n")
                output_bytes += len(chunk)
                complete = (is_complete is None or is_complete(chunk)) and line_count <= 0
            return Timing(
                first[0],
                first[1],
                time.monotonic() - start,
                read_cpu_seconds([process.pid]),
                read_cpu_seconds(source_pids) - source_start,
                output_bytes,
                first[2].partition(b"\n")[0],
            )
        finally:
            process.kill()


def time_resume(cluster, name, start, shard_count):
    """Prints the time from `start` to an event of every shard, and returns those events' positions."""
    positions = {}

    def has_seen_all(chunk):
        for position, shard in re.findall(rb'"position":"((\d+):\d+:\d+)"', chunk):
            positions.setdefault(shard, position)
        return len(positions) == shard_count

    timing = time_consumer(cluster.create_command("stream", "--from", start), 1, [], has_seen_all)
    print(
        f"{name}: first event after {timing.first_line_seconds:.2f} s, of every shard after"
        f" {timing.seconds:.2f} s ({timing.cpu_seconds:.2f} s of CPU)",
        flush=True,
    )
    return b",".join(positions.values()).decode()


def format_throughput(timing, row_count):
    """Describes a run's cost for each row. Start-up is included."""
    return (
        f"{timing.cpu_seconds / row_count * 1e6:.2f} us/row in the consumer"
        f" ({(timing.cpu_seconds - timing.first_line_cpu_seconds) / row_count * 1e6:.2f} after"
        f" its first event), {timing.source_cpu_seconds / row_count * 1e6:.2f} us/row in the"
        f" database, {row_count / timing.seconds:,.0f} rows/s,"
        f" {timing.output_bytes // row_count} bytes/row"
    )
