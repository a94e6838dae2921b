version: 1
cluster_id: b640f98a-a119-40bb-b0d2-12dd0d16ef7c
settings:
  # Age after which log and history are pruned.
  log_retention: 36500d
  # Size of one server's log above which it is pruned, whatever its age.
  # log_size_limit: 16GB
  # single refuses writes that span shards; multi allows them, without atomicity.
  # transaction_mode: single
  # auto uses TLS unless every node is on loopback; always uses it there too.
  # tls: auto
  # Silence after which a replica starts to replace its primary.
  # election_timeout: 1500ms
  # Least time that a primary waits for one replica before it also asks the other.
  # replication_hedge_delay: 4ms
  # term_witness, read_index or auto (by shard count): how primary reads are linearized.
  # primary_read_mode: auto
  # Lag above which a replica receives no reads.
  # max_replica_lag: 5m
  # Time for which a router holds and retries a statement.
  # query_timeout: 10s
  # Query threads of each router; auto is 2 from 32 shards, and otherwise 1.
  # router_threads: auto
  # Time for which a server collects events for live readers.
  # stream_batch_delay: 350ms
  # Servers of different shards that the launcher packs into one JVM.
  # servers_per_process: 1
  # Heap limit of each server, which holds its rows in memory.
  # server_heap: 1GB
  # Heap limit of each router.
  # router_heap: 1GB
  # Tables that one shard may have.
  # max_tables: 50000
  # Multiplies the rate of DDL on a server that has queries, and raises their p99.
  # ddl_speed: 1
  # auto, always or never: starts nodes from a JVM ahead-of-time cache; auto does from 64 processes.
  # aot_cache: auto
# A server also uses the next port, and a router the next two.
nodes:
  router0: "127.0.0.1:28700"
  shard0-a: "127.0.0.1:28703"
  shard0-b: "127.0.0.1:28705"
  shard0-c: "127.0.0.1:28707"
  shard1-a: "127.0.0.1:28709"
  shard1-b: "127.0.0.1:28711"
  shard1-c: "127.0.0.1:28713"
# Written by 'cluster replace'.
generations:
