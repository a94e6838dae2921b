#!/usr/bin/env python3
"""After SIGTERM, 'stream --exec' exits with 0 and no message although the command fails and leaves lines unconfirmed.

Usage: exec_failure_at_shutdown_exits_0.py SCHEMALOG_PATH BASE_PORT [--control]

The command buffers its input, and fails with status 7 when it should store it at the end. Only stream gets SIGTERM.
Exit status 0 promises that nothing repeats, and a failed command promises exit status 1. With --control the reader ends by
--until now instead of SIGTERM.
"""
import subprocess

from schemalog_env import Cluster, execute_sql, run_script, wait_until


def check_bug(environment):
    cluster = Cluster(environment, "--shards", 1)
    connection = cluster.connect()
    execute_sql(connection, "CREATE TABLE invoice (id BIGINT PRIMARY KEY)")
    execute_sql(connection, "INSERT INTO invoice VALUES (1), (2), (3)")
    buffer_path = environment.directory / "buffer.jsonl"
    options = ["--until", "now"] if environment.is_control else []
    reader = environment.start_process(
        cluster.create_command("stream", "--from", "earliest", "--checkpoint", environment.directory / "checkpoint.json",
                               "--exec", f"cat > {buffer_path}; exit 7", *options), stderr=subprocess.PIPE, text=True)
    wait_until(lambda: buffer_path.exists() and buffer_path.read_text().count("\n") == 4, 60, "the command has read 4 lines")
    if not environment.is_control:
        reader.terminate()
    errors = reader.communicate(timeout=60)[1]
    print("expected: exit status 1, since the command exited with 7 and confirmed none of 4 lines")
    print(f"actual: exit status {reader.returncode}, standard error {errors.splitlines()}")
    return reader.returncode == 0


run_script(check_bug)
