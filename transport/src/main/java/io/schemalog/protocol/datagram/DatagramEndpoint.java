package io.schemalog.protocol.datagram;

import static java.util.Objects.requireNonNull;

import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.NodeConfig;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.transport.Connection;
import io.schemalog.protocol.transport.ConnectionHandler;
import io.schemalog.protocol.transport.Connector;
import io.schemalog.protocol.transport.DatagramSocket;
import io.schemalog.protocol.transport.EventLoop;
import io.schemalog.protocol.transport.NettyEventLoop;
import io.schemalog.protocol.transport.Protocol;
import io.schemalog.protocol.transport.ServiceRegistry;
import io.schemalog.protocol.transport.TrafficCounters;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Opens and accepts the {@link DatagramConnection}s of one node on one loop. Owned by the event
 * loop.
 */
public final class DatagramEndpoint implements Connector {
  /** Fits a 1,500-byte path with IPv6 and a tunnel's headers. */
  static final int MAX_DATAGRAM_BYTES = 1360;

  /** Where the content must end, so that the tag fits. */
  static final int MAX_CONTENT_END = MAX_DATAGRAM_BYTES - DatagramCipher.TAG_BYTES;

  /** The parts of an endpoint that has its thread to itself; see {@link DatagramMultiplexer}. */
  record Resources(DatagramSocket socket, int keyBytes, RandomGenerator random) {}

  final EventLoop loop;
  final TrafficCounters traffic;

  /** Null if the cluster uses no datagrams. */
  final @Nullable DatagramMultiplexer multiplexer;

  private final Consumer<Throwable> failureHandler;
  private final Set<DatagramConnection<?>> connectionsWithPaths = new LinkedHashSet<>();
  private @Nullable SharedSocket socket;

  DatagramEndpoint(
      EventLoop loop,
      TrafficCounters traffic,
      Consumer<Throwable> failureHandler,
      @Nullable DatagramMultiplexer multiplexer) {
    this.loop = loop;
    this.traffic = traffic;
    this.failureHandler = failureHandler;
    this.multiplexer = multiplexer;
  }

  /** Creates an endpoint for a simulation, whose failures are thrown. */
  DatagramEndpoint(EventLoop loop, Resources resources) {
    this(
        loop,
        new TrafficCounters(),
        failure -> {
          throw new IllegalStateException(failure);
        },
        new DatagramMultiplexer(loop, resources.keyBytes(), resources.random(), false));
    openSocket(0, resources::socket);
  }

  /**
   * Returns the endpoint of one loop of {@code name}, without a socket if the cluster uses no
   * datagrams. A server receives at its node protocol's port. Blocks; not for the loop.
   */
  public static DatagramEndpoint open(NettyEventLoop loop, NodeName name) {
    ClusterDirectory directory = loop.getDirectory();
    if (!directory.config().settings().usesDatagrams()) {
      return new DatagramEndpoint(loop, loop.getTraffic(), loop::reportFailure, null);
    }
    NettyEventLoop root = loop.getRoot();
    DatagramEndpoint endpoint =
        new DatagramEndpoint(
            loop,
            loop.getTraffic(),
            loop::reportFailure,
            root.getAttachment(DatagramMultiplexer.class, () -> createMultiplexer(root)));
    NodeConfig node = directory.config().getNode(name);
    InetSocketAddress address =
        new InetSocketAddress(node.address().host(), name.isServer() ? node.address().port() : 0);
    endpoint.openSocket(address.getPort(), () -> root.openDatagramSocket(address));
    loop.addStopListener(endpoint::close);
    return endpoint;
  }

  private static DatagramMultiplexer createMultiplexer(NettyEventLoop root) {
    ClusterDirectory directory = root.getDirectory();
    int keyBytes = directory.usesTls() ? DatagramCipher.KEY_BYTES : 0;
    if (keyBytes > 0) {
      // Loading the provider reads files, which the first connection would do on the loop.
      new DatagramCipher(new byte[keyBytes])
          .encrypt(true, 1, ByteBuffer.allocate(MAX_DATAGRAM_BYTES), 1);
    }
    return new DatagramMultiplexer(
        root, keyBytes, new SecureRandom(), directory.config().settings().isPacked());
  }

  @Override
  public <M> Connection<M> connect(
      NodeName node, Protocol<M> protocol, ConnectionHandler<M> handler) {
    DatagramConnection<M> connection = createConnection(protocol, handler, /* isClient= */ true);
    connection.attach(loop.connect(node, Frame.wrap(protocol), connection));
    return connection;
  }

  /** Offers {@code protocol} to clients that connect through an endpoint of their own. */
  public <M> void register(
      ServiceRegistry services,
      Protocol<M> protocol,
      Supplier<? extends ConnectionHandler<M>> handlers) {
    services.add(
        Frame.wrap(protocol),
        () -> createConnection(protocol, handlers.get(), /* isClient= */ false));
  }

  <M> DatagramConnection<M> createConnection(
      Protocol<M> protocol, ConnectionHandler<M> handler, boolean isClient) {
    DatagramConnection<M> connection =
        new DatagramConnection<>(this, protocol.codec(), handler, isClient);
    connection.setService(protocol.service());
    return connection;
  }

  void openSocket(int port, Supplier<DatagramSocket> opener) {
    socket = requireNonNull(multiplexer).sockets.openSocket(port, opener);
  }

  SharedSocket getSocket() {
    return requireNonNull(socket);
  }

  void addConnection(DatagramConnection<?> connection) {
    connectionsWithPaths.add(connection);
  }

  void removeConnection(DatagramConnection<?> connection) {
    connectionsWithPaths.remove(connection);
  }

  /** Reports an exception from a handler, which is a failure of this node alone. */
  void reportFailure(Throwable failure) {
    failureHandler.accept(failure);
  }

  /** Takes a node that stops off the paths, which outlive it. */
  void close() {
    List.copyOf(connectionsWithPaths).forEach(DatagramConnection::close);
    requireNonNull(multiplexer).sockets.releaseSocket(getSocket());
  }
}
