package io.schemalog.protocol.datagram;

import io.schemalog.protocol.transport.DatagramSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * The UDP sockets of one thread. Each stays open while its node runs or a path uses it, so a server
 * that stops takes no path from the others. Thread-safe.
 */
final class SocketPool {
  private final DatagramSocket.Receiver receiver;
  private final List<SharedSocket> sockets = new ArrayList<>();
  private int nextIndex;

  SocketPool(DatagramSocket.Receiver receiver) {
    this.receiver = receiver;
  }

  /** Returns the socket at {@code port}, for which it calls {@code opener} unless that is open. */
  SharedSocket openSocket(int port, Supplier<DatagramSocket> opener) {
    synchronized (this) {
      for (SharedSocket shared : sockets) {
        if (port != 0 && shared.port == port) {
          return acquireSocket(shared);
        }
      }
    }
    // Without the lock, since it waits for the event loop.
    SharedSocket opened = new SharedSocket(opener.get(), port);
    opened.socket.setReceiver(receiver);
    synchronized (this) {
      sockets.add(opened);
      return acquireSocket(opened);
    }
  }

  synchronized SharedSocket acquireSocket(SharedSocket shared) {
    shared.useCount++;
    return shared;
  }

  /** Takes the sockets in turn, so that each path has as much of a receive buffer as possible. */
  synchronized SharedSocket acquireNextSocket() {
    nextIndex = (nextIndex + 1) % sockets.size();
    return acquireSocket(sockets.get(nextIndex));
  }

  /** Called on the event loop. */
  synchronized void releaseSocket(SharedSocket shared) {
    if (--shared.useCount == 0) {
      sockets.remove(shared);
      shared.socket.close();
    }
  }
}
