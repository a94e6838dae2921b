#!/usr/bin/env python3
"""`schema check` omits its `blocking` note for statements that MySQL cannot run with LOCK=NONE.

One mysqld gives the expected value of each case. With --control the tables have no partitioning.
"""
import signal
import subprocess
import sys
import traceback

import pymysql
from mysql_shard import Environment

KEY = "PARTITION BY KEY () PARTITIONS 2"
RANGE = "PARTITION BY RANGE (id) (PARTITION p0 VALUES LESS THAN (10), PARTITION p1 VALUES LESS THAN (20))"
CASES = {
    "new primary key under PARTITION BY KEY ()": (KEY, "DROP PRIMARY KEY, ADD PRIMARY KEY (id, code)"),
    "moved partitioning column": (KEY, "MODIFY code VARCHAR(10) NOT NULL FIRST"),
    "virtual column and index under RANGE": (RANGE, "ADD doubled INT AS (amount * 2) VIRTUAL, ADD INDEX (amount)"),
}
UNSUPPORTED_LOCK_ERRORS = (1845, 1846)


def check_notes(environment, is_control):
    server = environment.primary
    server.initialize().wait()
    server.start()
    server.execute("CREATE DATABASE orders")
    schema_path, migration_path = environment.directory / "schema.sql", environment.directory / "migration.sql"
    is_right = True
    for name, (partitioning, clause) in CASES.items():
        definition = ("CREATE TABLE invoice (id INT NOT NULL, code VARCHAR(10) NOT NULL, amount INT, PRIMARY KEY (code, id)) "
                      + ("" if is_control else partitioning))
        schema_path.write_text(f"{definition};\n")
        migration_path.write_text(f"ALTER TABLE invoice {clause};\n")
        result = subprocess.run([environment.launcher, "schema", "check", "--schema", schema_path, migration_path],
                                stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=100)
        server.execute("USE orders", "DROP TABLE IF EXISTS invoice", definition)
        try:
            server.execute(f"ALTER TABLE orders.invoice {clause}, LOCK=NONE")
            expected = False
        except pymysql.MySQLError as error:
            if error.args[0] not in UNSUPPORTED_LOCK_ERRORS:
                raise
            expected = True
        actual = "blocking:" in result.stdout
        print(f"{name}: blocking note expected {expected}, actual {actual}; exit status {result.returncode}, {result.stdout!r}")
        is_right &= actual or not expected
    return is_right


def main():
    environment = Environment(sys.argv[1], int(sys.argv[2]))
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        return 0 if check_notes(environment, "--control" in sys.argv) else 1
    except Exception:
        traceback.print_exc()
        return 2
    finally:
        environment.close()


sys.exit(main())
