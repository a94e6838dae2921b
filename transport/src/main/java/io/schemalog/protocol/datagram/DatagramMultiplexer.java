package io.schemalog.protocol.datagram;

import io.netty.util.collection.LongObjectHashMap;
import io.netty.util.collection.LongObjectMap;
import io.schemalog.codec.ByteWriter;
import io.schemalog.protocol.transport.EventLoop;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The datagrams of all nodes on one thread. It has one {@link DatagramPath} for each peer thread,
 * and the datagrams of one loop iteration leave together at its end. Owned by the event loop. See
 * journal/shared-datagram-paths.md.
 */
final class DatagramMultiplexer {
  /** The longest delay of an acknowledgement that finds no datagram to join. */
  static final Duration TICK = Duration.ofMillis(20);

  /** Bounds the buffers. It exceeds a router's servers, so a long iteration fills its datagrams. */
  private static final int MAX_BATCH_SIZE = 2048;

  final EventLoop loop;
  final SocketPool sockets = new SocketPool(this::onDatagram);

  /** Tells a server which connections come from this thread. */
  final long loopId;

  /** Whether {@link OrderedSender}s use datagrams, which pays only if connections share paths. */
  final boolean carriesOrderedMessages;

  /** Scratch space for encoding one message. */
  final ByteWriter encoded = ByteWriter.createFixed(DatagramPath.MAX_MESSAGE_BYTES);

  private final int keyBytes;
  private final RandomGenerator random;
  private final LongObjectMap<DatagramPath> pathsById = new LongObjectHashMap<>();
  private final LongObjectMap<DatagramPath> pathsByClientLoopId = new LongObjectHashMap<>();
  private final Runnable flushTask = this::sendBatch;

  /** The senders of this iteration's datagrams, which are in the buffers of the same indexes. */
  private final List<DatagramPath> batchPaths = new ArrayList<>();

  private final List<ByteBuffer> batchBuffers = new ArrayList<>();
  private List<DatagramPath> tickingPaths = new ArrayList<>();
  private long sealedDatagramCount;
  private long tickCount;

  /**
   * Creates a multiplexer without sockets.
   *
   * @param loop outlives every node of the thread
   * @param keyBytes 0 in a cluster without TLS
   * @param random generates ids and keys
   */
  DatagramMultiplexer(
      EventLoop loop, int keyBytes, RandomGenerator random, boolean carriesOrderedMessages) {
    this.loop = loop;
    this.keyBytes = keyBytes;
    this.random = random;
    this.carriesOrderedMessages = carriesOrderedMessages;
    this.loopId = random.nextLong();
  }

  long createId() {
    return random.nextLong();
  }

  /**
   * Returns the path for a connection that a server has accepted, or null if none can be created.
   *
   * @param ownSocket that of the server, which the client reaches by its connection's address
   */
  @Nullable DatagramPath acceptOffer(Frame.Offer<?> offer, SharedSocket ownSocket) {
    // A proxy that maps one port does not lead to the thread's other ports.
    boolean isDirect = offer.dialedPort() == ownSocket.port;
    DatagramPath path = isDirect ? pathsByClientLoopId.get(offer.loopId()) : null;
    if (path != null) {
      return path;
    }
    long id = createId();
    if (pathsById.containsKey(id)) {
      return null;
    }
    byte[] key = new byte[keyBytes];
    random.nextBytes(key);
    path =
        new DatagramPath(
            this,
            new Association(id, key, /* isClient= */ false),
            isDirect ? sockets.acquireNextSocket() : sockets.acquireSocket(ownSocket),
            new Frame.PathIdentity(id, key),
            offer.loopId());
    pathsById.put(id, path);
    if (isDirect) {
      pathsByClientLoopId.put(offer.loopId(), path);
    }
    path.startAsServer(isDirect);
    return path;
  }

  /** Returns the path that a server has named, or null if this thread is also that server's. */
  @Nullable DatagramPath joinPath(
      Frame.PathIdentity identity, SharedSocket ownSocket, SocketAddress serverAddress) {
    DatagramPath path = pathsById.get(identity.id());
    if (path == null) {
      // The server may name a path that this end has used and ended. Continuing above every
      // earlier sequence number of this thread repeats no nonce under its key.
      Association association =
          new Association(identity.id(), identity.key(), /* isClient= */ true, sealedDatagramCount);
      path =
          new DatagramPath(this, association, sockets.acquireSocket(ownSocket), identity, loopId);
      pathsById.put(identity.id(), path);
      path.startAsClient(serverAddress);
    }
    return path.isClient() ? path : null;
  }

  boolean isValidKey(byte[] key) {
    return key.length == keyBytes;
  }

  void removePath(DatagramPath path) {
    pathsById.remove(path.identity.id());
    pathsByClientLoopId.remove(path.clientLoopId, path);
    sockets.releaseSocket(path.socket);
  }

  /** Returns the buffer of a new datagram of {@code path}, positioned after the header. */
  ByteBuffer beginDatagram(DatagramPath path) {
    if (batchPaths.isEmpty()) {
      loop.executeAfterIteration(flushTask);
    }
    if (batchPaths.size() == batchBuffers.size()) {
      batchBuffers.add(ByteBuffer.allocate(DatagramEndpoint.MAX_DATAGRAM_BYTES));
    }
    batchPaths.add(path);
    return batchBuffers.get(batchPaths.size() - 1).clear().position(Association.HEADER_BYTES);
  }

  void sendBatchIfFull() {
    if (batchPaths.size() >= MAX_BATCH_SIZE) {
      sendBatch();
    }
  }

  long getTickCount() {
    return tickCount;
  }

  /** Calls {@link DatagramPath#onTick} once, within {@link #TICK}. */
  void requestTick(DatagramPath path) {
    if (tickingPaths.isEmpty()) {
      loop.schedule(TICK, this::onTick);
    }
    tickingPaths.add(path);
  }

  private void onTick() {
    tickCount++;
    List<DatagramPath> paths = tickingPaths;
    tickingPaths = new ArrayList<>();
    paths.forEach(DatagramPath::onTick);
  }

  /** Separate passes, so that the cipher and then the kernel each find their code in the caches. */
  private void sendBatch() {
    // Acknowledgements can add datagrams to the list.
    for (int index = 0; index < batchPaths.size(); index++) {
      batchPaths.get(index).appendAcknowledgements();
    }
    for (int index = 0; index < batchPaths.size(); index++) {
      batchPaths.get(index).sealDatagram(batchBuffers.get(index));
    }
    sealedDatagramCount += batchPaths.size();
    for (int index = 0; index < batchPaths.size(); index++) {
      batchPaths.get(index).sendDatagram(batchBuffers.get(index));
    }
    batchPaths.clear();
  }

  private void onDatagram(@Nullable SocketAddress sender, ByteBuffer datagram) {
    if (datagram.limit() > Association.HEADER_BYTES) {
      DatagramPath path = pathsById.get(datagram.getLong(0));
      if (path != null) {
        path.receiveDatagram(sender, datagram);
      }
    }
  }
}
