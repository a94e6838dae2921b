package io.schemalog.mysqlquery.topology;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Which of a shard's answering MySQL servers receive from which. Immutable. See
 * journal/discovered-servers.md.
 */
public record ReplicationGraph(List<Node> nodes) {
  /**
   * One server.
   *
   * @param sourceUuids the servers to which its receivers are connected
   */
  public record Node(String uuid, boolean isListed, boolean isWritable, List<String> sourceUuids) {}

  /** Returns the other servers that receive from {@code uuid}, directly or through relays. */
  public Set<String> findReceivers(String uuid) {
    Set<String> receivers = new HashSet<>();
    Deque<String> sources = new ArrayDeque<>(List.of(uuid));
    for (String source; (source = sources.poll()) != null; ) {
      for (Node node : nodes) {
        if (node.sourceUuids.contains(source)
            && !node.uuid.equals(uuid)
            && receivers.add(node.uuid)) {
          sources.add(node.uuid);
        }
      }
    }
    return receivers;
  }

  /** Returns the listed ones of {@link #findReceivers}, which alone count for a quorum. */
  public Set<String> findReplicas(String uuid) {
    Set<String> replicas = findReceivers(uuid);
    replicas.removeIf(
        receiver -> nodes.stream().noneMatch(node -> node.isListed && node.uuid.equals(receiver)));
    return replicas;
  }

  /**
   * Returns whether {@code uuid} only feeds the shard: it is not listed, and a listed, writable
   * server with replicas receives from it, as during a migration.
   */
  public boolean isUpstream(String uuid) {
    Set<String> replicas = findReplicas(uuid);
    return nodes.stream().noneMatch(node -> node.isListed && node.uuid.equals(uuid))
        && nodes.stream()
            .anyMatch(node ->
                node.isWritable
                    && replicas.contains(node.uuid)
                    && !findReplicas(node.uuid).isEmpty());
  }

  /** Returns whether {@code node} has sources, none of which is in this graph. */
  public boolean hasUnknownSource(Node node) {
    return !node.sourceUuids.isEmpty()
        && nodes.stream().noneMatch(other -> node.sourceUuids.contains(other.uuid));
  }
}
