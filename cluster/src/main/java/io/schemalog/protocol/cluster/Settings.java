package io.schemalog.protocol.cluster;

import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;

/** The cluster's settings. Each is declared here once; nodes read them when they start. */
public final class Settings {
  /** Whether a write or transaction may span shards. */
  public enum TransactionMode {
    SINGLE,
    MULTI
  }

  /** When connections use TLS. */
  public enum TlsMode {
    AUTO,
    ALWAYS
  }

  /** When the launcher records and uses the JVM's ahead-of-time cache. */
  public enum AotMode {
    AUTO,
    ALWAYS,
    NEVER
  }

  /** When small reads travel as datagrams. */
  public enum DatagramMode {
    AUTO,
    NEVER
  }

  /** Whether a router's query loops may delay events to handle several in one wake-up. */
  public enum PollBatchingMode {
    AUTO,
    NEVER
  }

  /** Which nodes have the connections on which MySQL runs routers' statements. */
  public enum QueryExecutors {
    AUTO,
    ROUTERS,
    SERVERS
  }

  /** Settings that an earlier release had. A cluster file may still list them, to no effect. */
  static final Set<String> IGNORED_KEYS = Set.of("primary_read_mode", "batch_window");

  private static final Map<String, Setting<?>> DECLARED = new LinkedHashMap<>();

  public static final Setting<Duration> LOG_RETENTION =
      declare(Setting.ofDuration("log_retention", "24h", "Age after which the log is pruned."));
  public static final Setting<Long> LOG_SIZE_LIMIT =
      declare(
          Setting.ofSize(
              "log_size_limit",
              "16GB",
              "Size of one server's log above which it is pruned, whatever its age."));
  public static final Setting<TransactionMode> TRANSACTION_MODE =
      declare(
          Setting.ofChoice(
              "transaction_mode",
              TransactionMode.SINGLE,
              "single refuses writes that span shards; multi allows them, without atomicity."));
  public static final Setting<TlsMode> TLS =
      declare(
          Setting.ofChoice(
              "tls",
              TlsMode.AUTO,
              "auto uses TLS unless every node is on loopback; always uses it there too."));
  public static final Setting<Duration> ELECTION_TIMEOUT =
      declare(
          Setting.ofDuration(
              "election_timeout",
              "1500ms",
              "Longest silence before replicas replace their primary; about a quarter of it while statements wait."));

  public static final Setting<Duration> REBALANCE_DELAY =
      declare(
          new Setting<>(
              "rebalance_delay",
              "30s",
              "Least time that a returning server is a current replica before it becomes the primary again; 0s never moves a primary.",
              Durations::parse));

  /** 0ms costs more CPU per write and shortens its tail: journal/replication-cost.md. */
  public static final Setting<Duration> REPLICATION_HEDGE_DELAY =
      declare(
          new Setting<>(
              "replication_hedge_delay",
              "4ms",
              "Least time that a primary waits for one replica before it also asks the other.",
              Durations::parse));

