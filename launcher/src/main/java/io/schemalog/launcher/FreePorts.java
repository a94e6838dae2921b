package io.schemalog.launcher;

import io.schemalog.protocol.cluster.NodeConfig;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.cluster.Settings;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Finds ports for a temporary cluster. */
public final class FreePorts {
  /**
   * Below the default base port, and below the ports of outgoing connections, which on some systems
   * start at 16384.
   */
  private static final int FIRST_PORT = 10_000;

  private static final int LAST_PORT = 13_299;
  private static final int MAX_ATTEMPTS = 100;

  private FreePorts() {}

  /** Returns a layout on loopback whose ports are all free now. */
  public static ClusterLayout createLayout(int shardCount, int routerCount, Settings settings) {
    int portCount =
        routerCount * NodeConfig.getPortCount(NodeName.router(0))
            + shardCount * NodeName.MEMBER_COUNT * NodeConfig.getPortCount(NodeName.server(0, 0));
    for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
      int basePort =
          ThreadLocalRandom.current()
              .nextInt(FIRST_PORT, Math.max(FIRST_PORT + 1, LAST_PORT - portCount));
      if (IntStream.range(basePort, basePort + portCount).allMatch(FreePorts::isFree)) {
        return new ClusterLayout(
            shardCount, routerCount, ClusterLayout.LOOPBACK, basePort, settings);
      }
    }
    throw new LaunchException(
        "found no " + portCount + " consecutive free ports from " + FIRST_PORT);
  }

  private static boolean isFree(int port) {
    try (ServerSocket socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return socket.isBound();
    } catch (IOException _) {
      return false;
    }
  }
}
