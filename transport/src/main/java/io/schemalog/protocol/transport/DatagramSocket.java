package io.schemalog.protocol.transport;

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
    /** {@code content} starts at its array's start, and may be changed but not kept. */
    void onDatagram(@Nullable SocketAddress sender, ByteBuffer content);
  }

  void setReceiver(Receiver receiver);

  /** While false, as it is at first, the receiver may get null for a sender, which is cheaper. */
  default void setReportsSenders(boolean reportsSenders) {}

  /** Sends the remaining bytes of {@code content} now, or drops them. */
  void send(SocketAddress recipient, ByteBuffer content);

  /** Releases the address. Called on the event loop. */
  default void close() {}
}
