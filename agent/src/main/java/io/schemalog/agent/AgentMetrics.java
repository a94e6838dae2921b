package io.schemalog.agent;

import io.schemalog.agent.leader.AgentContext;
import io.schemalog.agent.state.ShardState;
import io.schemalog.monitoring.MetricRegistry;
import io.schemalog.protocol.control.ReaderRecord;
import io.schemalog.replication.ReplicatedLog;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;

/** The metrics of one member. Their callbacks run on its event loop. */
final class AgentMetrics {
  private AgentMetrics() {}

  static void register(MetricRegistry registry, AgentContext context, ShardStateMachine machine) {
    ReplicatedLog log = context.log();
    ShardState state = context.state();
    registry.addGauge(
        "server_role",
        "1 for the server's current role.",
        "role",
        () -> Map.of(log.role().name().toLowerCase(Locale.ROOT), 1));
    registry.addGauge("server_term", "The current term.", () -> (double) log.term());
    registry.addGauge(
        "server_commit_index",
        "The last entry known to be committed.",
        () -> (double) log.commitIndex());
    registry.addGauge(
        "server_applied_index", "The last applied entry.", () -> (double) state.getAppliedIndex());
    registry.addGauge(
        "server_schema_index",
        "The last applied schema change.",
        () -> (double) state.getSchemaIndex());
    registry.addGauge(
        "server_lag_seconds",
        "How stale the applied state may be.",
        () -> log.lagMillis() / 1000.0);
    registry.addGauge(
        "server_log_bytes", "The size of the stored log.", () -> (double) log.reader().sizeBytes());
    registry.addGauge(
        "server_tables", "The number of tables.", () -> state.getHistory().catalog().size());
    registry.addGauge(
        "server_working_bytes",
        "The memory that requests, results and transactions have reserved.",
        () -> (double) context.memory().getReservedBytes());
    registry.addGauge(
        "server_schema_subscribers",
        "Connected schema subscribers.",
        () -> machine.getPublisher().getSubscriberCount());
    machine.getStreams().registerMetrics(registry, machine.getReaders()::getExitedLagSeconds);
    registry.addGauge(
        "stream_reader_connected",
        "Whether the named reader is connected to this server.",
        "reader",
        () -> mapReaders(machine, reader -> reader.isConnected() ? 1 : 0));
    registry.addGauge(
        "stream_reader_index",
        "The last entry that the named reader's consumer has taken.",
        "reader",
        () -> mapReaders(machine, ReaderRecord::index));
  }

  private static Map<String, Number> mapReaders(
      ShardStateMachine machine, Function<ReaderRecord, Number> mapper) {
    return machine.getReaders().listNamed().stream()
        .collect(Collectors.toMap(ReaderRecord::name, mapper));
  }
}
