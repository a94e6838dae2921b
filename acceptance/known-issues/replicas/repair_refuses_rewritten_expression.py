#!/usr/bin/env python3
"""A repair refuses to copy a correctly recorded generated column whose expression MySQL rewrites.

With --control the column precedes the cluster.
"""
from mysql_shard import run_check

ADD_COLUMN = "ALTER TABLE orders.labels ADD g INT AS (s NOT LIKE 'a%')"


def check_repair(environment, is_control):
    shards = [environment.servers, environment.start_other_shard(environment.base_port + 3)]
    for shard in shards:
        shard[0].execute("CREATE TABLE orders.labels (id INT PRIMARY KEY, s VARCHAR(20))")
    if is_control:
        environment.primary.execute(ADD_COLUMN)
    path = environment.write_shards(*([server.port for server in shard] for shard in shards))
    environment.run_command("cluster", "up", "--routers", 1, "--base-port", environment.base_port + 10, "--mysql", path)
    environment.wait_for_saved()
    if not is_control:
        environment.primary.execute(ADD_COLUMN)
    environment.wait_for_saved()
    script = environment.run_command("schema", "diff", "--repair", "--allow-breaking", check=False).stdout
    print(f"expected a script that adds column g, actual:\n{script}")
    return "ADD COLUMN `g`" in script


run_check(check_repair)
