#!/usr/bin/env python3
"""After a file's column was renamed and renamed back, --repair renames a later column of the temporary name to it.

Shard 1 has lost `price`, and has not run the file's last statement. With --control the temporary name is not reused.
"""
import re
from support import Cluster, execute, run_main


def check_repair(arguments):
    name = "amount" if arguments.control else "cost"
    statements = ["CREATE TABLE item (id INT PRIMARY KEY, price INT)", f"ALTER TABLE item RENAME COLUMN price TO {name}",
                  f"ALTER TABLE item RENAME COLUMN {name} TO price", "ALTER TABLE item ADD cost INT", "ALTER TABLE item ADD note INT",
                  "ALTER TABLE item DROP cost"]
    with Cluster(arguments.schemalog_path, arguments.base_port, 2) as cluster:
        router, shard = cluster.connect(), cluster.connect("orders:1")
        for sql in statements[:-1] + [f"INSERT INTO item (id, price, cost) VALUES ({key}, 100, 7)" for key in range(10)]:
            execute(router, sql)
        execute(shard, "ALTER TABLE item DROP price")
        path = cluster.scratch / "migrations.sql"
        path.write_text(";\n".join(statements) + ";\n")
        script = cluster.run("schema", "diff", "--file", path, "--repair").stdout
        print(script)
        for sql in filter(str.strip, re.sub(r"(?m)^--.*", "", script).split(";")):
            execute(router, sql)
        prices = execute(shard, "SELECT price FROM item WHERE price IS NOT NULL") if execute(shard, "SHOW COLUMNS FROM item LIKE 'price'") else []
        print(f"prices on shard 1: expected [], actual {prices}")
        return not prices


run_main(check_repair)
