#!/usr/bin/env python3
"""Statements that MySQL accepts stop the shard, such as statement-format DML in another database, or YEAR UNSIGNED.

`cluster resync` follows each stop. With --control each case uses its usual form.
"""
from mysql_shard import run_check, wait_until

# Each case has its statements, the text of the trigger, and the text that replaces the trigger under --control.
CASES = {
    "statement-format DML in another database": (
        [b"SET binlog_format = STATEMENT", b"REPLACE INTO percona.checksums SELECT 1, COUNT(*) FROM orders.invoice"], b"STATEMENT", b"ROW"),
    "non-UTF-8 byte in a comment": ([b"CREATE TABLE commented (id INT /* caf\xe9 */ PRIMARY KEY)"], b"\xe9", b"e"),
    "DECIMAL(10.2)": ([b"CREATE TABLE price (id INT PRIMARY KEY, amount DECIMAL(10.2))"], b"10.2", b"10,2"),
    "YEAR UNSIGNED": ([b"CREATE TABLE vehicle (id INT PRIMARY KEY, built YEAR UNSIGNED)"], b" UNSIGNED", b""),
    "loose datetime default": (
        [b"CREATE TABLE parcel (id INT PRIMARY KEY, sent DATETIME DEFAULT '2021-01-02-10-00-00')"], b"-10-00-00", b" 10:00:00"),
    "hexadecimal default in gbk": (
        [b"CREATE TABLE shop (id INT PRIMARY KEY, name VARCHAR(10) CHARSET gbk DEFAULT 0xD6D0)"], b"0xD6D0", b"'a'"),
}


def check_statements(environment, is_control):
    environment.primary.execute("CREATE DATABASE percona", "CREATE TABLE percona.checksums (chunk INT PRIMARY KEY, row_count INT)",
                                "CREATE TABLE orders.invoice (id INT PRIMARY KEY)")
    environment.start_cluster()
    is_right = True
    for name, (statements, trigger, replacement) in CASES.items():
        environment.primary.execute("USE orders", *[sql.replace(trigger, replacement) if is_control else sql for sql in statements])
        executed = environment.primary.get_executed_set()

        def get_final_source():
            source = environment.get_source()
            return (source.get("state") == "stopped" or source.get("saved_gtids") == executed) and source

        source = wait_until(get_final_source, 60, "saved or stopped")
        print(f"{name}: expected following, actual {source['state']} ({source['problem']})", flush=True)
        if source["state"] == "stopped":
            is_right = False
            for (table,) in environment.primary.execute("SHOW TABLES FROM orders"):
                environment.primary.execute(f"DROP TABLE orders.{table}")
            environment.wait_for_replicas()
            environment.run_command("cluster", "resync", "--shard", 0)
            wait_until(lambda: environment.get_source().get("state") == "following", 60, "state following")
    return is_right


run_check(check_statements)
