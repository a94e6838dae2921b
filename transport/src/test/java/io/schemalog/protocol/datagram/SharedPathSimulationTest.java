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
import io.schemalog.protocol.transport.TrafficCounters;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * One client loop and the servers of one packed loop, whose datagrams are lost, replayed and
 * reordered, while connections close and servers restart. {@code -Dsimulation.seeds=N} sets the
 * number of seeds.
 */
final class SharedPathSimulationTest {
  private static final long SEED_COUNT = Long.getLong("simulation.seeds", 200);
  private static final int SERVER_COUNT = 4;
  private static final int CLIENT_PORT = 99;
  private static final int FIRST_SERVER_PORT = 100;
  private static final int PROXY_PORT_OFFSET = 100;

  /** Its receiver refuses a message of this length, as it may one that exceeds its memory. */
  private static final int REFUSED_PADDING_BYTES = 20_000;

  private record Message(long connectionNumber, long serialNumber, int paddingBytes) {}

  private static final Protocol<Message> PROTOCOL =
      new Protocol<>(
          Service.QUERY,
          new Codec<>() {
            @Override
            public void encode(Message message, ByteWriter writer) {
              writer.writeLong(message.connectionNumber());
              writer.writeLong(message.serialNumber());
              writer.writeBytes(new byte[message.paddingBytes()]);
            }

            @Override
            public Message decode(ByteReader reader) {
              return new Message(reader.readLong(), reader.readLong(), reader.readBytes().length);
            }
          });

  @Test
  void deliversEveryMessageOnceAndInOrder() {
    LongStream.range(0, SEED_COUNT)
        .parallel()
        .forEach(seed -> assertThat(new Run(seed).findViolations()).as("seed %d", seed).isEmpty());
  }

  @Test
  void catchesMissingRepetitions() {
    Run run = new Run(1);
    run.dropsRepetitions = true;
    assertThat(run.findViolations()).contains("a message out of order");
  }

  @Test
  void connectionsOfTwoLoopsShareOneDatagram() {
    Run run = new Run(1);
    run.connectAll(0);
    run.sendOnAll();
    // The messages, and their acknowledgements.
    assertThat(run.datagramCount).isEqualTo(2);
    assertThat(run.tcpFrameCount).isZero();
    assertThat(run.violations).isEmpty();
  }

  @Test
  void connectionsThroughProxiesShareNothing() {
    Run run = new Run(1);
    run.connectAll(PROXY_PORT_OFFSET);
    run.sendOnAll();
    assertThat(run.datagramCount).isEqualTo(2 * SERVER_COUNT);
    assertThat(run.tcpFrameCount).isZero();
  }

  @Test
  void pathOutlivesTheServerWhoseSocketItUses() {
    Run run = new Run(1);
    run.connectAll(0);
    for (int server = 0; server < SERVER_COUNT; server++) {
      run.restartServer(server);
      run.runFor(Duration.ofSeconds(1));
      run.sendOnAll();
      assertThat(run.datagramCount).isEqualTo(2);
      assertThat(run.tcpFrameCount).isZero();
    }
    List.of(run.servers).forEach(DatagramEndpoint::close);
    assertThat(run.sockets).containsOnlyKeys(CLIENT_PORT);
  }

  private static final class Run extends SteppedLoop {
    private final SplittableRandom random;
    private final List<String> violations = new ArrayList<>();
    private final Map<Integer, Socket> sockets = new HashMap<>();
    private final DatagramMultiplexer serverMultiplexer;
    private final DatagramEndpoint client;
    private final DatagramEndpoint[] servers = new DatagramEndpoint[SERVER_COUNT];
    private final Peer[] clientPeers = new Peer[SERVER_COUNT];
    private final List<Peer> allPeers = new ArrayList<>();

    /** The id and sequence number of each datagram, which with its direction are its nonce. */
    private final Set<List<Long>> nonces = new HashSet<>();

    private int portOffset;
    private int lossPercent;
    private int maxDelayMillis;
    private int datagramCount;
    private int tcpFrameCount;
    private boolean dropsRepetitions;

    Run(long seed) {
      random = new SplittableRandom(seed);
      serverMultiplexer = createMultiplexer();
      client = createEndpoint(createMultiplexer(), CLIENT_PORT);
      for (int server = 0; server < SERVER_COUNT; server++) {
        servers[server] = createEndpoint(serverMultiplexer, FIRST_SERVER_PORT + server);
      }
    }

