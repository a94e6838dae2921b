#!/usr/bin/env python3
"""The reply to an UPDATE has no "Rows matched: 1  Changed: 1" text, so mysql2's changedRows is always 0.

Node's mysql2 sets CLIENT_FOUND_ROWS, and takes changedRows from that text, as this script does. An application
that tests `result.changedRows === 1` concludes that a committed write changed nothing. mysql_info() and
mysqli::$info are empty too. With --control the UPDATE changes nothing, so 0 is right.
"""
import re

from pymysql.constants import CLIENT

from cluster_fixture import Cluster, execute, report_case, run_script


def check_changed_rows(arguments):
    with Cluster(arguments, shard_count=1) as cluster:
        connection = cluster.connect(client_flag=CLIENT.FOUND_ROWS)
        execute(connection, "CREATE TABLE coupon (id INT PRIMARY KEY, redeemed BOOL NOT NULL)")
        execute(connection, "INSERT INTO coupon VALUES (1, FALSE)")
        execute(connection, "UPDATE coupon SET redeemed = %s WHERE id = 1", (not arguments.control,))
        info = connection._result.message or b""
        print(f"info text of the OK packet: {info}")
        match = re.search(rb"\schanged:\s*(\d+)", info, re.I)
        return report_case("changedRows", 0 if arguments.control else 1, int(match[1]) if match else 0)


run_script(check_changed_rows, __doc__)
