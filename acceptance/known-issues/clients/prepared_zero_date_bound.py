#!/usr/bin/env python3
"""Server-prepared BETWEEN with a zero date or an empty string as a bound. The expected values are MySQL 8.4's.

MYSQL_SOCKET also runs each case on that server. With --control the bound is a valid date. Needs Node's mysql2.
"""
import json
import os
import subprocess

from cluster_fixture import Cluster, report_case, run_script

SOURCE = """
(async () => {
  const [options, sql, bound] = process.argv.slice(1);
  const connection = await require("mysql2/promise").createConnection({database: "orders", ...JSON.parse(options)});
  await connection.query("DROP TABLE IF EXISTS offer");
  await connection.query("CREATE TABLE offer (id INT PRIMARY KEY, active INT, starts DATE, ends DATETIME)");
  await connection.query("INSERT INTO offer VALUES (1, 0, NULL, '2020-06-01')");
  console.log(await connection.execute(sql, ["2020-01-02", bound]).then(
    ([result]) => `${result.length ?? result.affectedRows} rows`, error => `error ${error.errno}`));
  await connection.end();
})();
"""
CASES = [
    ("UPDATE offer SET active = 1 WHERE ? BETWEEN ? AND ends", "0000-00-00", ["1 rows"]),
    ("UPDATE offer SET active = 1 WHERE ? BETWEEN COALESCE(starts, ?) AND ends", "0000-00-00 00:00:00", ["1 rows"]),
    ("SELECT id FROM offer WHERE ? BETWEEN ? AND ends", "", ["0 rows", "error 1525"]),
]


def check_bounds(arguments):
    with Cluster(arguments, shard_count=1) as cluster:
        servers = {"Schemalog": {"host": "127.0.0.1", "port": cluster.router_ports[0], "user": cluster.user, "password": cluster.password}}
        if "MYSQL_SOCKET" in os.environ:
            servers["MySQL"] = {"socketPath": os.environ["MYSQL_SOCKET"], "user": "root"}
        results = []
        for name, options in servers.items():
            for sql, bound, expected in CASES:
                if arguments.control:
                    bound, expected = "2019-01-01", ["1 rows"]
                actual = subprocess.check_output(["node", "-e", SOURCE, json.dumps(options), sql, bound], text=True, timeout=60).strip()
                results.append(report_case(f"{name}: {sql} with {bound!r}", expected, actual, actual in expected))
        return all(results)


run_script(check_bounds, __doc__)
