#!/usr/bin/env python3
"""One RENAME TABLE of TABLE_COUNT tables blocks an unchanged table and deposes the primary.

--control renames the same tables with one statement each.
"""
import threading
import time

from cluster_fixture import Cluster, execute, get_error_number, report_case, run_script, try_execute

TABLE_COUNT = 5000
COLUMN_COUNT = 20
MAX_LATENCY_SECONDS = 1.0


def run_rollout(cluster, statements):
    path = cluster.temporary_directory / "change.sql"
    path.write_text(";\n".join(statements) + ";\n")
    cluster.run_command("rollout", "start", "--file", path, "--duration", "0s", "--allow-breaking", "--wait")


def run_transactions(connection, stop_event, samples):
    while not stop_event.is_set():
        for sql in ("BEGIN", "UPDATE unchanged SET counter = counter + 1 WHERE id = 1", "SELECT * FROM unchanged WHERE id = 1", "COMMIT"):
            start = time.monotonic()
            error_number = get_error_number(try_execute(connection, sql))
            samples.append((time.monotonic() - start, error_number))
            if error_number:
                execute(connection, "ROLLBACK")
                break
            time.sleep(0.003)


def get_term(cluster):
    return max(int(server["applied_position"].split(":")[1]) for server in cluster.get_status()["servers"] if server.get("applied_position"))


def check_rename(arguments):
    with Cluster(arguments, shard_count=1) as cluster:
        connection = cluster.connect()
        execute(connection, "CREATE TABLE unchanged (id INT PRIMARY KEY, counter INT)")
        execute(connection, "INSERT INTO unchanged VALUES (1, 0)")
        columns = ", ".join(f"c{index} VARCHAR(30) DEFAULT 'x'" for index in range(COLUMN_COUNT))
        run_rollout(cluster, [f"CREATE TABLE t{index} (id INT PRIMARY KEY, u{index} INT, {columns}, KEY (c1))" for index in range(TABLE_COUNT)])
        samples, stop_event = [], threading.Event()
        thread = threading.Thread(target=run_transactions, args=(connection, stop_event, samples), daemon=True)
        thread.start()
        time.sleep(3)
        first_term = get_term(cluster)
        samples.clear()
        print("renaming", flush=True)
        pairs = [f"t{index} TO s{index}" for index in range(TABLE_COUNT)]
        run_rollout(cluster, [f"RENAME TABLE {pair}" for pair in pairs] if arguments.control else ["RENAME TABLE " + ", ".join(pairs)])
        time.sleep(1)
        stop_event.set()
        thread.join()
        latency = max(seconds for seconds, _ in samples)
        return all([
            report_case("longest statement on the unchanged table", f"under {MAX_LATENCY_SECONDS} s", f"{latency:.2f} s", latency < MAX_LATENCY_SECONDS),
            report_case("errors on the unchanged table", [], [number for _, number in samples if number]),
            report_case("elections", 0, get_term(cluster) - first_term)])


run_script(check_rename, __doc__)
