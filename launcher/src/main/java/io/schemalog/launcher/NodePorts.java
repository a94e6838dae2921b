package io.schemalog.launcher;

import io.schemalog.protocol.cluster.Address;
import io.schemalog.protocol.cluster.NodeConfig;
import io.schemalog.protocol.rpc.Deadline;
import io.schemalog.protocol.rpc.Futures;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;

/** Checks that a node can listen on this machine, before anything is written or started. */
public final class NodePorts {
  private static final Duration RELEASE_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

  private static final int CONNECT_TIMEOUT_MILLIS = 3000;

  private NodePorts() {}

  /** Returns whether {@code host} is one of this machine's addresses. */
  public static boolean isLocal(String host) {
    InetSocketAddress anyPort = new InetSocketAddress(host, 0);
    if (anyPort.isUnresolved()) {
      throw new LaunchException("cannot resolve the host name '" + host + "'");
    }
    try (ServerSocket socket = new ServerSocket()) {
      socket.bind(anyPort);
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  /**
   * Like {@link #isLocal}, but false for a name that does not resolve, as that of a lost machine.
   */
  public static boolean isKnownLocal(String host) {
    return !new InetSocketAddress(host, 0).isUnresolved() && isLocal(host);
  }

  /** Throws {@link LaunchException} unless {@code node} belongs on this machine. */
  public static void requireLocal(NodeConfig node) {
    Address first = node.address();
    if (!isLocal(first.host())) {
      throw new LaunchException(
          node.name()
              + " is at "
              + first
              + ", which is not on this machine; run the command there");
    }
  }

  /** Throws {@link LaunchException} unless {@code node} can bind all its ports. */
  public static void requireFree(NodeConfig node) {
    requireLocal(node);
    Address first = node.address();
    for (int offset = 0; offset < NodeConfig.getPortCount(node.name()); offset++) {
      waitUntilFree(node, new Address(first.host(), first.port() + offset));
    }
  }

  /** Waits until {@code node} accepts connections, and returns false if its process exits first. */
  static boolean waitUntilListening(NodeConfig node, ProcessHandle process) {
    while (process.isAlive()) {
      if (isListening(node)) {
        return true;
      }
      Futures.sleep(POLL_INTERVAL.multipliedBy(2));
    }
    return false;
  }

  /**
   * Returns whether a process, on any machine, accepts connections at the address of {@code node}.
   */
  public static boolean isListening(NodeConfig node) {
    try (Socket socket = new Socket()) {
      socket.connect(node.transportAddress().resolve(), CONNECT_TIMEOUT_MILLIS);
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  /** A killed process holds its sockets for a moment after it has stopped looking alive. */
  private static void waitUntilFree(NodeConfig node, Address address) {
    Deadline deadline = Deadline.after(RELEASE_TIMEOUT);
    while (true) {
      try (ServerSocket socket = new ServerSocket()) {
        socket.bind(address.resolve());
        if (node.name().isServer() && address.equals(node.transportAddress())) {
          new DatagramSocket(address.resolve()).close();
        }
        return;
      } catch (IOException e) {
        if (deadline.hasPassed()) {
          throw new LaunchException(
              node.name() + " cannot listen on " + address + ": " + e.getMessage());
        }
        Futures.sleep(POLL_INTERVAL);
      }
    }
  }
}
