#!/usr/bin/env python3
"""cluster up accepts a replica that mysql.yaml lists under another shard, and a failover then stops the healthy shard too.

The last replicas of two shards are swapped in mysql.yaml. Each reports a source that is listed under the other shard, yet
neither cluster up nor status names a problem. After the documented failover of shard 0, shard 1 stops with "two primaries",
and the message says to make one of two healthy primaries read-only. With --control the file is right.
"""
import time

from mysql_shard import run_check, wait_until


def check_shards(environment, is_control):
    shards = [environment.servers, environment.start_other_shard(environment.base_port + 3)]
    for servers in shards:
        servers[0].execute("CREATE TABLE orders.invoice (id INT PRIMARY KEY)")
    ports = [[server.port for server in servers] for servers in shards]
    if not is_control:
        ports[0][2], ports[1][2] = ports[1][2], ports[0][2]
    result = environment.run_command("cluster", "up", "--routers", 1, "--base-port", environment.base_port + 10,
                                     "--mysql", environment.write_shards(*ports), check=False)
    if not is_control and any(f":{shard_ports[2]}" in result.stderr for shard_ports in ports):
        print("cluster up names the server:", result.stderr.strip()[-300:])
        return True
    wait_until(lambda: all(environment.get_source(shard).get("state") == "following" for shard in (0, 1)), 60, "state following")
    problems = [server["problem"] for shard in (0, 1) for server in environment.get_source(shard)["servers"] if server.get("problem")]
    environment.wait_for_replicas()
    environment.primary.stop()
    environment.promote(environment.servers[2])
    for row_id in range(7):
        environment.primary.execute(f"INSERT INTO orders.invoice VALUES ({row_id})")
        time.sleep(1)
    sources = [environment.get_source(shard) for shard in (0, 1)]
    print("expected: a problem that names the wrongly listed servers, or shard 1 following after the failover of shard 0")
    print(f"actual: cluster up exits with {result.returncode}, problems {problems}; after the failover",
          [(source.get("state"), source.get("problem")) for source in sources])
    return bool(problems) or sources[1].get("state") == "following"


run_check(check_shards)
