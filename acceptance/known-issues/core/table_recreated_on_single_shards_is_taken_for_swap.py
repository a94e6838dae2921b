#!/usr/bin/env python3
"""A once swapped table refuses reads of many shards while it is replaced, if DDL on orders:N creates both tables.

Such DDL has no rollout id, so the replacement has the origin of the name's first table. With --control the swap is left out.
"""
from temporary_cluster import execute, run_script, try_execute


def check_replacement(cluster, is_control):
    cluster.start_cluster(shard_count=2)
    connection = cluster.connect()
    shard_connections = [cluster.connect(f"orders:{shard}") for shard in (0, 1)]
    for shard_connection in shard_connections:
        for table in ("event", "event_next"):
            execute(shard_connection, f"CREATE TABLE {table} (id INT PRIMARY KEY)")
    if not is_control:
        execute(connection, "RENAME TABLE event TO swap, event_next TO event, swap TO event_next")
    execute(shard_connections[0], "RENAME TABLE event TO event_2026")
    execute(shard_connections[0], "CREATE TABLE event LIKE event_2026")
    result = try_execute(connection, "SELECT COUNT(*) FROM event")
    print(f"expected: a count of 0\nactual: {result!r}")
    return not isinstance(result, Exception)


run_script(check_replacement)
