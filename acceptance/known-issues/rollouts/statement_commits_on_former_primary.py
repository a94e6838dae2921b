#!/usr/bin/env python3
"""A rollout's statement is not killed on a MySQL primary that is paused during its failover, and commits an errant GTID there.

The kill is tried once, at the failover. With --control the former primary is not paused.
"""
import os
import signal
import time

from support import Cluster, require, run_main, wait_until

STATEMENT = "ALTER TABLE item ADD digest CHAR(128) AS (SHA2(REPEAT(id, 100000), 512)) STORED"
TARGET_SECONDS = 12


def is_altering(server):
    return bool(server.execute("SELECT 1 FROM information_schema.processlist WHERE info LIKE 'ALTER TABLE item%'"))


def check_failover(arguments):
    with Cluster(arguments.schemalog_path, arguments.base_port, 1, uses_mysql=True) as cluster:
        former, promoted, replica = cluster.shards[0]
        start = time.monotonic()
        former.execute("DO BENCHMARK(500, SHA2(REPEAT(CONNECTION_ID() + 100000, 100000), 512))")
        row_count = int(500 * TARGET_SECONDS / (time.monotonic() - start))
        former.execute("CREATE TABLE item (id INT PRIMARY KEY)",
                       "INSERT INTO item VALUES " + ",".join(f"({100000 + index})" for index in range(row_count)))
        cluster.wait_for_history()
        rollout_id = cluster.run_checked("rollout", "start", "--sql", STATEMENT, "--duration", "0s").stdout.split()[0]
        wait_until(lambda: is_altering(former), 20, "the statement on the first primary")
        if not arguments.control:
            os.kill(former.process.pid, signal.SIGSTOP)
        try:
            for server in (promoted, replica):
                server.execute("STOP REPLICA")
            promoted.execute("RESET REPLICA ALL", "SET GLOBAL read_only = OFF")
            replica.follow_primary(promoted)
            wait_until(lambda: is_altering(promoted), 60, "the statement on the new primary")
            time.sleep(3)
        finally:
            os.kill(former.process.pid, signal.SIGCONT)
        start = time.monotonic()
        former.execute("SET GLOBAL super_read_only = ON")
        print(f"super_read_only on the former primary took {time.monotonic() - start:.1f} s")
        wait_until(lambda: not is_altering(former), 60, "the end of the statement on the former primary")
        label = cluster.wait_for_rollout(rollout_id)
        require(label == "done", f"the rollout is {label}")
        executed = former.execute("SELECT @@gtid_executed")[0][0]
        errant = promoted.execute(f"SELECT GTID_SUBTRACT('{executed}', @@gtid_executed)")[0][0]
        print(f"errant GTIDs of the former primary: expected none, actual {errant or 'none'}")
        return not errant


run_main(check_failover)
