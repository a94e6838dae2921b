#!/usr/bin/env python3
"""After a retryable error has rolled a transaction back, a queued write of a client without _client_name is autocommitted.

RollbackGuard recognizes a queuing driver by that attribute. With --control the client sends it.
Needs `node` with mysql2.
"""
import subprocess

from cluster_fixture import Cluster, SetupError, execute, report_case, run_script

SOURCE = """
(async () => {
  const [port, user, password, flags] = process.argv.slice(1);
  const connect = () => require("mysql2/promise").createConnection({host: "127.0.0.1", port, user, password, flags});
  const [writer, admin] = [await connect(), await connect()];
  const incrementAmount = id => writer.query(`UPDATE account SET amount = amount + 1 WHERE id = ${id}`);
  await writer.query("BEGIN");
  await incrementAmount(1);
  await admin.query("ALTER TABLE account ADD UNIQUE (id, amount)");
  const [first] = await Promise.allSettled([incrementAmount(1), incrementAmount(2)]);
  await writer.query("ROLLBACK");
  console.log(first.reason?.sqlState);
  await Promise.all([writer.end(), admin.end()]);
})();
"""


def check_rollback(arguments):
    with Cluster(arguments, shard_count=1) as cluster:
        connection = cluster.connect()
        execute(connection, "CREATE TABLE account (id INT PRIMARY KEY, amount INT)")
        execute(connection, "INSERT INTO account VALUES (1, 0), (2, 0)")
        flags = "" if arguments.control else "-CONNECT_ATTRS"
        sql_state = subprocess.check_output(
            ["node", "-e", SOURCE, str(cluster.router_ports[0]), cluster.user, cluster.password, flags], text=True, timeout=120).strip()
        if sql_state != "40001":
            raise SetupError(f"the first queued write got SQLSTATE {sql_state}, expected 40001")
        return report_case("changed rows after ROLLBACK", [], execute(connection, "SELECT id FROM account WHERE amount <> 0"))


run_script(check_rollback, __doc__)
