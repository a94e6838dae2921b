#!/usr/bin/env python3
"""A revert without --allow-breaking drops a column that a later trigger and view use, so every INSERT into the table fails.

The account lacks TRIGGER and SHOW VIEW, as the documented one does. With --control it has them.
"""
import pymysql

from support import Cluster, execute, run_main


def check_revert(arguments):
    with Cluster(arguments.schemalog_path, arguments.base_port, 1, uses_mysql=True) as cluster:
        primary = cluster.get_primary()
        cluster.run_rollout("CREATE TABLE invoice (id INT PRIMARY KEY); CREATE TABLE audit (amount INT)")
        rollout_id = cluster.run_rollout("ALTER TABLE invoice ADD fee INT")
        with pymysql.connect(host="127.0.0.1", port=primary.port, user="root", database="orders", autocommit=True) as root:
            execute(root, "CREATE TRIGGER log_invoice AFTER INSERT ON invoice FOR EACH ROW INSERT INTO audit VALUES (NEW.fee)")
            execute(root, "CREATE VIEW report AS SELECT fee FROM invoice")
            if not arguments.control:
                execute(root, "REVOKE TRIGGER, SHOW VIEW ON *.* FROM admin")
        print(cluster.run("rollout", "revert", rollout_id, "--wait").text)
        errors = []
        for sql in ["INSERT INTO invoice (id) VALUES (1)", "SELECT * FROM report"]:
            try:
                primary.execute(sql)
            except pymysql.Error as error:
                errors.append(error.args[0])
        print(f"expected: no errors\nactual: {errors}")
        return not errors


run_main(check_revert)
