package io.schemalog.protocol.cluster;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The addresses of replacements that a process has heard of from their shards, and that its cluster
 * file may lack. They are used only to connect, never as a server's own identity. Thread-safe.
 */
public final class LearnedAddresses {
  private final Map<NodeName, NodeConfig> servers = new ConcurrentHashMap<>();
  private long version;

  /** Returns {@code listed}, or a later generation of that server. */
  public NodeConfig getCurrent(NodeConfig listed) {
    NodeConfig learned = servers.get(listed.name());
    return learned != null && learned.generation() > listed.generation() ? learned : listed;
  }

  /** Records {@code reported} if it is later than {@code listed} and than any earlier report. */
  public synchronized void addReport(NodeConfig listed, NodeConfig reported) {
    if (reported.generation() > getCurrent(listed).generation()) {
      servers.put(listed.name(), reported);
      version++;
    }
  }

  /** Forgets a server of a retired shard, whose name another has now. */
  synchronized void removeReport(NodeName server) {
    servers.remove(server);
    version++;
  }

  /** Returns a number that changes whenever a report is recorded. */
  public synchronized long getVersion() {
    return version;
  }
}
