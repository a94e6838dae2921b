#!/usr/bin/env python3
"""Records what MySQL 8.4 stores for each value in each type, for MysqlConformanceTest.

Usage: record-mysql-results.py SOCKET > mysql-results.tsv

SOCKET belongs to a scratch server whose root user has no password. Each output row is an operation,
a source type, a value, and for each target type the stored text, or "!" and the error number.
"""
import sys

import pymysql

TARGET_TYPES = """tinyint; int unsigned; bigint; bigint unsigned; decimal(5,2); decimal(30,10); float; double;
float(5,2); bit(8); bit(64); year; char(4); varchar(4); varchar(40); tinytext; varchar(9) latin1; varchar(9) ascii;
binary(4); varbinary(40); blob; date; time; time(2); datetime; datetime(3); timestamp; enum('b','a','7');
set('b','a','7'); json"""

LITERALS = {
    "bigint": "0|1|3|7|-1|69|128|1999|123456|20240229|20240229235959|9223372036854775807",
    "decimal(30,3)": "0.400|-0.400|1.500|2.500|-2.500|999.995|18446744073709551615.000|123456.789",
    "double": "0.4|1.5|2.5|-0.4|0.1|1e15|1e-7|1.2345678901234568e17|1e300|123456.789",
    "varchar(40)": "|0|00|0000|7|-1| 12 |1.5|1e2|12abc|abc|a|A|a |a,b|b,a,b|abcd  |abcde|é|😀|2024-02-29|2023-02-29"
    "|24-2-9|0000-00-00|20240229|2024-02-29 23:59:59.6|2024-02-29T01:02:03|2024-02-29 01:02:03+02:00"
    "|1970-01-01 00:00:00|2038-01-19 03:14:08|12:34|1 02:03:04.567|-838:59:59|839:00:00|10:61:00|null"
    '|{"bb":1,"a":[1.0,-0,1e2],"bb":"x"}|[1,]|"é\\u0001"',
}

COLUMNS = {
    "int": "0|2|-1|300|20240229",
    "int(5) unsigned zerofill": "7",
    "bigint unsigned": "18446744073709551615",
    "decimal(10,3)": "2.500|-0.400|1234.567",
    "float": "0.1|2.5|123456.789|1e20",
    "double": "0.1|2.5|-1.5|123456.789|1e20",
    "bit(8)": "2|65",
    "year": "2024|0",
    "varchar(40)": "|7|1.5|abc|a|a |abcd  |é|2024-02-29|12:34:56|[1]",
    "varchar(9) latin1": "é",
    "text": "7|a |abcd  |abcde",
    "binary(4)": "7|ab",
    "varbinary(40)": "7|a|é|abcde|[1]",
    "date": "2024-02-29|1960-01-01",
    "time(3)": "12:34:56.789|-00:00:01.500|00:00:00.000",
    "datetime(6)": "2024-02-29 23:59:59.999999|2024-02-29 01:02:03.000000",
    "enum('a','7','c')": "a|7|c",
    "set('a','7','b')": "|a,b|7",
    "json": '7|1.5|"a"|"7"|true|null|[1]|"2024-02-29"',
}


def to_sql_type(name):
    return name.replace(" latin1", " character set latin1").replace(" ascii", " character set ascii")


def to_literal(source_type, text):
    if source_type in ("bigint", "bit(8)", "year") or source_type.startswith("decimal"):
        return text
    if source_type == "double":
        return text if "e" in text else text + "e0"
    return connection.escape(text)


def run_case(target_type, statements):
    cursor.execute("drop table if exists t")
    try:
        for statement in statements:
            cursor.execute(statement)
    except pymysql.MySQLError as error:
        return f"!{error.args[0]}"
    is_binary = "binary" in target_type or "blob" in target_type
    cursor.execute(f"select {'hex(c)' if is_binary else 'c+0' if 'bit' in target_type else 'c'} from t")
    return cursor.fetchone()[0]


connection = pymysql.connect(unix_socket=sys.argv[1], user="root", charset="utf8mb4", autocommit=True)
connection.decoders = {}
cursor = connection.cursor()
cursor.execute("set time_zone = '+00:00'")
cursor.execute("create database conformance collate utf8mb4_0900_bin")
cursor.execute("use conformance")
target_types = [name.strip() for name in TARGET_TYPES.split(";")]
print("operation", "source", "value", *target_types, sep="\t")
for operation, sources in ("insert", LITERALS), ("alter", COLUMNS):
    for source_type, values in sources.items():
        for value in values.split("|"):
            results = []
            for target_type in target_types:
                first_type = target_type if operation == "insert" else source_type
                statements = [
                    f"create temporary table t (c {to_sql_type(first_type)})",
                    f"insert into t values ({to_literal(source_type, value)})",
                ]
                if operation == "alter":
                    statements.append(f"alter table t modify c {to_sql_type(target_type)}")
                results.append(run_case(target_type, statements))
            print(operation, source_type, value, *(text.replace("\0", "\\0") for text in results), sep="\t")
cursor.execute("drop database conformance")