  public static final Setting<DatagramMode> DATAGRAMS =
      declare(
          Setting.ofChoice(
              "datagrams",
              DatagramMode.AUTO,
              "auto sends reads by key over UDP where that works; never uses only TCP."));
  public static final Setting<Duration> MAX_REPLICA_LAG =
      declare(
          Setting.ofDuration(
              "max_replica_lag", "5m", "Lag above which a replica receives no reads."));
  public static final Setting<Duration> QUERY_TIMEOUT =
      declare(
          Setting.ofDuration(
              "query_timeout", "10s", "Time for which a router holds and retries a statement."));
  public static final Setting<OptionalInt> ROUTER_THREADS =
      declare(
          Setting.ofCountOrAuto(
              "router_threads",
              "Query threads of each router; auto is 2 from 32 shards or 25 MySQL servers and 2 cores, and otherwise 1. On MySQL it is up to 4, with 4 cores for each, and 4 over all routers that are executors."));
  public static final Setting<QueryExecutors> QUERY_EXECUTORS =
      declare(
          Setting.ofChoice(
              "query_executors",
              QueryExecutors.AUTO,
              "Which nodes connect to MySQL for queries; auto is routers for up to 24 MySQL servers and 4 router threads in all, and otherwise servers."));
  public static final Setting<PollBatchingMode> ROUTER_POLL_BATCHING =
      declare(
          Setting.ofChoice(
              "router_poll_batching",
              PollBatchingMode.AUTO,
              "auto lets a busy router add a tenth to the latency of a slow network, to save CPU; never does not."));
  public static final Setting<Optional<Duration>> STREAM_BATCH_DELAY =
      declare(
          Setting.ofDurationOrAuto(
              "stream_batch_delay",
              "Time for which a server collects events for live readers; auto is 350ms."));
  public static final Setting<Integer> SERVERS_PER_PROCESS =
      declare(
          Setting.ofCount(
              "servers_per_process",
              1,
              "Servers of different shards that the launcher packs into one JVM."));
  public static final Setting<OptionalInt> SERVER_THREADS =
      declare(
          Setting.ofCountOrAuto(
              "server_threads",
              "Event loops of a packed process; auto is one for every 16 servers, or at least 3 for executors of MySQL statements, and at most one for every two cores of the machine, over all its processes."));
  public static final Setting<Long> SERVER_HEAP =
      declare(
          Setting.ofHeapSize(
              "server_heap", "1GB", "Heap limit of each server, which holds its rows in memory."));
  public static final Setting<Long> ROUTER_HEAP =
      declare(Setting.ofHeapSize("router_heap", "1GB", "Heap limit of each router."));

  public static final Setting<Integer> MAX_TABLES =
      declare(Setting.ofCount("max_tables", 50_000, "Tables that one shard may have."));
  public static final Setting<Integer> DDL_SPEED =
      declare(
          Setting.ofCount(
              "ddl_speed",
              1,
              "Multiplies the rate of DDL on a server that has queries, and raises their p99."));

  public static final Setting<AotMode> AOT_CACHE =
      declare(
          Setting.ofChoice(
              "aot_cache",
              AotMode.AUTO,
              "auto, always or never: starts nodes from a JVM ahead-of-time cache; auto does from 64 processes."));

  public static final Settings DEFAULTS = new Settings(Map.of());

  private final Map<String, String> overrides;

  private Settings(Map<String, String> overrides) {
    this.overrides = overrides;
  }

  private static <T> Setting<T> declare(Setting<T> setting) {
    DECLARED.put(setting.key(), setting);
    return setting;
  }

  public static List<Setting<?>> getDeclared() {
    return List.copyOf(DECLARED.values());
  }

  /** Parses the value on every call; callers on a hot path keep the result. */
  public <T> T get(Setting<T> setting) {
    return setting.parser().apply(overrides.getOrDefault(setting.key(), setting.defaultText()));
  }

  public boolean usesDatagrams() {
    return get(DATAGRAMS) == DatagramMode.AUTO;
  }

  public boolean isPacked() {
    return get(SERVERS_PER_PROCESS) > 1;
  }

  public Duration getStreamBatchDelay() {
    return get(STREAM_BATCH_DELAY).orElse(Duration.ofMillis(350));
  }

  /** Returns the values that were set explicitly, by key. */
  public Map<String, String> getOverrides() {
    return overrides;
  }

  /**
   * Returns these settings with one value replaced.
   *
   * @throws IllegalArgumentException if {@code key} is unknown or {@code text} is invalid for it
   */
  public Settings with(String key, String text) {
    Setting<?> setting = DECLARED.get(key);
    if (setting == null) {
      throw new IllegalArgumentException(
          "unknown setting '" + key + "'; expected one of " + DECLARED.keySet());
    }
    try {
      var _ = setting.parser().apply(text);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(key + ": " + e.getMessage(), e);
    }
    Map<String, String> updated = new TreeMap<>(overrides);
    updated.put(key, text);
    return new Settings(Collections.unmodifiableMap(updated));
  }

  /** Returns the duration of a replica's lease for quorum reads. */
  public static Duration computeLeaseDuration(Duration queryTimeout) {
    return Duration.ofMillis(queryTimeout.toMillis() / 2);
  }
}
