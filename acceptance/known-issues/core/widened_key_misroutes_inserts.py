#!/usr/bin/env python3
"""While a compatible rollout widens a BINARY or CHAR sharding column, valid INSERTs go to the wrong shard and get the final error 9006.

usage: widened_key_misroutes_inserts.py SCHEMALOG_PATH BASE_PORT [--control]
Each INSERT succeeds before and after the rollout. --control lets the rollout finish first.
"""
from temporary_cluster import execute, run_script, try_execute


def check_inserts(cluster, is_control):
    cluster.start_cluster(shard_count=2)
    connection = cluster.connect()
    failures = []
    for table, old_type, new_type, template in (("token", "BINARY(8)", "VARBINARY(32)", "'k{}'"), ("sku", "CHAR(8)", "VARCHAR(32)", "'k{} '")):
        execute(connection, f"CREATE TABLE {table} (id {old_type} PRIMARY KEY)")
        cluster.run_command("rollout", "start", "--sql", f"ALTER TABLE {table} MODIFY id {new_type}", "--duration", "0s", "--wait",
                            *(() if is_control else ("--pause-after", "1")))
        results = [try_execute(connection, f"INSERT INTO {table} (id) VALUES ({template.format(key)})") for key in range(40)]
        errors = [result for result in results if isinstance(result, Exception) and result.args[0] != 9001]
        print(f"{old_type} to {new_type}: expected 0 of 40 INSERTs with a final error, actual {len(errors)} {errors[:1]}")
        failures += errors
    return not failures


run_script(check_inserts)
