package io.schemalog.workload.faults;

import io.schemalog.protocol.cluster.Address;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.SocketAddress;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Forwards datagrams to one loopback node and back, with a socket for each sender. Thread-safe. */
final class DatagramRelay implements AutoCloseable {
  private static final int MAX_DATAGRAM_BYTES = 1500;

  private interface Handler {
    void onDatagram(SocketAddress sender, byte[] content) throws IOException;
  }

  private final DatagramSocket listener;
  private final Supplier<DatagramFaults> faultsToSource;
  private final Map<SocketAddress, DatagramSocket> upstreamSockets = new ConcurrentHashMap<>();

  DatagramRelay(
      Address address,
      Address target,
      Supplier<DatagramFaults> faultsToTarget,
      Supplier<DatagramFaults> faultsToSource)
      throws IOException {
    this.listener = new DatagramSocket(address.resolve());
    this.faultsToSource = faultsToSource;
    startReceiving(
        listener,
        (sender, content) ->
            forward(getUpstreamSocket(sender), target.resolve(), content, faultsToTarget.get()));
  }

  @Override
  public void close() {
    listener.close();
    upstreamSockets.values().forEach(DatagramSocket::close);
  }

  /** Called only by the listener's thread. */
  private DatagramSocket getUpstreamSocket(SocketAddress source) throws IOException {
    DatagramSocket socket = upstreamSockets.get(source);
    if (socket == null) {
      socket = new DatagramSocket(0, InetAddress.getLoopbackAddress());
      upstreamSockets.put(source, socket);
      startReceiving(
          socket, (_, content) -> forward(listener, source, content, faultsToSource.get()));
    }
    return socket;
  }

  private static void startReceiving(DatagramSocket socket, Handler handler) {
    Thread.startVirtualThread(() -> {
      byte[] buffer = new byte[MAX_DATAGRAM_BYTES];
      while (!socket.isClosed()) {
        try {
          DatagramPacket packet = new DatagramPacket(buffer, buffer.length);
          socket.receive(packet);
          handler.onDatagram(packet.getSocketAddress(), Arrays.copyOf(buffer, packet.getLength()));
        } catch (IOException _) {
          // The datagram is lost, or the socket is closed.
        }
      }
    });
  }

  private static void forward(
      DatagramSocket socket, SocketAddress recipient, byte[] received, DatagramFaults faults) {
    byte[] content = faults.rewriter().apply(received);
    Runnable delivery =
        () -> {
          try {
            socket.send(new DatagramPacket(content, content.length, recipient));
          } catch (IOException _) {
            // The datagram is lost.
          }
        };
    ThreadLocalRandom random = ThreadLocalRandom.current();
    if (random.nextDouble() >= faults.lossProbability()) {
      delivery.run();
    }
    if (random.nextDouble() < faults.lateCopyProbability()) {
      long delayNanos = random.nextLong(faults.maxDelay().toNanos() + 1);
      CompletableFuture.delayedExecutor(delayNanos, TimeUnit.NANOSECONDS).execute(delivery);
    }
  }
}
