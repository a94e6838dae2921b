#!/usr/bin/env python3
"""Shows where the time of each machine of a run goes, from the kernel's counters.

On every machine, beside the load:   time_shares.py sample START_EPOCH_SECONDS SECONDS ROLE FILE
On one machine, with all files:      time_shares.py report FILE...

The report has the median machine, the 90th percentile and the highest of each role.
"""
import collections
import contextlib
import json
import os
import re
import socket
import sys
import time
from pathlib import Path

TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
CPU_STATES = ["user", "user", "system", "idle", "iowait", "interrupts", "interrupts", "steal"]
PROGRAM_PATTERNS = {
    "generator": r"\bbench (run|prepare)\b",
    "consumers": r"\bbench consume\b",
    "router": r"java .*\brouter\d",
    "servers": r"java .*\bshard\d+-",
    "mysqld": r"^\S*mysqld ",
}
MIN_REPORTED_VALUE = 0.02


def read_machine_counters():
    """Returns counters whose increase in a second is a number of cores, or a rate."""
    counters = collections.Counter()
    for state, ticks in zip(CPU_STATES, Path("/proc/stat").read_text().split()[1:]):
        counters[f"machine, cores: {state}"] += int(ticks) / TICKS_PER_SECOND
    for resource in "cpu", "io":
        stall_micros = re.search(r"total=(\d+)", Path("/proc/pressure", resource).read_text())[1]
        counters[f"machine, share of time with a task stalled on {resource}"] = int(stall_micros) / 1e6
    rows = [line.split() for line in Path("/proc/net/snmp").read_text().splitlines()]
    network = {names[0] + name: int(value) for names, values in zip(rows[::2], rows[1::2])
               for name, value in zip(names[1:], values[1:])}
    for name in "Udp:OutDatagrams", "Udp:RcvbufErrors", "Tcp:OutSegs", "Tcp:RetransSegs":
        counters[f"network, per second: {name}"] = network[name]
    for line in Path("/proc/net/dev").read_text().splitlines()[2:]:
        interface, *fields = line.split()
        counters[f"network, per second: {interface} packets received"] = int(fields[1])
        counters[f"network, per second: {interface} packets sent"] = int(fields[9])
    for disk in Path("/sys/block").glob("[vsn][dv]*"):
        fields = [int(field) for field in (disk / "stat").read_text().split()]
        counters["disks: writes per second"] += fields[4]
        counters["disks: MB written per second"] += fields[6] * 512 / 1e6
        counters["disks: share of time busy"] += fields[9] / 1e3
    return counters


def read_thread_counters():
    """Returns the seconds of each thread in user mode, in the kernel, and runnable without a core."""
    counters = {}
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            command = (process / "cmdline").read_text(errors="replace").replace("\0", " ")
            program = next((name for name, pattern in PROGRAM_PATTERNS.items() if re.search(pattern, command)), None)
            for thread in (process / "task").iterdir():
                with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                    name, fields = re.fullmatch(r"\d+ \((.*)\) (.*)\n", (thread / "stat").read_text(), re.S).groups()
                    user_ticks, system_ticks = map(int, fields.split()[11:13])
                    kind = f"{program} {re.sub(r'[^A-Za-z]', '', name)}" if program else "other processes"
                    counters[thread.name, f"{kind}, cores: user"] = user_ticks / TICKS_PER_SECOND
                    counters[thread.name, f"{kind}, cores: system"] = system_ticks / TICKS_PER_SECOND
                    run_queue_nanos = int((thread / "schedstat").read_text().split()[1])
                    counters[thread.name, f"{kind}, threads in the run queue"] = run_queue_nanos / 1e9
    return counters


def sample_machine(start, seconds, role, output_file):
    time.sleep(max(0, start - time.time()))
    threads_before, machine_before, started = read_thread_counters(), read_machine_counters(), time.monotonic()
    time.sleep(seconds)
    machine_after, elapsed, threads_after = read_machine_counters(), time.monotonic() - started, read_thread_counters()
    rates = collections.Counter({name: (value - machine_before[name]) / elapsed for name, value in machine_after.items()})
    for key, value in threads_after.items():
        rates[key[1]] += (value - threads_before.get(key, 0)) / elapsed
    Path(output_file).write_text(json.dumps({"host": socket.gethostname(), "role": role, "rates": rates}))


def print_report(files):
    machines_by_role = collections.defaultdict(list)
    for file in files:
        machine = json.loads(Path(file).read_text())
        machines_by_role[machine["role"]].append(machine)
    for role, machines in sorted(machines_by_role.items()):
        print(f"{f'{len(machines)} machines of role {role}':64}{'sum':>11}{'median':>10}{'90%':>10}{'highest':>10}")
        for name in sorted({name for machine in machines for name in machine["rates"]}):
            values = sorted((machine["rates"].get(name, 0), machine["host"]) for machine in machines)
            total = sum(value for value, _ in values)
            if total / len(values) >= MIN_REPORTED_VALUE:
                median, ninetieth = (values[int(share * len(values))][0] for share in (0.5, 0.9))
                print(f"  {name:62}{total:11.1f}{median:10.2f}{ninetieth:10.2f}{values[-1][0]:10.2f} {values[-1][1]}")


if __name__ == "__main__":
    match sys.argv[1:]:
        case ["sample", start, seconds, role, output_file]:
            sample_machine(float(start), float(seconds), role, output_file)
        case ["report", *files] if files:
            print_report(files)
        case _:
            sys.exit(__doc__)