    List<String> findViolations() {
      connectAll(random.nextInt(4) == 0 ? PROXY_PORT_OFFSET : 0);
      for (int step = 0; step < 1000; step++) {
        int server = random.nextInt(SERVER_COUNT);
        Peer peer = random.nextBoolean() ? clientPeers[server] : clientPeers[server].remote;
        switch (random.nextInt(100)) {
          case 0 -> {
            peer.close();
            reconnect(server);
          }
          case 1 -> {
            for (int index = 0; index < SERVER_COUNT; index++) {
              clientPeers[index].close();
            }
            for (int index = 0; index < SERVER_COUNT; index++) {
              reconnect(index);
            }
          }
          case 2 -> restartServer(server);
          case 3, 4 -> lossPercent = List.of(0, 0, 5, 30, 100).get(random.nextInt(5));
          case 5, 6 -> maxDelayMillis = List.of(0, 5, 30, 100).get(random.nextInt(4));
          case 7, 8 -> clientPeers[server].connection.probeDatagrams();
          case 9 -> peer.connection.setReading(random.nextInt(4) > 0);
          case 10 -> {
            for (int index = 0; index < 2 * OrderedSender.MAX_UNACKNOWLEDGED_COUNT; index++) {
              peer.sendMessage(100);
            }
          }
          case 11, 12 -> peer.sendMessage(REFUSED_PADDING_BYTES);
          default -> peer.sendMessage(random.nextInt(random.nextInt(5) == 0 ? 2000 : 100));
        }
        runFor(Duration.ofMillis(random.nextInt(random.nextInt(20) == 0 ? 2000 : 5)));
      }
      runFor(Duration.ofSeconds(10));
      for (Peer peer : allPeers) {
        if (!peer.hasClosedItself && peer.receivedCount != peer.remote.sentCount) {
          violations.add("a lost message");
        }
      }
      return violations;
    }

    void connectAll(int newPortOffset) {
      portOffset = newPortOffset;
      for (int server = 0; server < SERVER_COUNT; server++) {
        reconnect(server);
      }
      runFor(Duration.ofSeconds(1));
    }

    void sendOnAll() {
      datagramCount = 0;
      tcpFrameCount = 0;
      List.of(clientPeers).forEach(peer -> peer.sendMessage(10));
      runFor(Duration.ofSeconds(1));
      assertThat(clientPeers).allMatch(peer -> peer.remote.receivedCount == peer.sentCount);
    }

    void restartServer(int server) {
      servers[server].close();
      allPeers.stream().filter(peer -> peer.server == server).forEach(Peer::close);
      servers[server] = createEndpoint(serverMultiplexer, FIRST_SERVER_PORT + server);
      reconnect(server);
    }

    private void reconnect(int server) {
      Peer peer = new Peer(allPeers.size());
      peer.remote = new Peer(allPeers.size());
      peer.remote.remote = peer;
      peer.remote.server = server;
      allPeers.addAll(List.of(peer, peer.remote));
      clientPeers[server] = peer;
      peer.connection = client.connect(NodeName.server(server, 0), PROTOCOL, peer);
    }

    private DatagramMultiplexer createMultiplexer() {
      return new DatagramMultiplexer(this, DatagramCipher.KEY_BYTES, random.split(), true);
    }

    private DatagramEndpoint createEndpoint(DatagramMultiplexer multiplexer, int port) {
      DatagramEndpoint endpoint =
          new DatagramEndpoint(
              this,
              new TrafficCounters(),
              failure -> violations.add(failure.toString()),
              multiplexer);
      endpoint.openSocket(port, () -> new Socket(port));
      return endpoint;
    }

    @Override
    @SuppressWarnings("unchecked") // The endpoint connects with the frames of PROTOCOL.
    public <M> Connection<M> connect(
        NodeName node, Protocol<M> protocol, ConnectionHandler<M> handler) {
      int port = FIRST_SERVER_PORT + node.shard() + portOffset;
      Peer remote = clientPeers[node.shard()].remote;
      DatagramConnection<Message> accepted =
          servers[node.shard()].createConnection(PROTOCOL, remote, false);
      Pipe clientPipe = new Pipe((ConnectionHandler<Frame<Message>>) handler, port);
      Pipe serverPipe = new Pipe(accepted, CLIENT_PORT);
      accepted.attach(serverPipe);
      remote.connection = accepted;
      clientPipe.connectTo(serverPipe);
      return (Connection<M>) clientPipe;
    }

    private static SocketAddress createAddress(int port) {
      return new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
    }

    private final class Peer implements ConnectionHandler<Message> {
      private final long connectionNumber;
      Peer remote;

      /** The index of the server that has this end, or -1 for the client. */
      int server = -1;

      Connection<Message> connection;
      long sentCount;
      long receivedCount;
      boolean hasClosedItself;
      private boolean isClosed;

      Peer(long connectionNumber) {
        this.connectionNumber = connectionNumber;
      }

      void sendMessage(int paddingBytes) {
        connection.send(new Message(connectionNumber, ++sentCount, paddingBytes));
      }

