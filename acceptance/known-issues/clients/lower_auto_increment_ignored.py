#!/usr/bin/env python3
"""ALTER TABLE ... AUTO_INCREMENT = n succeeds but is ignored if n is below the counter.

After a mistaken AUTO_INCREMENT = 1000000, which no row has used, MySQL 8.4 lowers the counter to 100. Here the
statement reports success and the next key is still 1000000. With --control the first ALTER is left out.
"""
from cluster_fixture import Cluster, execute, get_error_number, report_case, run_script, try_execute


def check_counter(arguments):
    with Cluster(arguments, shard_count=1) as cluster:
        connection = cluster.connect()
        execute(connection, "CREATE TABLE invoice (id INT PRIMARY KEY AUTO_INCREMENT)")
        if not arguments.control:
            execute(connection, "ALTER TABLE invoice AUTO_INCREMENT = 1000000")
        outcome = try_execute(connection, "ALTER TABLE invoice AUTO_INCREMENT = 100")
        if get_error_number(outcome) == 1235:
            return report_case("ALTER TABLE", "success or 1235", outcome, is_right=True)
        execute(connection, "INSERT INTO invoice () VALUES ()")
        return report_case("the generated key", [(100,)], execute(connection, "SELECT id FROM invoice"))


run_script(check_counter, __doc__)
