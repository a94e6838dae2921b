#!/usr/bin/env python3
"""A MyISAM table is recorded as InnoDB if default_storage_engine was set in the session, or was reset before the leader read it.

With --control each CREATE TABLE names its engine.
"""
import re

from mysql_shard import run_check


def check_engines(environment, is_control):
    primary = environment.primary
    definition = "(id INT PRIMARY KEY)" + (" ENGINE=MyISAM" if is_control else "")
    environment.start_cluster()
    primary.execute("SET default_storage_engine = MyISAM", f"CREATE TABLE orders.session_default {definition}")
    environment.wait_for_saved()
    environment.run_command("cluster", "down")
    primary.execute("SET GLOBAL default_storage_engine = MyISAM")
    primary.execute(f"CREATE TABLE orders.former_global_default {definition}", "SET GLOBAL default_storage_engine = InnoDB")
    environment.run_command("cluster", "up")
    environment.wait_for_saved()
    is_right = True
    for table in ("session_default", "former_global_default"):
        expected = re.search(r"ENGINE=(\w+)", primary.execute(f"SHOW CREATE TABLE orders.{table}")[0][1])[1]
        actual = re.search(r"ENGINE=(\w+)", environment.show_table(table))[1]
        print(f"engine of {table}: expected {expected}, actual {actual}")
        is_right &= actual.lower() == expected.lower()
    return is_right


run_check(check_engines)
