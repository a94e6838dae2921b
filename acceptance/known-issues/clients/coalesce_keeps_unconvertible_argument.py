#!/usr/bin/env python3
"""An argument of COALESCE that is no valid value of the column beside it is not converted as in MySQL 8.4.

MySQL takes a number that is no date for NULL, and cuts the fraction of a year. It also compares a valid date with a
string column. With --control the arguments are valid, and that column is a date.
Needs `node` with mysql2.
"""
import subprocess

from cluster_fixture import Cluster, execute, report_case, run_script

SOURCE = """
(async () => {
  const [port, user, password, day, year, column] = process.argv.slice(1);
  const connection = await require("mysql2/promise").createConnection({host: "127.0.0.1", port, user, password});
  const countRows = async (condition, argument) =>
    connection.execute(`SELECT id FROM house WHERE ${condition}`, [argument]).then(([rows]) => rows.length, error => error.errno);
  console.log([
    await countRows("COALESCE(?, sold) LIKE '2020%'", Number(day) || day),
    await countRows("COALESCE(?, built) = 2009", year),
    await countRows(`COALESCE(?, sold) = ${column}`, "2020-01-02"),
  ].join(" "));
  await connection.end();
})();
"""


def check_conditions(arguments):
    with Cluster(arguments, shard_count=1) as cluster:
        connection = cluster.connect()
        execute(connection, "CREATE TABLE house (id INT PRIMARY KEY, sold DATE, built YEAR, note VARCHAR(10))")
        execute(connection, "INSERT INTO house VALUES (1, '2020-01-02', 2000, '2020-01-02')")
        values = ["2020-03-04", "2009", "sold"] if arguments.control else ["7", "2009.5", "note"]
        actual = subprocess.check_output(
            ["node", "-e", SOURCE, str(cluster.router_ports[0]), cluster.user, cluster.password, *values], text=True, timeout=60)
        return report_case("matching rows or error numbers", "1 1 1", actual.strip())


run_script(check_conditions, __doc__)
