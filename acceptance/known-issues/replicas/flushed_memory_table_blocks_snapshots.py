#!/usr/bin/env python3
"""FLUSH TABLES blocks snapshots of a MEMORY table that both replicas have used since their restart, once they have purged that use.

With --control the binary logs are not purged.
"""
import signal

from mysql_shard import poll_value, read_events, run_check, wait_until


def check_snapshot(environment, is_control):
    primary = environment.primary
    primary.execute("CREATE TABLE orders.cache (id INT PRIMARY KEY) ENGINE = MEMORY")
    environment.wait_for_replicas()
    for replica in environment.replicas:
        replica.stop(signal.SIGTERM)
        replica.start("--read-only")
        # The first use logs a truncation, for which the primary gets an empty transaction.
        gtid = replica.execute("SELECT * FROM orders.cache",
                               f"SELECT GTID_SUBTRACT(@@GLOBAL.gtid_executed, '{primary.get_executed_set()}')")[0][0]
        primary.execute(f"SET gtid_next = '{gtid}'", "BEGIN", "COMMIT")
    primary.execute("INSERT INTO orders.cache VALUES (1)")
    environment.start_cluster()
    primary.execute("FLUSH TABLES")
    environment.wait_for_replicas()
    environment.wait_for_saved()
    for replica in [] if is_control else environment.replicas:
        replica.purge_binary_log()
    reader = environment.start_stream("--from", "snapshot", "--until", "now")

    def is_refused():
        return any(line.count("may have emptied the MEMORY table") == 2 for line in reader.error_path.read_text().splitlines())

    wait_until(lambda: reader.poll() is not None or is_refused(), 120, "the reader exits, or both replicas refuse it")
    poll_value(lambda: reader.poll() is not None, 20)
    status = reader.poll()
    ids = [event["after"]["id"] for event in read_events(reader) if "op" in event]
    print(f"expected: exit status 0, the ids [1]\nactual: exit status {status}, the ids {ids}; both replicas refuse the MEMORY table: {is_refused()}")
    return status == 0 and ids == [1]


run_check(check_snapshot)
