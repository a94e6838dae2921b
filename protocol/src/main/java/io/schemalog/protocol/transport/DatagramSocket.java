package io.schemalog.protocol.transport;

import io.schemalog.protocol.cluster.NodeName;
import java.net.SocketAddress;
import java.nio.ByteBuffer;

/** An unconnected UDP socket of one event loop. Simulators implement it too. */
public interface DatagramSocket {
  /** Receives datagrams on the event loop. */
  interface Receiver {
    /** {@code content} is valid only during the call. */
    void onDatagram(SocketAddress sender, ByteBuffer content);
  }

  void setReceiver(Receiver receiver);

  /** Returns the address at which {@code node} receives datagrams. */
  SocketAddress resolve(NodeName node);

  /** Sends the remaining bytes of {@code content} now, or drops them. */
  void send(SocketAddress recipient, ByteBuffer content);
}
