package io.schemalog.protocol.datagram;

import io.schemalog.codec.ByteWriter;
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
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * One loop's UDP socket, shared by all its {@link DatagramConnection}s. A datagram is an 8-byte
 * association id followed by one record of that connection's cipher. Owned by the event loop.
 */
public final class DatagramEndpoint implements Connector {
  /** Fits a 1,500-byte path with IPv6 and a tunnel's headers. */
  static final int MAX_DATAGRAM_BYTES = 1360;

  /** Leaves room for the association id, and for a DTLS record's header, nonce and tag. */
  static final int MAX_CONTENT_BYTES = MAX_DATAGRAM_BYTES - Long.BYTES - 64;

  /** The JDK demands room for the largest DTLS record, whatever the content. */
  private static final int BUFFER_BYTES = 17 << 10;

  /** Key exchanges take milliseconds each, so they run here, one at a time. */
  private static final Executor HANDSHAKE_THREAD =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("dtls").daemon().factory());

  /**
   * What a connection needs to use datagrams.
   *
   * @param cipherFactory takes whether the cipher is the client's; called on {@code executor}
   * @param executor runs handshake steps in order
   */
  record Resources(
      DatagramSocket socket,
      Function<Boolean, DatagramCipher> cipherFactory,
      Executor executor,
      LongSupplier idGenerator) {}

  final EventLoop loop;
  final @Nullable Resources resources;

  /** Scratch space for encoding one message. */
  final ByteWriter encoded = new ByteWriter(MAX_CONTENT_BYTES);

  private final Map<Long, DatagramConnection<?>> associations = new HashMap<>();
  private final Set<DatagramConnection<?>> connectionsNeedingSender = new HashSet<>();
  private final ByteBuffer output = ByteBuffer.allocate(BUFFER_BYTES);
  private final ByteBuffer input = ByteBuffer.allocate(BUFFER_BYTES);

  DatagramEndpoint(EventLoop loop, @Nullable Resources resources) {
    this.loop = loop;
    this.resources = resources;
    if (resources != null) {
      resources.socket().setReceiver(this::onDatagram);
    }
  }

  /**
   * Returns the endpoint of one loop of {@code name}, without a socket if the cluster uses no
   * datagrams. A server receives at its node protocol's port. Blocks; not for the loop.
   */
  public static DatagramEndpoint open(NettyEventLoop loop, NodeName name) {
    ClusterDirectory directory = loop.getDirectory();
    if (!directory.config().settings().usesDatagrams()) {
      return new DatagramEndpoint(loop, null);
    }
    NodeConfig node = directory.config().getNode(name);
    InetSocketAddress address =
        new InetSocketAddress(node.address().host(), name.isServer() ? node.address().port() : 0);
    return new DatagramEndpoint(
        loop,
        new Resources(
            loop.openDatagramSocket(address),
            isClient ->
                directory.usesTls()
                    ? new DtlsCipher(directory.getDtlsContext(), isClient)
                    : DatagramCipher.PLAINTEXT,
            HANDSHAKE_THREAD,
            new SecureRandom()::nextLong));
  }

  @Override
  public <M> Connection<M> connect(
      NodeName node, Protocol<M> protocol, ConnectionHandler<M> handler) {
    DatagramConnection<M> connection =
        new DatagramConnection<>(this, protocol.codec(), handler, node);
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
        () -> new DatagramConnection<>(this, protocol.codec(), handlers.get(), null));
  }

  /** Returns false if {@code id} is taken. */
  boolean addAssociation(long id, DatagramConnection<?> connection) {
    return associations.putIfAbsent(id, connection) == null;
  }

  void removeAssociation(long id, DatagramConnection<?> connection) {
    associations.remove(id, connection);
  }

  /** Sets whether {@code connection} must learn its peer's address from a datagram. */
  void setNeedsSender(DatagramConnection<?> connection, boolean needsSender) {
    boolean changed =
        needsSender
            ? connectionsNeedingSender.add(connection)
            : connectionsNeedingSender.remove(connection);
    if (changed && resources != null) {
      resources.socket().setReportsSenders(!connectionsNeedingSender.isEmpty());
    }
  }

  ByteBuffer encrypt(long id, DatagramCipher cipher, ByteBuffer content) throws SSLException {
    cipher.encrypt(content, output.clear().putLong(id));
    return output.flip();
  }

  /** The result is valid until the next datagram arrives. */
  ByteBuffer decrypt(DatagramCipher cipher, ByteBuffer record) throws SSLException {
    cipher.decrypt(record, input.clear());
    return input.flip();
  }

  private void onDatagram(@Nullable SocketAddress sender, ByteBuffer datagram) {
    if (datagram.remaining() > Long.BYTES) {
      DatagramConnection<?> connection = associations.get(datagram.getLong());
      if (connection != null) {
        connection.receiveDatagram(sender, datagram);
      }
    }
  }
}
