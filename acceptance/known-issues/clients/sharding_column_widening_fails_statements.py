#!/usr/bin/env python3
"""Widening the fractional seconds of a sharding column fails statements for the whole rollout.

`rollout start` accepts DATETIME to DATETIME(3) as compatible, without --allow-breaking or a notice. While
the shards differ, every read of all shards, and each read and write by key on some shards, gets 9001.
With --control the rollout widens a DATETIME column that is not the sharding column.
"""
import pymysql

from cluster_fixture import Cluster, execute, report_case, run_script, try_execute


def check_widening(arguments):
    with Cluster(arguments, shard_count=2) as cluster:
        connection = cluster.connect()
        execute(connection, "CREATE TABLE event (created_at DATETIME, id INT, seen_at DATETIME, PRIMARY KEY (created_at, id))")
        keys = [f"2027-01-01 10:00:{second:02}" for second in range(20)]
        for key in keys:
            execute(connection, "INSERT INTO event (created_at, id) VALUES (%s, 1)", (key,))
        column = "seen_at" if arguments.control else "created_at"
        rollout = cluster.run_command("rollout", "start", "--sql", f"ALTER TABLE event MODIFY {column} DATETIME(3)",
                                      "--duration", "0s", "--pause-after", "1", "--wait", check=False)
        output = (rollout.stdout + rollout.stderr).strip()
        print(f"rollout start exited with {rollout.returncode}: {output}")
        if rollout.returncode != 0:
            return report_case("rollout start", "success, or a request for --allow-breaking", output, "--allow-breaking" in output)

        results = [report_case("SELECT COUNT(id) FROM event", [(20,)], try_execute(connection, "SELECT COUNT(id) FROM event"))]
        for sql in ("SELECT id FROM event WHERE created_at = %s", "INSERT INTO event (created_at, id) VALUES (%s, 2)"):
            outcomes = [try_execute(connection, sql, (key,)) for key in keys]
            errors = [outcome for outcome in outcomes if isinstance(outcome, pymysql.MySQLError)]
            results.append(report_case(sql, "0 of 20 fail", f"{len(errors)} of 20 fail {errors[:1]}", not errors))
        return all(results)


run_script(check_widening, __doc__)
