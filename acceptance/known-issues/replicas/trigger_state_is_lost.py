#!/usr/bin/env python3
"""A trigger sets a system variable and a user variable that the session has never set. The next statement's trigger sees neither.

With --control the session has set the user variable before, and sets the system variable itself.
"""
import pymysql

from mysql_shard import execute, run_check


def check_state(environment, is_control):
    environment.primary.execute(
        "USE orders", "CREATE USER shop IDENTIFIED BY 'secret'", "GRANT ALL ON orders.* TO shop",
        "GRANT TRIGGER ON *.* TO schemalog",
        "CREATE TABLE producer (id INT PRIMARY KEY)", "CREATE TABLE consumer (id INT PRIMARY KEY, label TEXT)",
        "CREATE TRIGGER produce BEFORE INSERT ON producer FOR EACH ROW SET @mark = 5, time_zone = '+03:00'",
        "CREATE TRIGGER consume BEFORE INSERT ON consumer FOR EACH ROW SET NEW.label = CONCAT_WS(' ', @mark, @@time_zone)")
    environment.wait_for_replicas()
    sources_path = environment.write_shards([server.port for server in environment.servers])
    with open(sources_path, "a") as output:
        output.write('placement:\n  - {tables: ["*"], shard: 0}\naccounts:\n  - {name: shop, password_file: mysql.secret}\n')
    environment.run_command("cluster", "up", "--routers", 1, "--base-port", environment.base_port + 10, "--mysql", sources_path)
    environment.wait_for_saved()
    port = int(environment.get_status()["routers"][0]["address"].rsplit(":", 1)[1])
    with pymysql.connect(host="127.0.0.1", port=port, user="shop", password="secret", database="orders", autocommit=True) as connection:
        if is_control:
            execute(connection, "SET @mark = 0, time_zone = '+03:00'")
        label = execute(connection, "INSERT INTO producer VALUES (1)", "INSERT INTO consumer (id) VALUES (1)",
                        "SELECT label FROM consumer")[0][0]
    print(f"label: expected '5 +03:00', actual {label!r}")
    return label == "5 +03:00"


run_check(check_state)
