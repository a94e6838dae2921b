#!/usr/bin/env python3
"""After the compatible widening of INT to DECIMAL, a statement with CONCAT of that column fails for good.

`rollout start` needs no --allow-breaking for it. MySQL 8.4 returns 'x3.00'. With --control the column is
widened to BIGINT.
"""
from cluster_fixture import Cluster, execute, report_case, run_script, try_execute


def check_concat(arguments):
    with Cluster(arguments, shard_count=1) as cluster:
        connection = cluster.connect()
        execute(connection, "CREATE TABLE line (id INT PRIMARY KEY, quantity INT)")
        execute(connection, "INSERT INTO line VALUES (1, 3)")
        sql = "SELECT CONCAT('x', quantity) FROM line WHERE id = 1"
        execute(connection, sql)
        column_type, expected = ("BIGINT", "x3") if arguments.control else ("DECIMAL(12,2)", "x3.00")
        rollout = cluster.run_command("rollout", "start", "--sql", f"ALTER TABLE line MODIFY quantity {column_type}",
                                      "--duration", "0s", "--wait", check=False)
        output = (rollout.stdout + rollout.stderr).strip()
        if rollout.returncode != 0:
            return report_case("rollout start", "success, or a request for --allow-breaking", output, "--allow-breaking" in output)
        return report_case(sql, [(expected,)], try_execute(connection, sql))


run_script(check_concat, __doc__)
