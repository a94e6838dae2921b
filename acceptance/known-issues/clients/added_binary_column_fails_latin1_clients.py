#!/usr/bin/env python3
"""Adding an optional BLOB column makes a latin1 client's non-ASCII statements on that table fail.

The statements name their columns and do not use the new one. They work before the rollout, which needs no
--allow-breaking, and get the non-retryable error 1235 after it. With --control the added column is TEXT.
"""
from cluster_fixture import Cluster, execute, report_case, run_script, try_execute


def check_latin1_client(arguments):
    with Cluster(arguments, shard_count=2) as cluster:
        connection = cluster.connect(charset="latin1")
        execute(connection, "CREATE TABLE seller (id INT PRIMARY KEY, name VARCHAR(20))")
        execute(connection, "INSERT INTO seller (id, name) VALUES (1, 'José')")
        column_type = "TEXT" if arguments.control else "BLOB"
        rollout = cluster.run_command("rollout", "start", "--sql", f"ALTER TABLE seller ADD photo {column_type}",
                                      "--duration", "0s", "--wait", check=False)
        output = (rollout.stdout + rollout.stderr).strip()
        if rollout.returncode != 0:
            return report_case("rollout start", "success, or a request for --allow-breaking", output, "--allow-breaking" in output)
        return all([report_case(sql, expected, try_execute(connection, sql)) for sql, expected in [
            ("SELECT id FROM seller WHERE name = 'José'", [(1,)]),
            ("INSERT INTO seller (id, name) VALUES (2, 'Zoë')", 1)]])


run_script(check_latin1_client, __doc__)
