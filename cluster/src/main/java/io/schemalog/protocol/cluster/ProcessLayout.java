package io.schemalog.protocol.cluster;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Which nodes the launcher starts in one process. A process has servers of one host, and never two
 * of one shard. Immutable.
 */
public final class ProcessLayout {
  private record ShardOnHost(String host, int shard) {}

  private record Slot(String host, int index) {}

  private final Map<NodeName, List<NodeName>> processes = new HashMap<>();

  /** {@code servers} must be in shard order. */
  ProcessLayout(Collection<NodeConfig> servers, int serversPerProcess) {
    Map<ShardOnHost, Long> memberCounts =
        servers.stream()
            .collect(Collectors.groupingBy(ProcessLayout::getShardOnHost, Collectors.counting()));
    Map<Slot, List<NodeName>> openProcesses = new LinkedHashMap<>();
    for (NodeConfig server : servers) {
      NodeName name = server.name();
      // Rotating by shard gives each of a host's processes a third of the first leaders.
      int index =
          memberCounts.getOrDefault(getShardOnHost(server), 0L) == 1
              ? 0
              : (name.shard() + name.member()) % NodeName.MEMBER_COUNT;
      List<NodeName> process =
          openProcesses.compute(
              new Slot(server.address().host(), index),
              (_, open) ->
                  open == null || open.size() == serversPerProcess ? new ArrayList<>() : open);
      process.add(name);
      processes.put(name, process);
    }
  }

  /** Returns the nodes that share a process with {@code node}, itself included, in shard order. */
  public List<NodeName> getNodesOfProcess(NodeName node) {
    return List.copyOf(processes.getOrDefault(node, List.of(node)));
  }

  /** Returns the first node of the process of {@code node}, which identifies that process. */
  public NodeName getFirstNode(NodeName node) {
    List<NodeName> process = processes.get(node);
    return process == null ? node : process.getFirst();
  }

  private static ShardOnHost getShardOnHost(NodeConfig server) {
    return new ShardOnHost(server.address().host(), server.name().shard());
  }
}
