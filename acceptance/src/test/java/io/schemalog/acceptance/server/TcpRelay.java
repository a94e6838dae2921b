package io.schemalog.acceptance.server;

import io.schemalog.protocol.cluster.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;

/** Forwards loopback connections to one of the test's own nodes, unless it is disconnected. */
final class TcpRelay implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final Address target;
  private final List<Socket> sockets = new ArrayList<>();
  private boolean connected = true;

  TcpRelay(Address target) throws IOException {
    this.target = target;
    Thread.startVirtualThread(this::acceptConnections);
  }

  Address getAddress() {
    return new Address(listener.getInetAddress().getHostAddress(), listener.getLocalPort());
  }

  /** Closes all connections, and closes new ones at once while {@code connected} is false. */
  synchronized void setConnected(boolean connected) throws IOException {
    this.connected = connected;
    for (Socket socket : sockets) {
      socket.close();
    }
    sockets.clear();
  }

  @Override
  public void close() throws IOException {
    listener.close();
    setConnected(false);
  }

  private void acceptConnections() {
    while (!listener.isClosed()) {
      try {
        forward(listener.accept());
      } catch (IOException _) {
        // The target is not listening, and the client sees its connection close.
      }
    }
  }

  private synchronized void forward(Socket client) throws IOException {
    if (!connected) {
      client.close();
      return;
    }
    try {
      Socket server = new Socket(InetAddress.getLoopbackAddress(), target.port());
      sockets.addAll(List.of(client, server));
      Thread.startVirtualThread(() -> copy(client, server));
      Thread.startVirtualThread(() -> copy(server, client));
    } catch (IOException e) {
      client.close();
      throw e;
    }
  }

  private static void copy(Socket from, Socket to) {
    try (from;
        to) {
      to.setTcpNoDelay(true);
      from.getInputStream().transferTo(to.getOutputStream());
    } catch (IOException _) {
      // Either side closed, and now both are.
    }
  }
}
