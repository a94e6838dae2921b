#!/usr/bin/env python3
"""Times and checks a consumer that is six hours behind on every shard. Each shard's generated log
has five failovers and --changes schema changes. Needs a built checkout.

`local` does everything on a temporary cluster, under the load of `bench run`.
On several machines, run `generate --host HOST` on each server machine between `cluster init` and
`cluster up`, and then `consume` on the consumer's. All need the same sizes and --end."""

import argparse
import contextlib
import csv
import os
import pathlib
import shlex
import signal
import statistics
import subprocess
import tempfile
import threading
import time

from harness import JAVA, JAVA_HOME, ROOT, SCHEMALOG, Cluster, time_resume, wait_for_output

PACKAGE = "io.schemalog.acceptance.stream"
SOURCES = ROOT / "acceptance/src/test/java"
CLASSES = ROOT / "acceptance/target/catch-up-classes"
LIBRARIES = f"{ROOT}/cli/target/lib/*"
INTERFACES = {
    "library": "the library, with every event checked",
    "exec": "stream --exec, with every line checked by a second process on the same cores",
    "pipe": "stream | wc -l",
}


def compile_programs():
    directory = SOURCES / PACKAGE.replace(".", "/")
    javac = [JAVA_HOME / "bin/javac", "-cp", LIBRARIES, "-sourcepath", SOURCES, "-d", CLASSES]
    programs = [directory / "GeneratedLogWriter.java", directory / "CatchUpConsumer.java"]
    subprocess.run([*javac, "-proc:none", *programs], check=True)


def create_program(name, *arguments):
    options = ["-XX:+UseParallelGC", "-Xms1g", "--enable-native-access=ALL-UNNAMED"]
    options += ["--sun-misc-unsafe-memory-access=allow", "-Dio.netty.leakDetection.level=disabled"]
    command = [JAVA, *options, "-cp", f"{CLASSES}:{LIBRARIES}", f"{PACKAGE}.{name}", *arguments]
    return list(map(str, command))


def format_sizes(options):
    return f"{options.entries},{options.tables},{options.changes}"


def generate_logs(cluster, options, host=None):
    arguments = [cluster.directory, format_sizes(options), options.end, *([host] if host else [])]
    subprocess.run(create_program("GeneratedLogWriter", *arguments), check=True)


