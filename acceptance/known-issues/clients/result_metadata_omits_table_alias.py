#!/usr/bin/env python3
"""Result columns name the table where MySQL names its alias.

With `SELECT p.id FROM purchase p`, mysql2's nestTables returns row.purchase instead of row.p, and Connector/J's
getInt("p.id") throws "Column 'p.id' not found". With --control the query has no alias.
"""
from cluster_fixture import Cluster, execute, report_case, run_script


def check_table_name(arguments):
    with Cluster(arguments, shard_count=1) as cluster:
        connection = cluster.connect()
        execute(connection, "CREATE TABLE purchase (id INT PRIMARY KEY)")
        execute(connection, "SELECT id FROM purchase" if arguments.control else "SELECT p.id FROM purchase p")
        field = connection._result.fields[0]
        return report_case("table and original table of the column", ("purchase" if arguments.control else "p", "purchase"),
                           (field.table_name, field.org_table))


run_script(check_table_name, __doc__)
