package io.schemalog.protocol.transport;

import io.schemalog.protocol.transport.TrunkMessage.Frame;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The logical connections of one {@link Trunk} on one event loop, which owns them. */
final class Multiplexer {
  private final Consumer<Frame> output;
  private final Map<Long, LogicalConnection<?>> connections = new HashMap<>();

  Multiplexer(Consumer<Frame> output) {
    this.output = output;
  }

  void addConnection(long id, LogicalConnection<?> connection) {
    connections.put(id, connection);
  }

  void removeConnection(long id) {
    connections.remove(id);
  }

  void sendFrame(Frame frame) {
    output.accept(frame);
  }

  /** Returns false if the frame's connection is unknown, as it is after this end has closed. */
  boolean deliverFrame(Frame frame) {
    LogicalConnection<?> connection = connections.get(frame.connectionId());
    if (connection != null) {
      connection.receiveFrame(frame);
    }
    return connection != null;
  }

  /** Ends all connections, because the trunk has closed. */
  void onClosed(@Nullable Throwable cause) {
    List.copyOf(connections.values()).forEach(connection -> connection.onClosed(cause));
  }
}
