#!/usr/bin/env python3
"""A rollout's statement becomes an errant GTID on a MySQL primary that was paused inside its commit, and replaced.

No KILL ends a commit. With --control the pause precedes the commit.
"""
import os
import signal
import subprocess
import time

from support import Cluster, execute, require, run_main

RUNNING_QUERY = "SELECT 1 FROM information_schema.processlist WHERE info LIKE 'ALTER TABLE item%' AND state = 'copy to tmp table'"


def check_failover(arguments):
    with Cluster(arguments.schemalog_path, arguments.base_port, 1, uses_mysql=True) as cluster:
        former, promoted, replica = cluster.shards[0]
        row_count = 3000 if arguments.control else 1
        former.execute("CREATE TABLE item (id INT PRIMARY KEY)",
                       "INSERT INTO item VALUES " + ",".join(f"({100000 + index})" for index in range(row_count)))
        cluster.wait_for_history()
        # Keeps the statement in its commit, before it is sent to the replicas, for a second.
        former.execute("SET GLOBAL binlog_group_commit_sync_delay = 1000000")
        command = [cluster.launcher, "rollout", "start", "--cluster", cluster.directory, "--duration", "0s",
                   "--sql", "ALTER TABLE item ADD digest CHAR(128) AS (SHA2(REPEAT(id, 100000), 512)) STORED"]
        with former.connect() as connection, subprocess.Popen(command):
            deadline = time.monotonic() + 60
            log_path = max(former.directory.glob("binlog.0*"))
            log_size = log_path.stat().st_size
            while not (execute(connection, RUNNING_QUERY) if arguments.control else log_path.stat().st_size > log_size):
                require(time.monotonic() < deadline, "timeout after 60 s: the statement on the first primary")
                time.sleep(0.005)
            os.kill(former.process.pid, signal.SIGSTOP)
        try:
            for server in (promoted, replica):
                server.execute("STOP REPLICA")
            promoted.execute("RESET REPLICA ALL", "SET GLOBAL read_only = OFF")
            replica.follow_primary(promoted)
            require(cluster.wait_for_rollout("r1", timeout=45) == "done", "r1 is not done")
        finally:
            os.kill(former.process.pid, signal.SIGCONT)
        executed = former.execute("SET GLOBAL super_read_only = ON", "SELECT @@gtid_executed")[0][0]
        errant = promoted.execute(f"SELECT GTID_SUBTRACT('{executed}', @@gtid_executed)")[0][0]
        print(f"errant GTIDs of the former primary: expected none, actual {errant or 'none'}")
        return not errant


run_main(check_failover)
