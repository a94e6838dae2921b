package io.schemalog.tracker;

import io.schemalog.protocol.transport.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Queue;
import java.util.Set;

/**
 * Starts a subscriber's connection attempts a few at a time. Thousands of simultaneous TLS
 * handshakes would all end late, and delay every other message on the loop until then. Links to
 * shards with a known leader are requeued once, so that all shards serve first.
 */
final class ConnectionQueue {
  static final int MAX_ATTEMPT_COUNT = 96;

  /**
   * An attempt counts until it succeeds, or for this long. That bounds the rate of refused attempts
   * while a large cluster is down, and how much silent servers delay the others.
   */
  private static final Duration SLOT_TIMEOUT = Duration.ofMillis(250);

  private record Entry(HeartbeatLink link, boolean requeued) {}

  private final EventLoop loop;
  private final ClusterView cluster;
  private final Queue<Entry> entries = new ArrayDeque<>();
  private final Set<HeartbeatLink> connectingLinks = new HashSet<>();

  ConnectionQueue(EventLoop loop, ClusterView cluster) {
    this.loop = loop;
    this.cluster = cluster;
  }

  void addLink(HeartbeatLink link) {
    entries.add(new Entry(link, false));
    startAttempts();
  }

  void releaseSlot(HeartbeatLink link) {
    if (connectingLinks.remove(link)) {
      startAttempts();
    }
  }

  private void startAttempts() {
    while (connectingLinks.size() < MAX_ATTEMPT_COUNT && !entries.isEmpty()) {
      Entry entry = entries.remove();
      HeartbeatLink link = entry.link();
      if (!entry.requeued()
          && cluster.getShardStatus(link.getStatus().node().shard()).primary() != null) {
        entries.add(new Entry(link, true));
      } else {
        connectingLinks.add(link);
        link.connect();
        loop.schedule(SLOT_TIMEOUT, () -> releaseSlot(link));
      }
    }
  }
}
