#!/usr/bin/env python3
"""A trigger exists only during one CALL, so the reads of the programs before and after it agree.

With --control the trigger exists from the start.
"""
from concurrent.futures import ThreadPoolExecutor

from mysql_shard import execute, run_check, wait_until
from routed_shard import start_router

TRIGGER = "CREATE TRIGGER orders.late BEFORE INSERT ON orders.visit FOR EACH ROW DO @late := 4"
PROCEDURE = """CREATE DEFINER = shop PROCEDURE orders.add_visit() BEGIN
  DELETE FROM gate WHERE id = 1; INSERT INTO visit VALUES (1); DELETE FROM gate WHERE id = 2; END"""


def check_variable(environment, is_control):
    primary = environment.primary
    primary.execute("CREATE TABLE orders.gate (id INT PRIMARY KEY)", "INSERT INTO orders.gate VALUES (1), (2)",
                    "CREATE TABLE orders.visit (id INT PRIMARY KEY)", PROCEDURE,
                    "GRANT SHOW VIEW, SHOW_ROUTINE ON *.* TO schemalog", TRIGGER if is_control else "DO 0")

    def wait_for_gate(number):
        sql = f"SELECT 1 FROM information_schema.processlist WHERE info = 'DELETE FROM gate WHERE id = {number}'"
        wait_until(lambda: primary.execute(sql), 60, f"the procedure at gate {number}")

    with start_router(environment) as connection, ThreadPoolExecutor() as threads:
        with primary.connect("orders") as first, primary.connect("orders") as second:
            for number, holder in (1, first), (2, second):
                execute(holder, "BEGIN", f"SELECT 1 FROM gate WHERE id = {number} FOR UPDATE")
            call = threads.submit(execute, connection, "CALL add_visit()")
            wait_for_gate(1)
            primary.execute("DO 0" if is_control else TRIGGER)
            execute(first, "COMMIT")
            wait_for_gate(2)
            primary.execute("DO 0" if is_control else "DROP TRIGGER orders.late")
        call.result()
        value = execute(connection, "SELECT @late")[0][0]
    print(f"expected 4, actual {value}")
    return value == 4


run_check(check_variable)
