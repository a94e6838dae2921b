#!/usr/bin/env python3
"""The example SearchIndex answers with deleted and changed rows after a key column's scale is widened.

Usage: search_index_keeps_deleted_rows.py SCHEMALOG_PATH BASE_PORT [--control]

The second primary-key column goes from DECIMAL(6,1) to DECIMAL(8,2), which is no breaking change.
With --control it goes to DECIMAL(8,1).
"""
import subprocess

from schemalog_env import Cluster, execute_sql, run_script, wait_until


def check_bug(environment):
    cluster = Cluster(environment, "--shards", 1)
    connection = cluster.connect()
    execute_sql(connection, "CREATE TABLE article (id BIGINT, size DECIMAL(6,1), title VARCHAR(40), PRIMARY KEY (id, size))")
    execute_sql(connection, "INSERT INTO article VALUES (1, 42.5, 'red shoe'), (2, 43.0, 'red boot')")
    index = environment.start_process(
        environment.create_java_command("io.schemalog.examples.SearchIndex", cluster.directory, "article", "title"),
        stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

    def find_keys(word):
        print(word, file=index.stdin, flush=True)
        return index.stdout.readline().split()[1:]

    wait_until(lambda: len(find_keys("red")) == 2, 60, "the snapshot is indexed")
    new_type = "DECIMAL(8,1)" if environment.is_control else "DECIMAL(8,2)"
    cluster.run_command("rollout", "start", "--duration", "0s", "--wait", "--sql", f"ALTER TABLE article MODIFY size {new_type} NOT NULL")
    execute_sql(connection, "DELETE FROM article WHERE id = 1")
    execute_sql(connection, "UPDATE article SET title = 'blue boot' WHERE id = 2")
    execute_sql(connection, "INSERT INTO article VALUES (3, 1, 'marker')")
    wait_until(lambda: find_keys("marker"), 60, "the last insert is indexed")
    actual = {word: find_keys(word) for word in ("red", "boot")}
    print("expected: no key for 'red', and one key for 'boot'")
    print("actual:", actual)
    return bool(actual["red"]) or len(actual["boot"]) != 1


run_script(check_bug)
