package io.schemalog.workload.faults;

import io.schemalog.launcher.FreePorts;
import io.schemalog.protocol.cluster.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Forwards one source's loopback connections and datagrams to one node. Thread-safe. */
final class LinkRelay implements AutoCloseable {
  private static final int BUFFER_BYTES = 16 << 10;

  /** One direction of a link. While it is blocked, bytes and the end of a stream are held. */
  static final class Direction {
    private boolean blocked;
    private volatile DatagramFaults datagramFaults = DatagramFaults.NONE;

    void setDatagramFaults(DatagramFaults faults) {
      datagramFaults = faults;
    }

    /** A blocked direction loses datagrams. */
    DatagramFaults getDatagramFaults() {
      return isBlocked() ? DatagramFaults.BLOCKED : datagramFaults;
    }

    synchronized void setBlocked(boolean newBlocked) {
      blocked = newBlocked;
      notifyAll();
    }

    private synchronized boolean isBlocked() {
      return blocked;
    }

    private synchronized void waitUntilOpen() throws InterruptedException {
      while (blocked) {
        wait();
      }
    }
  }

  final Direction toTarget = new Direction();
  final Direction toSource = new Direction();

  private final ServerSocket listener;
  private final DatagramRelay datagrams;
  private final Address target;
  private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();

  LinkRelay(Address target) throws IOException {
    this.target = target;
    listener = new ServerSocket(FreePorts.reservePorts(1), 200, InetAddress.getLoopbackAddress());
    datagrams =
        new DatagramRelay(
            getAddress(), target, toTarget::getDatagramFaults, toSource::getDatagramFaults);
    Thread.startVirtualThread(this::acceptConnections);
  }

  Address getAddress() {
    return new Address(listener.getInetAddress().getHostAddress(), listener.getLocalPort());
  }

  /** Unblocks both directions. Without {@code deliversHeldBytes}, the connections close first. */
  void heal(boolean deliversHeldBytes) {
    if (!deliversHeldBytes && (toTarget.isBlocked() || toSource.isBlocked())) {
      sockets.forEach(this::closeSocket);
    }
    toTarget.setBlocked(false);
    toSource.setBlocked(false);
    toTarget.setDatagramFaults(DatagramFaults.NONE);
    toSource.setDatagramFaults(DatagramFaults.NONE);
  }

  @Override
  public void close() throws IOException {
    listener.close();
    datagrams.close();
    sockets.forEach(this::closeSocket);
    heal(false);
  }

  private void acceptConnections() {
    while (!listener.isClosed()) {
      try {
        Socket client = listener.accept();
        Socket server = new Socket();
        sockets.addAll(Set.of(client, server));
        Thread.startVirtualThread(() -> forward(client, server));
      } catch (IOException _) {
        // The listener is closed.
      }
    }
  }

  private void forward(Socket client, Socket server) {
    try {
      toTarget.waitUntilOpen();
      server.connect(target.resolve());
    } catch (IOException | InterruptedException _) {
      // Copying from the unconnected socket fails, which closes the client.
    }
    Thread.startVirtualThread(() -> copy(server, client, toSource));
    copy(client, server, toTarget);
  }

  private void copy(Socket from, Socket to, Direction direction) {
    byte[] buffer = new byte[BUFFER_BYTES];
    try {
      try {
        to.setTcpNoDelay(true);
        for (int length; (length = from.getInputStream().read(buffer)) >= 0; ) {
          direction.waitUntilOpen();
          to.getOutputStream().write(buffer, 0, length);
        }
      } catch (IOException _) {
        // A reset is passed on like an orderly close.
      }
      direction.waitUntilOpen();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    closeSocket(to);
  }

  private void closeSocket(Socket socket) {
    sockets.remove(socket);
    try {
      socket.close();
    } catch (IOException _) {
      // The descriptor is released all the same.
    }
  }
}
