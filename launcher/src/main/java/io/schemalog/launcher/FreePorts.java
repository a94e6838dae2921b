package io.schemalog.launcher;

import io.schemalog.protocol.cluster.NodeConfig;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.cluster.Settings;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Reserves loopback ports for a temporary cluster until this process exits.
 *
 * <p>A node's ports are unbound before it starts and while it is down, so a free port may belong to
 * another temporary cluster. A reservation is therefore a UDP socket bound to the same port number,
 * at another loopback address than the nodes use. It excludes the processes of all users, and the
 * kernel releases it after a crash.
 */
public final class FreePorts {
  /**
   * Below the default base port, and below the ports of outgoing connections, which on some systems
   * start at 16384.
   */
  private static final int FIRST_PORT = 4096;

  private static final int LAST_PORT = 13_299;
  private static final int MAX_ATTEMPTS = 1000;
  private static final InetAddress RESERVATION_ADDRESS = InetAddress.ofLiteral("127.255.255.254");

  /** Keeps the sockets reachable, since garbage collection would close them. */
  private static final List<DatagramSocket> reservations = new ArrayList<>();

  private FreePorts() {}

  /** Returns a layout on loopback whose ports are all reserved. */
  public static ClusterLayout createLayout(int shardCount, int routerCount, Settings settings) {
    int portCount =
        routerCount * NodeConfig.getPortCount(NodeName.router(0))
            + shardCount * NodeName.MEMBER_COUNT * NodeConfig.getPortCount(NodeName.server(0, 0));
    return new ClusterLayout(
        shardCount, routerCount, ClusterLayout.LOOPBACK, reservePorts(portCount), settings);
  }

  /** Reserves {@code portCount} consecutive free ports and returns the first. */
  public static synchronized int reservePorts(int portCount) {
    // Scattered reservations of long-lived processes would leave no large range free.
    int nextPort = reservations.isEmpty() ? LAST_PORT : reservations.getLast().getLocalPort() + 1;
    if (nextPort >= FIRST_PORT
        && nextPort + portCount <= LAST_PORT
        && tryReservePorts(nextPort, portCount)) {
      return nextPort;
    }
    for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
      int basePort =
          ThreadLocalRandom.current()
              .nextInt(FIRST_PORT, Math.max(FIRST_PORT + 1, LAST_PORT - portCount));
      if (tryReservePorts(basePort, portCount)) {
        return basePort;
      }
    }
    throw new LaunchException(
        "found no " + portCount + " consecutive free ports from " + FIRST_PORT);
  }

  /** Reserves all {@code portCount} ports from {@code basePort}, or none if any is in use. */
  static synchronized boolean tryReservePorts(int basePort, int portCount) {
    List<DatagramSocket> sockets = new ArrayList<>();
    try {
      for (int port = basePort; port < basePort + portCount; port++) {
        // The reservation comes first, so that the probes never bind another cluster's port.
        sockets.add(new DatagramSocket(port, RESERVATION_ADDRESS));
        new DatagramSocket(port, InetAddress.getLoopbackAddress()).close();
        new ServerSocket(port, 1, InetAddress.getLoopbackAddress()).close();
      }
    } catch (IOException _) {
      sockets.forEach(DatagramSocket::close);
      return false;
    }
    reservations.addAll(sockets);
    return true;
  }
}
