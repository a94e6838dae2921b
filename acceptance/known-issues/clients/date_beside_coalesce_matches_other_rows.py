#!/usr/bin/env python3
"""A comparison of a date column with COALESCE uses a time of day that MySQL 8.4 ignores.

With --control that time of day is 0.
Needs `node` with mysql2.
"""
import subprocess

from cluster_fixture import Cluster, execute, report_case, run_script

SOURCE = """
(async () => {
  const [port, user, password, time] = process.argv.slice(1);
  const connection = await require("mysql2/promise").createConnection({host: "127.0.0.1", port, user, password, database: "orders"});
  const [dateRows] = await connection.query(`SELECT id FROM house WHERE sold >= COALESCE('2020-01-02 ${time}', sold)`);
  console.log(dateRows.length);
  await connection.end();
})();
"""


def check_conditions(arguments):
    with Cluster(arguments, shard_count=1) as cluster:
        connection = cluster.connect()
        time = "00:00:00" if arguments.control else "10:30:00"
        execute(connection, "CREATE TABLE house (id INT PRIMARY KEY, sold DATE)")
        execute(connection, "INSERT INTO house VALUES (1, '2020-01-02')")
        actual = subprocess.check_output(
            ["node", "-e", SOURCE, str(cluster.router_ports[0]), cluster.user, cluster.password, time], text=True, timeout=120)
        return report_case("matching rows", "1", actual.strip())


run_script(check_conditions, __doc__)
