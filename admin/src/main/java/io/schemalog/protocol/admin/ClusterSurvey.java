package io.schemalog.protocol.admin;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.Fingerprint;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.protocol.control.ServerRole;
import io.schemalog.protocol.rpc.Futures;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * What the servers report at one moment: their states, and the tables of each shard.
 *
 * @param statuses the servers that answered
 * @param tablesByShard the definitions on each shard's most current server; absent if none answered
 */
public record ClusterSurvey(
    Map<NodeName, ControlResponse.Status> statuses,
    NavigableMap<Integer, Map<String, TableDefinition>> tablesByShard) {
  private static final int MAX_CONCURRENT_REQUESTS = 16;
  private static final int STATUS_ATTEMPT_COUNT = 3;

  /** Fetches the tables once for each distinct catalog hash, not once for each shard. */
  public static ClusterSurvey collect(ControlClient control, ClusterConfig config) {
    Map<NodeName, ControlResponse.Status> statuses = fetchStatuses(control, config);
    Map<Fingerprint, List<NodeName>> serversByHash = new HashMap<>();
    for (int shard = 0; shard < config.shardCount(); shard++) {
      NodeName.serversOf(shard).stream()
          .filter(server ->
              statuses.containsKey(server) && statuses.get(server).role() != ServerRole.RECOVERING)
          .max(
              Comparator.comparingLong(
                  server -> requireNonNull(statuses.get(server)).appliedPosition().index()))
          .ifPresent(server ->
              serversByHash
                  .computeIfAbsent(
                      requireNonNull(statuses.get(server)).catalogHash(), _ -> new ArrayList<>())
                  .add(server));
    }
    NavigableMap<Integer, Map<String, TableDefinition>> tablesByShard = new TreeMap<>();
    Futures.mapConcurrently(
            serversByHash.entrySet(),
            MAX_CONCURRENT_REQUESTS,
            group -> fetchTables(control, group.getValue(), statuses))
        .forEach(tablesByShard::putAll);
    return new ClusterSurvey(statuses, tablesByShard);
  }

  /** Without a leader, a shard's tables are those of a replica that may lag. */
  public boolean hasLeader(int shard) {
    return NodeName.serversOf(shard).stream()
        .map(statuses::get)
        .anyMatch(status -> status != null && status.role() == ServerRole.PRIMARY);
  }

  /**
   * Asks a shard again if none of its servers has answered: on a busy machine, this process's first
   * TLS handshakes alone can take longer than the timeout.
   */
  private static Map<NodeName, ControlResponse.Status> fetchStatuses(
      ControlClient control, ClusterConfig config) {
    Map<NodeName, ControlResponse.Status> statuses = new TreeMap<>();
    for (int attempt = 0; attempt < STATUS_ATTEMPT_COUNT; attempt++) {
      statuses.putAll(
          control.getStatuses(
              IntStream.range(0, config.shardCount())
                  .mapToObj(NodeName::serversOf)
                  .filter(servers -> servers.stream().noneMatch(statuses::containsKey))
                  .flatMap(List::stream)
                  .toList()));
    }
    return statuses;
  }

  /** Asks {@code servers} in turn until one still has the catalog that they all reported. */
  private static Map<Integer, Map<String, TableDefinition>> fetchTables(
      ControlClient control,
      List<NodeName> servers,
      Map<NodeName, ControlResponse.Status> statuses) {
    Map<Integer, Map<String, TableDefinition>> tablesByShard = new HashMap<>();
    Map<String, TableDefinition> shared = null;
    for (NodeName server : servers) {
      if (shared != null) {
        tablesByShard.put(server.shard(), shared);
        continue;
      }
      try {
        ControlResponse.Tables response =
            (ControlResponse.Tables) control.call(server, new ControlRequest.ListTables());
        Map<String, TableDefinition> tables = new HashMap<>();
        response
            .tables()
            .forEach((name, version) -> tables.put(name.intern(), version.definition()));
        tablesByShard.put(server.shard(), tables);
        shared = servers.size() > 1 && isUnchanged(control, server, statuses) ? tables : null;
      } catch (UncheckedIOException _) {
        // The server has just gone down; its shard is reported as not answering.
      }
    }
    return tablesByShard;
  }

  /** Asking again is much cheaper than computing the hash of the tables that were received. */
  private static boolean isUnchanged(
      ControlClient control, NodeName server, Map<NodeName, ControlResponse.Status> statuses) {
    return control.call(server, new ControlRequest.GetStatus())
            instanceof ControlResponse.Status now
        && now.schemaPosition().equals(requireNonNull(statuses.get(server)).schemaPosition());
  }
}