      void close() {
        hasClosedItself = true;
        connection.close();
      }

      @Override
      public boolean admitLargeMessage(int length, ByteReader prefix) {
        checkMessage(prefix.readLong(), prefix.readLong());
        return false;
      }

      @Override
      public void onMessage(Connection<Message> source, Message message) {
        checkMessage(message.connectionNumber(), message.serialNumber());
      }

      @Override
      public void onClose(Connection<Message> source, Throwable cause) {
        isClosed = true;
      }

      private void checkMessage(long messageConnectionNumber, long serialNumber) {
        if (isClosed || hasClosedItself) {
          violations.add("a message after the close");
        } else if (messageConnectionNumber != connectionNumber) {
          violations.add("a message of another connection");
        } else if (serialNumber != ++receivedCount) {
          violations.add("a message out of order");
        }
      }
    }

    private final class Pipe extends SimulatedEndpoint<Frame<Message>> {
      private final Queue<Runnable> arrivals = new ArrayDeque<>();
      private final int peerPort;

      Pipe(ConnectionHandler<Frame<Message>> handler, int peerPort) {
        super(Frame.wrap(PROTOCOL).codec(), new LargeFrameFilter(handler), "peer");
        this.peerPort = peerPort;
      }

      @Override
      public SocketAddress getPeerAddress() {
        return createAddress(peerPort);
      }

      @Override
      protected List<Frame<Message>> interceptMessage(Frame<Message> frame) {
        tcpFrameCount++;
        return dropsRepetitions && frame instanceof Frame.Repetition ? List.of() : List.of(frame);
      }

      @Override
      protected void scheduleArrival(Runnable event) {
        arrivals.add(event);
        schedule(Duration.ofMillis(random.nextInt(20)), () -> arrivals.remove().run());
      }

      @Override
      protected void onClose(Runnable closeCallback) {
        execute(closeCallback);
      }
    }

    /** Asks about a large frame, as the decoder of a real connection does. */
    private record LargeFrameFilter(ConnectionHandler<Frame<Message>> handler)
        implements ConnectionHandler<Frame<Message>> {
      @Override
      public void onOpen(Connection<Frame<Message>> connection) {
        handler.onOpen(connection);
      }

      @Override
      public void onMessage(Connection<Frame<Message>> connection, Frame<Message> frame) {
        byte[] bytes = Frame.wrap(PROTOCOL).codec().toBytes(frame);
        if (bytes.length <= LARGE_MESSAGE_BYTES
            || handler.admitLargeMessage(bytes.length, new ByteReader(bytes))) {
          handler.onMessage(connection, frame);
        }
      }

      @Override
      public void onClose(Connection<Frame<Message>> connection, Throwable cause) {
        handler.onClose(connection, cause);
      }
    }

    private final class Socket implements DatagramSocket {
      private final int port;
      private Receiver receiver;
      private boolean reportsSenders;

      Socket(int port) {
        this.port = port;
        assertThat(sockets.put(port, this)).as("an open socket at port %d", port).isNull();
      }

      @Override
      public void setReportsSenders(boolean newReportsSenders) {
        reportsSenders = newReportsSenders;
      }

      @Override
      public void setReceiver(Receiver newReceiver) {
        receiver = newReceiver;
      }

      @Override
      public void close() {
        sockets.remove(port);
      }

      @Override
      public void send(SocketAddress recipient, ByteBuffer content) {
        assertThat(content.remaining()).isLessThanOrEqualTo(DatagramEndpoint.MAX_DATAGRAM_BYTES);
        datagramCount++;
        if (!nonces.add(
            List.of(port == CLIENT_PORT ? 1L : 0L, content.getLong(0), content.getLong(8)))) {
          violations.add("a repeated nonce");
        }
        byte[] bytes = new byte[content.remaining()];
        content.get(bytes);
        int dialedPort = ((InetSocketAddress) recipient).getPort();
        int targetPort = dialedPort == CLIENT_PORT ? dialedPort : dialedPort - portOffset;
        if (random.nextInt(100) >= lossPercent) {
          schedule(
              Duration.ofMillis(random.nextInt(maxDelayMillis + 1)),
              () -> deliverDatagram(targetPort, bytes));
        }
        if (random.nextInt(10) == 0) {
          schedule(
              Duration.ofMillis(random.nextInt(500)), () -> deliverDatagram(targetPort, bytes));
        }
      }

      private void deliverDatagram(int targetPort, byte[] bytes) {
        Socket target = sockets.get(targetPort);
        if (target != null) {
          target.receiver.onDatagram(
              target.reportsSenders ? createAddress(port) : null, ByteBuffer.wrap(bytes.clone()));
        }
      }
    }
  }
}
