"""Prints the outcome of a driver's usual calls. Arguments: module, port, database, password."""

import importlib
import sys

driver = importlib.import_module(sys.argv[1])
cursors = importlib.import_module(sys.argv[1] + ".cursors")
connection = driver.connect(
    host="127.0.0.1",
    port=int(sys.argv[2]),
    user="shop",
    password=sys.argv[4],
    database=sys.argv[3],
    charset="utf8mb4",
    sql_mode="TRADITIONAL",
    init_command="SET SESSION TRANSACTION ISOLATION LEVEL READ COMMITTED",
    client_flag=1 << 16,
)
cursor = connection.cursor()
cursor.execute("CREATE TEMPORARY TABLE draft (id SERIAL, name VARCHAR(4))")
cursor.executemany("INSERT INTO draft (name) VALUES (%s)", [("é",), ("b",)])
print(cursor.lastrowid, cursor.rowcount, connection.insert_id())
cursor.execute("INSERT IGNORE INTO draft (name) VALUES ('too long')")
print(connection.show_warnings())
connection.commit()
cursor.callproc("list_codes", (1, 0))
print(cursor.fetchall(), cursor.nextset(), cursor.nextset())
cursor.execute("SELECT @_list_codes_1; SELECT LAST_INSERT_ID(), @@autocommit")
print(cursor.fetchall(), cursor.nextset(), cursor.fetchall())
connection.rollback()
connection.autocommit(True)
connection.ping()
connection.select_db(sys.argv[3])
(getattr(connection, "set_character_set", None) or connection.set_charset)("latin1")
stream = connection.cursor(cursors.SSCursor)
stream.execute("SELECT * FROM draft ORDER BY id")
print([column[:2] for column in stream.description], list(stream), connection.get_autocommit())
if hasattr(connection, "change_user"):
    connection.change_user("shop", sys.argv[4], sys.argv[3])
    connection.query("SELECT @_list_codes_1")
    print(connection.store_result().fetch_row(), connection.stat().startswith("Uptime"))
