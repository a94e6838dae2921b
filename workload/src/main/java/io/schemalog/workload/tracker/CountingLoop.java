package io.schemalog.workload.tracker;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.codec.Codec;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.transport.Connection;
import io.schemalog.protocol.transport.ConnectionHandler;
import io.schemalog.protocol.transport.EventLoop;
import io.schemalog.protocol.transport.Protocol;
import io.schemalog.tracker.Heartbeat;
import io.schemalog.tracker.TrackerMessage;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * A loop that counts the frames of its outgoing connections by kind, as they are encoded and
 * decoded.
 */
final class CountingLoop implements EventLoop {
  /** The table of the benchmark's round-trip probe, whose messages are not notifications. */
  static final String PROBE_TABLE = "probe";

  private final EventLoop loop;
  private final AtomicLongArray counters;
  private final Set<Long> probeRequestIds = new HashSet<>();

  CountingLoop(EventLoop loop, AtomicLongArray counters) {
    this.loop = loop;
    this.counters = counters;
  }

  @Override
  public void execute(Runnable task) {
    loop.execute(task);
  }

  @Override
  public Timer schedule(Duration delay, Runnable task) {
    return loop.schedule(delay, task);
  }

  @Override
  public long nanoTime() {
    return loop.nanoTime();
  }

  @Override
  public <M> Connection<M> connect(
      NodeName node, Protocol<M> protocol, ConnectionHandler<M> handler) {
    return loop.connect(
        node,
        new Protocol<>(
            protocol.service(),
            new Codec<M>() {
              @Override
              public void encode(M message, ByteWriter writer) {
                int start = writer.size();
                protocol.codec().encode(message, writer);
                count(node, message, writer.size() - start);
              }

              @Override
              public M decode(ByteReader reader) {
                int length = reader.remaining();
                M message = protocol.codec().decode(reader);
                count(node, message, length);
                return message;
              }
            }),
        handler);
  }

  private void count(NodeName node, Object message, int length) {
    long shardKey = (long) node.shard() << Integer.SIZE;
    switch (message) {
      case Heartbeat _ ->
          counters.addAndGet(Counter.HEARTBEAT_BYTES.ordinal(), Integer.BYTES + length);
      case TrackerMessage.Confirm request when request.table().equals(PROBE_TABLE) ->
          probeRequestIds.add(shardKey + request.requestId());
      case TrackerMessage.Confirmed reply
          when probeRequestIds.contains(shardKey + reply.requestId()) -> {}
      case TrackerMessage.Fetched reply -> countNotification(length, reply.definitions().size());
      case FullCatalog catalog -> countNotification(length, catalog.tables().size());
      default -> countNotification(length, 0);
    }
  }

  private void countNotification(int length, int definitionCount) {
    counters.addAndGet(Counter.NOTIFICATION_BYTES.ordinal(), Integer.BYTES + length);
    counters.incrementAndGet(Counter.NOTIFICATION_MESSAGES.ordinal());
    counters.addAndGet(Counter.DEFINITIONS.ordinal(), definitionCount);
  }
}
