package io.schemalog.protocol.transport;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.channel.Channel;
import java.lang.management.ManagementFactory;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the memory and file descriptors of connections that need no credential. Beyond the limit
 * it closes the oldest, so that idle ones cannot exclude a new client. Thread-safe.
 */
public final class ConnectionLimiter {
  /** The connections may hold one in this many of the process's file descriptors. */
  private static final int DESCRIPTOR_DIVISOR = 8;

  private final UnixOperatingSystemMXBean system =
      (UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
  private final SequencedSet<Channel> channels = new LinkedHashSet<>();
  private final long maxCountForHeap;

  /** Allows one connection for each {@code heapBytesPerConnection} of the maximum heap. */
  public ConnectionLimiter(int heapBytesPerConnection) {
    maxCountForHeap = Runtime.getRuntime().maxMemory() / heapBytesPerConnection;
  }

  /** Counts {@code channel} until it closes or is removed. */
  public void addChannel(Channel channel) {
    Channel evicted = insertChannel(channel);
    channel.closeFuture().addListener(_ -> removeChannel(channel));
    if (evicted != null) {
      evicted.close();
    }
  }

  synchronized void removeChannel(Channel channel) {
    channels.remove(channel);
  }

  private synchronized @Nullable Channel insertChannel(Channel channel) {
    channels.add(channel);
    long maxCount =
        Math.min(maxCountForHeap, system.getMaxFileDescriptorCount() / DESCRIPTOR_DIVISOR);
    return channels.size() > maxCount ? channels.removeFirst() : null;
  }
}
