package io.schemalog.protocol.datagram;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.codec.Codec;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.transport.Connection;
import io.schemalog.protocol.transport.ConnectionHandler;
import io.schemalog.protocol.transport.DatagramSocket;
import io.schemalog.protocol.transport.Protocol;
import io.schemalog.protocol.transport.Service;
import io.schemalog.protocol.transport.SimulatedEndpoint;
import io.schemalog.protocol.transport.SteppedLoop;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * A client and a server whose datagrams are lost, replayed from another address, late or blocked,
 * and whose connection is replaced meanwhile. {@code -Dsimulation.seeds=N} sets the number of
 * seeds.
 */
final class DatagramSimulationTest {
  private static final long SEED_COUNT = Long.getLong("simulation.seeds", 500);
  private static final Duration MAX_BACKOFF = Duration.ofSeconds(31);
  private static final SocketAddress ADDRESS = InetSocketAddress.createUnresolved("peer", 1);
  private static final SocketAddress OTHER_ADDRESS = InetSocketAddress.createUnresolved("other", 1);

  /** A message is the number of its connection, above a serial number of 32 bits. */
  private static final Protocol<Long> PROTOCOL =
      new Protocol<>(
          Service.QUERY,
          new Codec<>() {
            @Override
            public void encode(Long value, ByteWriter writer) {
              writer.writeLong(value);
            }

            @Override
            public Long decode(ByteReader reader) {
              return reader.readLong();
            }
          });

  @Test
  void datagramsStayWithinTheirConnectionAndFollowThePath() {
    LongStream.range(0, SEED_COUNT)
        .parallel()
        .forEach(seed ->
            assertThat(new Run(seed, new SplittableRandom(seed)).findViolations())
                .as("seed %d", seed)
                .isEmpty());
  }

  @Test
  void catchesAnAssociationIdThatIsReused() {
    assertThat(LongStream.range(0, 50).mapToObj(seed -> new Run(seed, () -> 1).findViolations()))
        .anyMatch(violations -> violations.contains("a message of another connection"));
  }

  private static final class Run extends SteppedLoop {
    private final SplittableRandom random;
    private final List<String> violations = new ArrayList<>();
    private final Socket clientSocket = new Socket();
    private final Socket serverSocket = new Socket();
    private final DatagramEndpoint clientEndpoint;
    private final DatagramEndpoint serverEndpoint;
    private long connectionCount;
    private long sentCount;
    private Peer client;
    private Connection<Long> connection;

    Run(long seed, RandomGenerator idGenerator) {
      random = new SplittableRandom(seed);
      clientSocket.peer = serverSocket;
      serverSocket.peer = clientSocket;
      clientEndpoint = createEndpoint(clientSocket, idGenerator);
      serverEndpoint = createEndpoint(serverSocket, idGenerator);
    }

    List<String> findViolations() {
      reconnect();
      for (int step = 0; step < 300; step++) {
        switch (random.nextInt(30)) {
          case 0 -> {
            connection.close();
            runFor(Duration.ofMillis(10));
            reconnect();
          }
          case 1 -> clientSocket.lossPercent = 25 * random.nextInt(5);
          case 2 -> serverSocket.lossPercent = 25 * random.nextInt(5);
          case 3, 4 -> connection.probeDatagrams();
          default -> sendMessage();
        }
        runFor(Duration.ofMillis(random.nextInt(100)));
      }
      requireDelivery(0, 0, true);
      boolean blocksRequests = random.nextBoolean();
      requireDelivery(blocksRequests ? 100 : 0, blocksRequests ? 0 : 100, false);
      requireDelivery(0, 0, true);
      return violations;
    }

    private void requireDelivery(int requestLoss, int responseLoss, boolean expectsDatagrams) {
      clientSocket.lossPercent = requestLoss;
      serverSocket.lossPercent = responseLoss;
      runFor(Duration.ofSeconds(10));
      connection.probeDatagrams();
      runFor(MAX_BACKOFF);
      client.messageCount = 0;
      sendMessage();
      runFor(Duration.ofSeconds(10));
      if (connection.usesDatagrams() != expectsDatagrams || client.messageCount == 0) {
        violations.add("no response, or usesDatagrams is not " + expectsDatagrams);
      }
    }

