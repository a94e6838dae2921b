"""Usage: python3 reorder_columns.py OPTION_FILE SHARD_OF_KEY_1

Prepares and executes SELECT * with libmariadb while the table's columns are reordered, and prints
the column names that the library reports.
"""

import ctypes
import sys

MYSQL_READ_DEFAULT_FILE = 4

library = ctypes.CDLL("libmariadb.so.3")


def call_library(name, *arguments, result=ctypes.c_int):
    function = getattr(library, f"mysql_{name}")
    function.restype = result
    value = function(*arguments)
    return result(value) if result is ctypes.c_void_p else value


def run_statements(*statements):
    for sql in statements:
        if call_library("query", connection, sql.encode()):
            sys.exit(call_library("error", connection, result=ctypes.c_char_p).decode())


def prepare_select():
    statement = call_library("stmt_init", connection, result=ctypes.c_void_p)
    sql = b"SELECT * FROM reordered WHERE id = 1"
    call_library("stmt_prepare", statement, sql, ctypes.c_ulong(len(sql)))
    print("declared", call_library("stmt_field_count", statement))
    return statement


def print_column_names(statement):
    if call_library("stmt_execute", statement) or call_library("stmt_store_result", statement):
        print("error", call_library("stmt_sqlstate", statement, result=ctypes.c_char_p).decode())
        return
    metadata = call_library("stmt_result_metadata", statement, result=ctypes.c_void_p)
    # The name is the first member of MYSQL_FIELD.
    field_type = ctypes.POINTER(ctypes.c_char_p)
    fields = [
        call_library("fetch_field_direct", metadata, index, result=field_type)
        for index in range(call_library("stmt_field_count", statement))
    ]
    print(" ".join(field[0].decode() for field in fields))


connection = call_library("init", None, result=ctypes.c_void_p)
call_library("options", connection, MYSQL_READ_DEFAULT_FILE, sys.argv[1].encode())
call_library("real_connect", connection, None, None, None, b"orders", 0, None, ctypes.c_ulong(0))
reorder = "ALTER TABLE reordered MODIFY b INT AFTER id"

run_statements("CREATE TABLE reordered (id INT PRIMARY KEY, a INT, b INT)")
select = prepare_select()
print_column_names(select)
run_statements(f"USE orders:{sys.argv[2]}", reorder, "USE orders")
print_column_names(select)
print_column_names(prepare_select())
run_statements(reorder)
print_column_names(prepare_select())
