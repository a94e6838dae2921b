#!/usr/bin/env python3
"""A trigger sets a system variable and a user variable that the session has never set. The next statement's trigger sees neither.

With --control the session has set the user variable before, and sets the system variable itself.
"""
from mysql_shard import execute, run_check
from routed_shard import start_router


def check_state(environment, is_control):
    environment.primary.execute(
        "USE orders",
        "CREATE TABLE producer (id INT PRIMARY KEY)", "CREATE TABLE consumer (id INT PRIMARY KEY, label TEXT)",
        "CREATE TRIGGER produce BEFORE INSERT ON producer FOR EACH ROW SET @mark = 5, time_zone = '+03:00'",
        "CREATE TRIGGER consume BEFORE INSERT ON consumer FOR EACH ROW SET NEW.label = CONCAT_WS(' ', @mark, @@time_zone)")
    with start_router(environment) as connection:
        if is_control:
            execute(connection, "SET @mark = 0, time_zone = '+03:00'")
        label = execute(connection, "INSERT INTO producer VALUES (1)", "INSERT INTO consumer (id) VALUES (1)",
                        "SELECT label FROM consumer")[0][0]
    print(f"label: expected '5 +03:00', actual {label!r}")
    return label == "5 +03:00"


run_check(check_state)