    private void sendMessage() {
      connection.sendDatagram(connectionCount << Integer.SIZE | ++sentCount);
    }

    private void reconnect() {
      client = new Peer(++connectionCount, false);
      connection = clientEndpoint.connect(NodeName.server(0, 0), PROTOCOL, client);
      connection.probeDatagrams();
    }

    private DatagramEndpoint createEndpoint(Socket socket, RandomGenerator idGenerator) {
      return new DatagramEndpoint(
          this, new DatagramEndpoint.Resources(socket, DatagramCipher.KEY_BYTES, idGenerator));
    }

    @Override
    @SuppressWarnings("unchecked") // The endpoint connects with the frames of PROTOCOL.
    public <M> Connection<M> connect(
        NodeName node, Protocol<M> protocol, ConnectionHandler<M> handler) {
      DatagramConnection<Long> accepted =
          new DatagramConnection<>(
              serverEndpoint, PROTOCOL.codec(), new Peer(connectionCount, true), false);
      Pipe<M> pipe = new Pipe<>(protocol, handler);
      pipe.connectTo(new Pipe<>(protocol, (ConnectionHandler<M>) accepted));
      return pipe;
    }

    private final class Peer implements ConnectionHandler<Long> {
      private final long connectionNumber;
      private final boolean responds;
      private final Set<Long> received = new HashSet<>();
      private boolean closed;
      int messageCount;

      Peer(long connectionNumber, boolean responds) {
        this.connectionNumber = connectionNumber;
        this.responds = responds;
      }

      @Override
      public void onMessage(Connection<Long> source, Long message) {
        messageCount++;
        if (closed) {
          violations.add("a message after the close");
        } else if (message >> Integer.SIZE != connectionNumber) {
          violations.add("a message of another connection");
        } else if (!received.add(message)) {
          violations.add("a replayed message");
        } else if (responds) {
          source.sendDatagram(message);
        }
      }

      @Override
      public void onClose(Connection<Long> source, Throwable cause) {
        closed = true;
      }
    }

    private final class Pipe<M> extends SimulatedEndpoint<M> {
      Pipe(Protocol<M> protocol, ConnectionHandler<M> handler) {
        super(protocol.codec(), handler, "peer");
      }

      @Override
      public SocketAddress getPeerAddress() {
        return ADDRESS;
      }

      @Override
      protected List<M> interceptMessage(M message) {
        return List.of(message);
      }

      @Override
      protected void scheduleArrival(Runnable event) {
        schedule(Duration.ofMillis(2), event);
      }

      @Override
      protected void onClose(Runnable closeCallback) {
        execute(closeCallback);
      }
    }

    private final class Socket implements DatagramSocket {
      Socket peer;
      int lossPercent;
      private Receiver receiver;
      private boolean reportsSenders;

      @Override
      public void setReportsSenders(boolean newReportsSenders) {
        reportsSenders = newReportsSenders;
      }

      @Override
      public void setReceiver(Receiver newReceiver) {
        receiver = newReceiver;
      }

      @Override
      public void send(SocketAddress recipient, ByteBuffer content) {
        assertThat(content.remaining()).isLessThanOrEqualTo(DatagramEndpoint.MAX_DATAGRAM_BYTES);
        byte[] bytes = new byte[content.remaining()];
        content.get(bytes);
        if (!recipient.equals(ADDRESS)) {
          violations.add("a datagram to the address of a replay");
        } else if (random.nextInt(100) >= lossPercent) {
          schedule(Duration.ofMillis(random.nextInt(10)), () -> deliver(ADDRESS, bytes));
          if (random.nextInt(10) == 0) {
            schedule(
                Duration.ofMillis(10 + random.nextInt(3000)), () -> deliver(OTHER_ADDRESS, bytes));
          }
        }
      }

      private void deliver(SocketAddress sender, byte[] bytes) {
        peer.receiver.onDatagram(
            peer.reportsSenders ? sender : null, ByteBuffer.wrap(bytes.clone()));
      }
    }
  }
}
