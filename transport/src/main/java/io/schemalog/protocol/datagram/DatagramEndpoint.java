package io.schemalog.protocol.datagram;

import static java.util.Objects.requireNonNull;

import io.netty.util.collection.LongObjectHashMap;
import io.netty.util.collection.LongObjectMap;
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
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One loop's UDP socket, shared by all its {@link DatagramConnection}s. The datagrams of one loop
 * iteration leave together at its end. Owned by the event loop.
 */
public final class DatagramEndpoint implements Connector {
  /** Fits a 1,500-byte path with IPv6 and a tunnel's headers. */
  static final int MAX_DATAGRAM_BYTES = 1360;

  /** Where the content must end, so that the tag fits. */
  static final int MAX_CONTENT_END = MAX_DATAGRAM_BYTES - DatagramCipher.TAG_BYTES;

  /** Bounds the buffers. It exceeds a router's servers, so a long iteration fills its datagrams. */
  private static final int MAX_BATCH_SIZE = 2048;

  /**
   * What a connection needs to use datagrams.
   *
   * @param keyBytes 0 in a cluster without TLS
   * @param random generates ids and keys
   */
  record Resources(DatagramSocket socket, int keyBytes, RandomGenerator random) {}

  final EventLoop loop;
  final @Nullable Resources resources;

  /** Scratch space for encoding one message. */
  final ByteWriter encoded = new ByteWriter(MAX_DATAGRAM_BYTES);

  private final LongObjectMap<DatagramConnection<?>> associations = new LongObjectHashMap<>();
  private final Set<DatagramConnection<?>> connectionsNeedingSender = new HashSet<>();
  private final Runnable flushTask = this::sendBatch;

  /** The senders of this iteration's datagrams, which are in the buffers of the same indexes. */
  private final List<DatagramConnection<?>> batchSenders = new ArrayList<>();

  private final List<ByteBuffer> batchBuffers = new ArrayList<>();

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
    int keyBytes = directory.usesTls() ? DatagramCipher.KEY_BYTES : 0;
    if (keyBytes > 0) {
      // Loading the provider reads files, which the first connection would do on the loop.
      new DatagramCipher(new byte[keyBytes])
          .encrypt(true, 1, ByteBuffer.allocate(MAX_DATAGRAM_BYTES), 1);
    }
    return new DatagramEndpoint(
        loop, new Resources(loop.openDatagramSocket(address), keyBytes, new SecureRandom()));
  }

  @Override
  public <M> Connection<M> connect(
      NodeName node, Protocol<M> protocol, ConnectionHandler<M> handler) {
    DatagramConnection<M> connection =
        new DatagramConnection<>(this, protocol.codec(), handler, /* isClient= */ true);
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
        () ->
            new DatagramConnection<>(
                this, protocol.codec(), handlers.get(), /* isClient= */ false));
  }

  /** Returns false if {@code id} is taken. */
  boolean addAssociation(long id, DatagramConnection<?> connection) {
    return !associations.containsKey(id) && associations.put(id, connection) == null;
  }

  void removeAssociation(long id) {
    associations.remove(id);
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

  /** Returns the buffer of a new datagram of {@code sender}, positioned after the header. */
  ByteBuffer beginDatagram(DatagramConnection<?> sender) {
    if (batchSenders.size() == MAX_BATCH_SIZE) {
      sendBatch();
    } else if (batchSenders.isEmpty()) {
      loop.executeAfterIteration(flushTask);
    }
    if (batchSenders.size() == batchBuffers.size()) {
      batchBuffers.add(ByteBuffer.allocate(MAX_DATAGRAM_BYTES));
    }
    batchSenders.add(sender);
    return batchBuffers.get(batchSenders.size() - 1).clear().position(Association.HEADER_BYTES);
  }

  /**
   * Two passes, so that the cipher and then the kernel each find their code in the CPU's caches.
   */
  private void sendBatch() {
    for (int index = 0; index < batchSenders.size(); index++) {
      batchSenders.get(index).sealDatagram(batchBuffers.get(index));
    }
    DatagramSocket socket = requireNonNull(resources).socket();
    for (int index = 0; index < batchSenders.size(); index++) {
      SocketAddress recipient = batchSenders.get(index).getDatagramAddress();
      if (recipient != null) {
        socket.send(recipient, batchBuffers.get(index));
      }
    }
    batchSenders.clear();
  }

  private void onDatagram(@Nullable SocketAddress sender, ByteBuffer datagram) {
    if (datagram.limit() > Association.HEADER_BYTES) {
      DatagramConnection<?> connection = associations.get(datagram.getLong(0));
      if (connection != null) {
        connection.receiveDatagram(sender, datagram);
      }
    }
  }
}
