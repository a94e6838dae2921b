"""Usage: python3 run_statements.py OPTION_FILE (DATABASE STATEMENT KEY)...

Runs each statement with PyMySQL, and prints rows as name=value.
"""

import sys

import pymysql

with pymysql.connect(read_default_file=sys.argv[1], autocommit=True) as connection:
    for database, statement, key in zip(sys.argv[2::3], sys.argv[3::3], sys.argv[4::3]):
        connection.select_db(database)
        with connection.cursor(pymysql.cursors.DictCursor) as cursor:
            cursor.execute(statement.replace("?", key))
            for row in cursor.fetchall():
                print(" ".join(f"{name}={value}" for name, value in row.items()))
