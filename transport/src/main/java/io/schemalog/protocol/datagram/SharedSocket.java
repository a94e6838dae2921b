package io.schemalog.protocol.datagram;

import io.schemalog.protocol.transport.DatagramSocket;

/** A node's UDP socket, which the paths of its thread's other nodes may use too. */
final class SharedSocket {
  final DatagramSocket socket;

  /** 0 if the port is ephemeral. */
  final int port;

  /** Its node, while that runs, and its paths. Guarded by the {@link SocketPool}. */
  int useCount;

  /** The paths that must learn their peer's address from a datagram. Owned by the event loop. */
  private int senderRequestCount;

  SharedSocket(DatagramSocket socket, int port) {
    this.socket = socket;
    this.port = port;
  }

  /** Adds or removes one request for the addresses of senders, which cost time. */
  void requestSenders(boolean isRequested) {
    senderRequestCount += isRequested ? 1 : -1;
    socket.setReportsSenders(senderRequestCount > 0);
  }
}
