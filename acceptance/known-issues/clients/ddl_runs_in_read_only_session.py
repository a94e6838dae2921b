#!/usr/bin/env python3
"""DDL that implicitly commits a read-write transaction runs although the session has become read-only. MySQL 8.4 gives error 1792.

With --control no transaction is open.
"""
from cluster_fixture import Cluster, execute, get_error_number, report_case, run_script, try_execute


def check_ddl(arguments):
    with Cluster(arguments, shard_count=1) as cluster:
        connection = cluster.connect()
        execute(connection, "CREATE TABLE house (id INT PRIMARY KEY)")
        if not arguments.control:
            execute(connection, "BEGIN")
        execute(connection, "SET SESSION TRANSACTION READ ONLY")
        error_number = get_error_number(try_execute(connection, "DROP TABLE house"))
        return report_case("error number and tables", (1792, [("house",)]), (error_number, execute(connection, "SHOW TABLES")))


run_script(check_ddl, __doc__)