def create_consumer(cluster, options, interface, state):
    stream = list(map(str, cluster.create_command("stream", "--from=earliest", "--until=now")))
    if interface == "pipe":
        return ["bash", "-o", "pipefail", "-c", shlex.join(stream) + " | wc -l"]
    arguments = [cluster.directory, format_sizes(options), state, time.time_ns() // 1_000_000]
    checker = create_program("CatchUpConsumer", interface, *arguments)
    if interface == "library":
        return checker
    return [*stream, "--checkpoint", f"{state}/checkpoint.json", "--exec", shlex.join(checker)]


def forward_messages(process):
    for line in process.stdout:
        if " has passed on " not in line:
            print(" ", line, end="", flush=True)


def run_consumer(command, kill_after_seconds):
    """Returns the CPU seconds of `command`, or None if it has been killed as requested."""
    start_cpu_seconds = sum(os.times()[2:4])
    with subprocess.Popen(
        command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, start_new_session=True
    ) as process:
        forwarder = threading.Thread(target=forward_messages, args=[process])
        forwarder.start()
        try:
            if process.wait(kill_after_seconds):
                raise SystemExit(f"FAILED: the consumer exited with status {process.returncode}")
            return sum(os.times()[2:4]) - start_cpu_seconds
        except subprocess.TimeoutExpired:
            print("  killed the consumer", flush=True)
            return None
        finally:
            if process.poll() is None:
                os.killpg(process.pid, signal.SIGKILL)
            forwarder.join()


def consume_log(cluster, options, interface):
    """Catches up from the start of the log, and returns the epoch seconds that this took."""
    print(f"{INTERFACES[interface]}:", flush=True)
    start = time.time()
    with tempfile.TemporaryDirectory(prefix="schemalog-catch-up") as state:
        if options.kill_after and interface != "pipe":
            command = create_consumer(cluster, options, interface, state)
            if run_consumer(command, options.kill_after) is not None:
                raise SystemExit("FAILED: the consumer finished before --kill-after")
        cpu_seconds = run_consumer(create_consumer(cluster, options, interface, state), None)
    seconds = time.time() - start
    event_count = options.shards * options.entries
    print(
        f"  {event_count:,} generated entries in {seconds:.1f} s from epoch second {start:.0f}:"
        f" {event_count / seconds:,.0f} a second; {cpu_seconds:.0f} s of CPU in the last run",
        flush=True,
    )
    return range(int(start) + 1, int(start + seconds))


def time_first_events(cluster, options):
    positions = ",".join(f"{shard}:1:{options.tables + 1}" for shard in range(options.shards))
    for run in range(options.resumes):
        name = "resume" if run else "first resume, perhaps without the command's class archive"
        time_resume(cluster, name, positions, options.shards)
        # The first run of an installation creates the archive in the background.
        installation = pathlib.Path(SCHEMALOG).resolve().parents[1]
        deadline = time.monotonic() + 60
        while time.monotonic() < deadline and any(
            (installation / parent / "class-data/stream.jsa.partial").exists()
            for parent in [".", "cli/target"]
        ):
            time.sleep(0.2)


def kill_stream_replica(cluster):
    """Kills the server that feeds shard 0's readers."""
    os.kill(cluster.get_pids_by_role()["stream replica"][0], signal.SIGKILL)
    print("  killed the stream replica of shard 0", flush=True)


@contextlib.contextmanager
def pin_to_cores(cores):
    """Pins this process, and so the processes that it starts meanwhile."""
    previous = os.sched_getaffinity(0)
    if cores:
        subprocess.check_output(["taskset", "-pc", cores, str(os.getpid())])
    yield
    os.sched_setaffinity(0, previous)


def print_latencies(result_file, busy_seconds):
    series_file = result_file.with_suffix(".csv")
    subprocess.check_output([SCHEMALOG, "bench", "report", result_file, "--series", series_file])
    rows = list(csv.DictReader(series_file.read_text().splitlines()))
    for series in sorted({row["series"] for row in rows}):
        for label, is_busy in [("without the consumer", False), ("during catch-up", True)]:
            values = [
                float(row["p99_ms"])
                for row in rows
                if row["series"] == series and (int(row["epoch_second"]) in busy_seconds) == is_busy
            ]
            if values:
                print(f"{series} {label}: median of {len(values)} one-second p99s", end=" ")
                print(f"{statistics.median(values):.2f} ms")


def run_locally(options):
    with tempfile.TemporaryDirectory(prefix="schemalog-catch-up") as directory:
        cluster = Cluster(pathlib.Path(directory) / "cluster")
        result_file = pathlib.Path(directory) / "run.json"
        cluster.run_command(
            *("cluster", "init", "--hosts", "127.0.0.1", "--shards", options.shards),
            *("--routers", 1, "--base-port", options.base_port, "--set", "tls=always"),
        )
        generate_logs(cluster, options)
        with cluster.start():
            cluster.run_command("bench", "prepare")
            with cluster.start_command(
                *("bench", "run", "--rate", options.rate * options.shards, "--output", result_file),
                *("--warm-up", f"{options.warm_up_seconds}s", "--duration", f"{options.seconds}s"),
            ) as load:
                time.sleep(options.warm_up_seconds + options.seconds / 4)
                with pin_to_cores(options.cores):
                    time_first_events(cluster, options)
                    if options.kill_after:
                        threading.Timer(options.kill_after / 2, kill_stream_replica, [cluster]).start()
                    runs = [consume_log(cluster, options, name) for name in options.interfaces]
                wait_for_output(load)
        print_latencies(result_file, {second for run in runs for second in run})


def parse_options():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("action", choices=["local", "generate", "consume"])
    parser.add_argument("--cluster", type=pathlib.Path, default=".schemalog")
    parser.add_argument("--shards", type=int, default=4)
    parser.add_argument("--entries", type=int, default=2_531_250, help="of each shard")
    parser.add_argument("--tables", type=int, default=1000, help="beside those of bench prepare")
    parser.add_argument("--changes", type=int, default=1000)
    parser.add_argument("--end", type=int, help="the epoch second at which the log ends")
    parser.add_argument("--host", help="generate only for the servers on this host")
    parser.add_argument("--interfaces", nargs="*", choices=INTERFACES, default=list(INTERFACES))
    parser.add_argument("--resumes", type=int, default=4, help="timings of the first events")
    parser.add_argument("--cores", help="of the consumer, such as 0-7")
    parser.add_argument(
        "--kill-after", type=float, help="seconds until the consumer is killed; local: a server too"
    )
    parser.add_argument("--base-port", type=int, default=13300, help="local")
    parser.add_argument("--rate", type=int, default=1170, help="local: queries/s of each shard")
    parser.add_argument("--warm-up-seconds", type=int, default=30, help="local")
    parser.add_argument("--seconds", type=int, default=120, help="local: of the load")
    options = parser.parse_args()
    if options.host and not options.end:
        parser.error("--host needs --end, so that a shard's servers have the same timestamps")
    options.end = options.end or int(time.time())
    return options


def main():
    options = parse_options()
    compile_programs()
    cluster = Cluster(options.cluster)
    if options.action == "local":
        run_locally(options)
    elif options.action == "generate":
        generate_logs(cluster, options, options.host)
    else:
        options.shards = cluster.get_shard_count()
        with pin_to_cores(options.cores):
            time_first_events(cluster, options)
            for interface in options.interfaces:
                consume_log(cluster, options, interface)


if __name__ == "__main__":
    main()
