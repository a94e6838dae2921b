version: 1
cluster_id: eb8d5cf4-375c-4d24-a998-940cbb16f572
settings:
  # Age after which the log is pruned.
  log_retention: 36500d
  # Size of one server's log above which it is pruned, whatever its age.
  # log_size_limit: 16GB
  # single refuses writes that span shards; multi allows them, without atomicity.
  # transaction_mode: single
  # auto uses TLS unless every node is on loopback; always uses it there too.
  # tls: auto
  # Longest silence before replicas replace their primary; about a quarter of it while statements wait.
  # election_timeout: 1500ms
  # Least time that a returning server is a current replica before it becomes the primary again; 0s never moves a primary.
  # rebalance_delay: 30s
  # Least time that a primary waits for one replica before it also asks the other.
  # replication_hedge_delay: 4ms
  # auto sends reads by key over UDP where that works; never uses only TCP.
  # datagrams: auto
  # Lag above which a replica receives no reads.
  # max_replica_lag: 5m
  # Time for which a router holds and retries a statement.
  # query_timeout: 10s
  # Query threads of each router; auto is 2 from 32 shards and 2 cores, and otherwise 1.
  # router_threads: auto
  # auto lets a busy router add a tenth to the latency of a slow network, to save CPU; never does not.
  # router_poll_batching: auto
  # Time for which a server collects events for live readers; auto is 350ms.
  # stream_batch_delay: auto
  # Servers of different shards that the launcher packs into one JVM.
  # servers_per_process: 1
  # Event loops of a packed process; auto is one for every 16 servers, and at most one for every two cores.
  # server_threads: auto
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
  router0: "127.0.0.1:22400"
  shard0-a: "127.0.0.1:22403"
  shard0-b: "127.0.0.1:22405"
  shard0-c: "127.0.0.1:22407"
  shard1-a: "127.0.0.1:22409"
  shard1-b: "127.0.0.1:22411"
  shard1-c: "127.0.0.1:22413"
# Written by 'cluster replace' and 'restore'.
generations:
