#!/usr/bin/env python3
"""0.3.0's consumer and `rollout complete` on a 0.4.0 cluster.

During --keep-old-names the consumer gets the old column name from one shard and the new one from another, and
`rollout complete` removes the old name although a named reader still takes it. Needs OLD_SCHEMALOG.
--control: the consumer and the command are those of SCHEMALOG_PATH.
"""
import os

from cluster_support import ClusterDirectory, require, run_scenario


def check_behaviour(scenario):
    require("OLD_SCHEMALOG" in os.environ, "OLD_SCHEMALOG must name the launcher of release 0.3.0")
    cluster = scenario.create_cluster(shard_count=2)
    client = cluster if scenario.is_control else ClusterDirectory(os.environ["OLD_SCHEMALOG"], cluster.path)
    cluster.execute("CREATE TABLE invoice (id BIGINT PRIMARY KEY, customer VARCHAR(20))")
    rollout = cluster.run_command("rollout", "start", "--keep-old-names", "--pause-after", 1, "--duration", "0s", "--wait",
                                  "--sql", "ALTER TABLE invoice RENAME COLUMN customer TO buyer").stdout.strip()
    cluster.execute(*[f"INSERT INTO invoice (id, customer) VALUES ({key}, 'x')" for key in range(20)])
    status, events, error = client.read_stream("--from", "earliest", "--name", "billing")
    names = sorted({(event["source"]["shard"], list(event["after"])[1]) for event in events if "op" in event})
    cluster.run_command("rollout", "resume", rollout, "--wait")
    completion = client.run_command("rollout", "complete", rollout, check=False)
    print("expected: 'customer' from both shards or a refusal, and `rollout complete` exits with 1")
    print(f"actual:   stream exits with {status}, (shard, name) {names}; `rollout complete` exits with {completion.returncode}")
    return all(name == "customer" for _, name in names) and completion.returncode != 0


run_scenario(check_behaviour)
