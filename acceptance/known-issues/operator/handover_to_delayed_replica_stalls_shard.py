#!/usr/bin/env python3
"""A stopping primary hands its role to a delayed replica, and the shard fails statements meanwhile.

shard0-b has the manual's `replica delay shard0-b 90s`, and shard0-c is current. Leader.continueTransfer picks the first
peer that has stored the whole log, whatever it has applied. shard0-b wins, and serves only after applying its backlog.
--control: no replica is delayed.
"""
import time

import pymysql

from cluster_support import execute, run_scenario

LOAD_SECONDS = 70
PROBE_SECONDS = 70
BATCH_ROW_COUNT = 2000


def check_behaviour(scenario):
    cluster = scenario.create_cluster()
    connection = cluster.connect()
    execute(connection, "CREATE TABLE stock (id BIGINT PRIMARY KEY, v INT, w INT, KEY (v), KEY (w), KEY (v, w))")
    execute(connection, "CREATE TABLE probe (id INT PRIMARY KEY)")
    for first in range(0, 10 * BATCH_ROW_COUNT, BATCH_ROW_COUNT):
        rows = ",".join(f"({key}, {key * 7919 % 10007}, {key % 97})" for key in range(first, first + BATCH_ROW_COUNT))
        execute(connection, "INSERT INTO stock VALUES " + rows)
    cluster.run_command("replica", "promote", "shard0-a")
    if not scenario.is_control:
        cluster.run_command("replica", "delay", "shard0-b", "90s")
    deadline, update_count = time.monotonic() + LOAD_SECONDS, 0
    while time.monotonic() < deadline and update_count < 10_000:
        first = update_count % 10 * BATCH_ROW_COUNT
        execute(connection, f"UPDATE stock SET v = v + 1, w = w + 1 WHERE id >= {first} AND id < {first + BATCH_ROW_COUNT}")
        update_count += 1
    time.sleep(3)
    print(update_count, "updates; lag in seconds:", {name: server["lag_seconds"] for name, server in cluster.get_servers().items()})

    command = cluster.start_command("cluster", "stop", "shard0-a")
    last_success = start = time.monotonic()
    errors, longest_gap, key = [], 0, 0
    while (now := time.monotonic()) - start < PROBE_SECONDS and (command.poll() is None or last_success - start < 8):
        key += 1
        try:
            execute(connection, f"INSERT INTO probe VALUES ({key})")
            longest_gap, last_success = max(longest_gap, time.monotonic() - last_success), time.monotonic()
        except pymysql.MySQLError as error:
            errors.append(error.args[0])
        time.sleep(0.1)
    print("expected: no autocommit INSERT fails during `cluster stop shard0-a`")
    print(f"actual:   {len(errors)} errors {sorted(set(errors))}; no write for {max(longest_gap, now - last_success):.1f} s; roles {cluster.get_roles()}")
    return not errors


run_scenario(check_behaviour)
