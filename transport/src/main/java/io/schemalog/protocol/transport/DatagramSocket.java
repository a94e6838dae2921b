package io.schemalog.protocol.transport;

import io.schemalog.protocol.cluster.NodeName;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** An unconnected UDP socket of one event loop. Simulators implement it too. */
public interface DatagramSocket {
  /** A longer datagram is truncated. */
  int MAX_BYTES = 1500;

  /** Holds the arrivals during a pause of the process. The kernel's limit may be lower. */
  int RECEIVE_BUFFER_BYTES = 2 << 20;

  /** Receives datagrams on the event loop. */
  interface Receiver {
    /** {@code content} is valid only during the call. */
    void onDatagram(@Nullable SocketAddress sender, ByteBuffer content);
  }

  void setReceiver(Receiver receiver);

  /** While false, as it is at first, the receiver may get null for a sender, which is cheaper. */
  default void setReportsSenders(boolean reportsSenders) {}

  /** Returns the address at which {@code node} receives datagrams. */
  SocketAddress resolve(NodeName node);

  /** Sends the remaining bytes of {@code content} now, or drops them. */
  void send(SocketAddress recipient, ByteBuffer content);

  /** Releases the address. Called on the event loop. */
  default void close() {}
}
