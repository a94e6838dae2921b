# Journal

Each entry records a problem, the options that were tried with their numbers, and the reason for the choice. An entry describes the code of the day on which it was written; [the manual](../README.md) describes today's.

[`bugs/`](bugs/) has the records of single bugs: how each showed, its cause, its fix and its test.

## Design decisions

### Schema history and tracking

- [The history format](history-format.md)
- [Column lineage](column-lineage.md)
- [A stored lineage for each table](stored-table-lineage.md)
- [Keeping former column names](former-column-names.md)
- [Column aliases](column-aliases.md)
- [Resolving DDL](ddl-resolution.md)
- [The cost of a table's versions](cost-of-versions.md)
- [The notification design](notification-design.md)
- [Notification under load](notification-under-load.md)
- [What `connected` proves](view-confirmation.md)
- [The router's side of the query guard](query-guard.md)
- [Unchanged tables during DDL](ddl-and-unchanged-tables.md)
- [One statement that changes thousands of tables](large-schema-changes.md)
- [Merging shards by name, and checking queries against MySQL](merging-by-name.md)
- [information_schema on an embedded engine](information-schema.md)
- [Refusing the times that a clock skipped or repeated](clock-intervals.md)
- [A swap that is unfinished at an upgrade](swap-across-an-upgrade.md)

### SQL and clients

- [The SQL parser](sql-parser.md)
- [Query shapes and the plan cache](query-shapes.md)
- [What a prepare declares](prepared-statements.md)
- [Collations from frozen weight tables](collation-weights.md)
- [An allow-list for IN, BETWEEN and COALESCE](operand-allow-list.md)
- [Differences from MySQL in sessions and drivers](session-differences.md)
- [One table of drivers, and no exemption for unnamed clients](driver-table.md)
- [Isolation levels](isolation-levels.md)
- [The access mode of a transaction](read-only-transactions.md)
- [Transactions across schema changes](transactions-across-changes.md)
- [Statistics of statements](statement-statistics.md)

### Queries on MySQL

- [The router's backend for MySQL](router-mysql-backend.md)
- [Routing SQL that MySQL executes as written](pass-through-routing.md)
- [The guard on unmodified MySQL](mysql-guard.md)
- [Confirmations by replicas](confirmations.md)
- [Pending versions on MySQL](pending-versions.md)
- [Cold tables, and what a statement on MySQL costs](cold-tables-on-mysql.md)
- [Blocked tables and a shared pool](blocked-tables.md)
- [Where executors run, and what limits them](executor-placement.md)
- [Session state on shared connections](session-state.md)
- [State that stored programs leave on a shared connection](stored-program-state.md)
- [Late writes on MySQL](late-writes.md)
- [Where a statement's time goes on MySQL](latency-on-mysql.md)
- [Merging the rows of MySQL shards](merging-mysql-shards.md)
- [Writes on several MySQL shards](writes-on-several-mysql-shards.md)
- [Old column names and recorded uses on MySQL](column-aliases-on-mysql.md)
- [Placement by a lookup table](lookup-placement.md)
- [Many shards on one replica set](shard-databases.md)
- [The time of attaching](attach-time.md)
- [A client's DDL on MySQL shards](ddl-through-routers.md)

### Following MySQL's binary log

- [Definitions and rows from MySQL's binary log](mysql-definitions.md)
- [Following MySQL through failovers](following-mysql.md)
- [Servers that the file does not list](discovered-servers.md)
- [A promoted server needs evidence](mysql-promotion-evidence.md)
- [Restores that looked like a restart and a purge](mysql-unobserved-restore.md)
- [DDL that MySQL logged without effect entered the history](mysql-ddl-without-effect.md)
- ["Now" needs evidence of the primary](mysql-end-of-a-bounded-stream.md)
- [Snapshots come from the primary](snapshots-from-the-primary.md)
- [Streams have only what the log covers](unlogged-rows.md)
- [MySQL 8.0, 8.4 and 9.x](mysql-releases.md)
- [CPU and scale beside MySQL](mysql-throughput.md)
- [The check before adoption](check-before-adoption.md)

### Rollouts, reverts and repairs

- [Where a rollout's state lives](rollout-state.md)
- [What a rollout refuses](rollout-guards.md)
- [Starting a rollout through another router](rollout-start-failover.md)
- [Comparing a rollout's stages by what it recorded](rollout-stages-from-records.md)
- [The automatic pause](automatic-pause.md)
- [Evidence before a breaking change](usage-and-readers.md)
- [Rollouts on MySQL](rollouts-on-mysql.md)
- [Rollouts run under each server's settings](rollouts-use-server-settings.md)
- [SET in migration files](settings-in-migration-files.md)
- [Predicting MySQL's algorithm for ALTER TABLE](alter-cost.md)
- [Online table copies on MySQL](online-table-copies.md)
- [Views, triggers, routines and events in the check](stored-objects-in-checks.md)
- [Reverts, repairs and drift from MySQL's own text](definition-text.md)
- [Reverts by identity](revert-by-identity.md)
- [Restoring an index that MySQL created for a foreign key](implicit-index-of-a-revert.md)
- [Repair by identity and history](repair-by-identity.md)
- [A repair renames only what the lineages allow](repair-follows-lineages.md)
- [Repairs whose match is ambiguous](ambiguous-repairs.md)

### Change streams and Kafka

- [The stream protocol](stream-protocol.md)
- [What a checkpoint covers, and which names events have](stream-acknowledgements.md)
- [Events that suffice for a mirror](stream-mirroring.md)
- [Two readers with one checkpoint, and a wider selection](reader-fencing.md)
- [The cost of live fan-out](stream-fan-out.md)
- [Catching up beside queries](stream-catch-up.md)
- [Six hours of events in ten minutes](stream-parallel-catch-up.md)
- [Stream decoding cost and resume time](stream-decoding-and-resume.md)
- [The Kafka Connect connector](kafka-connector.md)
- [One registry of the fields that Kafka sinks can have](kafka-field-registry.md)
- [Proving a cut-over's copy instead of assuming it](kafka-row-hashes.md)

### Replication and recovery

- [Our own Raft core, and how much of it the simulator runs](replication-core.md)
- [Recovery rules for old and empty disks](recovery-rules.md)
- [A clean stop leaves a token with one peer](clean-stop-token.md)
- [Positions that identify their log, and restore ids](log-identity.md)
- [Detecting a silent primary](failure-detection.md)
- [Why losing a machine stalled reads](failover-stalls.md)
- [Linearizable reads without a clock](linearizable-reads.md)
- [CPU per replicated write, and failover time](replication-cost.md)
- [Nothing syncs on an event loop](syncs-off-the-loop.md)
- [One write-ahead log for each process](shared-log.md)
- [Backup and restore](backup.md)
- [Restores that machines disagree about](restore-on-several-machines.md)
- [A spare rebuilds a dead machine's servers without a vote](automatic-replacement.md)
- [Processes learn a replacement's address from its shard](addresses-from-shards.md)

### Stand-in servers

- [The row store](row-store.md)
- [The write path](write-path.md)
- [Writes by primary key in the default transaction mode](writes-by-primary-key.md)
- [Bounding a statement's slices](bounded-slices.md)
- [Admission on the server](server-admission.md)
- [Server memory](server-memory.md)
- [Server allocation and collection pauses](server-allocation.md)
- [Where a packed server's CPU time goes](server-cpu.md)
- [A server's wake-ups, and hedging on a slow network](server-wake-ups.md)
- [Packed servers](packed-servers.md)
- [JVM options for 768 small servers and 40 routers](jvm-options.md)
- [Limits under small heaps](limits-under-small-heaps.md)

### Routers and transport

- [A read as one state machine](read-state-machine.md)
- [Datagrams, and a read in three messages](datagrams.md)
- [Datagram paths shared by two loops](shared-datagram-paths.md)
- [Reads without the primary](quorum-reads.md)
- [Pings, and reads that wait for a slow replica](hedged-reads.md)
- [Reads around a stalled process](stalled-processes.md)
- [A router reaches a primary through its peers by a tunnel](tunnels.md)
- [Shedding load](overload.md)
- [A saturated router](saturated-router.md)
- [The memory budget](memory-budget.md)
- [A router's memory](router-memory.md)
- [Large results on a router](large-results.md)
- [The router's CPU time per point select](router-hot-path.md)
- [A router's path to its clients](client-socket-path.md)
- [The router's cost with TLS and hundreds of mostly idle connections](router-transport.md)
- [The cost of TLS and datagrams with 3,000 client connections](transport-hot-path.md)
- [Poll intervals under load](polling-under-load.md)
- [The path through a process that was asleep](cold-path.md)
- [A cold cluster on few cores](cold-start.md)
- [A router's cold start](router-cold-start.md)
- [Nodes connect only to their own release](one-release-on-the-wire.md)

### Operation

- [Configuration that changes on a running cluster](stored-configuration.md)
- [Restarts and the placement of primaries](restarts-and-balancing.md)
- [Commands that overlap in one directory](command-lock.md)
- [The status page in an incident](status-page.md)
- [Metrics to alert on](alerting-metrics.md)
- [What the manual leaves to the code](manual-internals.md)

### Tests and benchmarks

- [Checking the promises from outside](fault-harness.md)
- [Checking the five promises on MySQL](fault-harness-on-mysql.md)
- [A load generator that checks every answer](load-generator.md)
- [The baseline](baseline.md)
- [Comparing routers with direct MySQL and other proxies](peer-benchmark-on-mysql.md)
- [Parallel acceptance tests](parallel-tests.md)
- [The README's commands on two cores](two-cores.md)

## Measurements

- [The steady workload on MySQL](steady-load-on-mysql.md)
- [The capacity of one machine](one-machine-capacity.md)
- [Growth: 512 shards, 80 routers, a million queries a second](growth.md)
- [The full load on separate machines](full-load.md)
- [Altering all 5,000 tables](whole-schema-migration.md)
- [Tracing the overload benchmark's misses](overload-measurements.md)
- [Timing each feature through its interface](feature-timings.md)
- [What the fixes of 0.4.1 cost on the query path](query-path-cost-0.4.1.md)
- [MySQL on separate machines](mysql-on-separate-machines.md)
- [0.5.0 on separate machines](separate-machines-0.5.0.md)
- [0.5.0 on separate machines](separate-machines-0.5.0.md)
- [0.4.0 on separate machines](separate-machines-0.4.0.md)
- [0.3.0 on separate machines](separate-machines-0.3.0.md)
- [The figures of 0.4.0](performance-0.4.0.md)
- [Measured performance of 0.3.0](performance-0.3.0.md)
- [The measurements of release 0.2.0](performance-0.2.0.md)
- [0.2.0 against 0.3.0 on one machine](idle-machine-runs.md)
- [Runs on an otherwise idle machine](quiet-machine-runs.md)
- [The size of the source in 0.4.0](source-size.md)

## Reviews

- [Checking the promises of 0.5.0 from outside](promise-check-0.5.0.md)
- [Checking the promises of 0.4.0 from outside](promise-check-0.4.0.md)
- [Checking the promises of 0.3.0 from outside](promise-check-0.3.0.md)
- [The last check of the promises](final-promise-check.md)
- [Safety review](safety-review.md)
- [Design review](design-review.md)
- [Audit against documentation and source](documentation-audit.md)
