package io.schemalog.protocol.datagram;

import static java.util.Objects.requireNonNull;

import io.netty.util.collection.LongObjectHashMap;
import io.netty.util.collection.LongObjectMap;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.codec.MalformedDataException;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One end of the datagrams between two threads, which all their connections share. It ends with the
 * last of them. Owned by the event loop.
 *
 * <p>A datagram's content is a kind byte and then, unless it is a probe, records. See FORMAT.md.
 */
final class DatagramPath {
  static final byte UNORDERED = 0;
  static final byte ORDERED = 1;
  static final byte ACKNOWLEDGEMENT = 2;

  /** The connection's id, the record's kind, the message's number and its length. */
  private static final int MAX_RECORD_HEADER_BYTES = Long.BYTES + 1 + Long.BYTES + Integer.BYTES;

  static final int MAX_MESSAGE_BYTES =
      DatagramEndpoint.MAX_CONTENT_END - Association.HEADER_BYTES - 1 - MAX_RECORD_HEADER_BYTES;

  /** Beyond this, ordered messages use TCP, which has congestion control. */
  static final int MAX_UNACKNOWLEDGED_BYTES = 128 << 10;

  private static final Logger LOG = LoggerFactory.getLogger(DatagramPath.class);
  private static final byte RECORDS = 0;
  private static final byte PING = 1;
  private static final byte PONG = 2;

  final DatagramMultiplexer multiplexer;
  final SharedSocket socket;
  final Frame.PathIdentity identity;
  final long clientLoopId;

  private final Association association;
  private final LongObjectMap<DatagramConnection<?>> connections = new LongObjectHashMap<>();
  private final List<DatagramConnection<?>> connectionsToAcknowledge = new ArrayList<>();

  /** Each is listed once, until a tick finds that all its messages are acknowledged. */
  private final List<OrderedSender> waitingSenders = new ArrayList<>();

  private @Nullable SocketAddress peerAddress;
  private @Nullable PathProbe probe;

  /** The datagram of this iteration that further records can join. */
  private @Nullable ByteBuffer pending;

  private int announcedPort;
  private int usableConnectionCount;
  private int unacknowledgedBytes;
  private boolean needsSender;
  private boolean isTickRequested;

  DatagramPath(
      DatagramMultiplexer multiplexer,
      Association association,
      SharedSocket socket,
      Frame.PathIdentity identity,
      long clientLoopId) {
    this.multiplexer = multiplexer;
    this.association = association;
    this.socket = socket;
    this.identity = identity;
    this.clientLoopId = clientLoopId;
  }

  void startAsServer(boolean isDirect) {
    announcedPort = isDirect ? socket.port : 0;
    setNeedsSender(true);
  }

  void startAsClient(SocketAddress serverAddress) {
    peerAddress = serverAddress;
    probe =
        new PathProbe(
            multiplexer.loop,
            () -> sendProbe(PING),
            usable ->
                List.copyOf(connections.values())
                    .forEach(connection -> connection.announcePathState(usable)));
    probe.start();
  }

  boolean isClient() {
    return probe != null;
  }

  /** See {@link Frame.Acceptance#port}. */
  int getAnnouncedPort() {
    return announcedPort;
  }

  PathProbe getProbe() {
    return requireNonNull(probe);
  }

  boolean hasPeerAddress() {
    return peerAddress != null;
  }

  /** Returns false if {@code id} is taken. */
  boolean addConnection(long id, DatagramConnection<?> connection) {
    return !connections.containsKey(id) && connections.put(id, connection) == null;
  }

  void removeConnection(long id) {
    connections.remove(id);
    if (connections.isEmpty()) {
      peerAddress = null;
      setNeedsSender(false);
      if (probe != null) {
        probe.close();
      }
      multiplexer.removePath(this);
    }
  }

  /** A path may have failed because the client's address has changed. */
  void onConnectionStateChanged(boolean usable) {
    usableConnectionCount += usable ? 1 : -1;
    setNeedsSender(!isClient() && usableConnectionCount == 0);
  }

  /**
   * Adds a record with {@code message}, and returns whether that began a datagram.
   *
   * @param number ignored unless {@code kind} is {@link #ORDERED}
   */
  boolean appendMessage(long connectionId, byte kind, long number, ByteWriter message) {
    multiplexer.sendBatchIfFull();
    boolean beginsDatagram = !hasRoom(MAX_RECORD_HEADER_BYTES + message.size());
    ByteBuffer datagram = beginRecord(beginsDatagram, connectionId, kind);
    if (kind == ORDERED) {
      datagram.putLong(number);
    }
    datagram.putInt(message.size()).put(message.array(), 0, message.size());
    return beginsDatagram;
  }

  /** Acknowledges the messages of {@code connection} in the next datagram, or at the next tick. */
  void scheduleAcknowledgement(DatagramConnection<?> connection) {
    connectionsToAcknowledge.add(connection);
    requestTick();
  }

  void appendAcknowledgements() {
    for (int index = 0; index < connectionsToAcknowledge.size(); index++) {
      DatagramConnection<?> connection = connectionsToAcknowledge.get(index);
      beginRecord(!hasRoom(MAX_RECORD_HEADER_BYTES), connection.getId(), ACKNOWLEDGEMENT)
          .putLong(connection.takeAcknowledgement());
    }
    connectionsToAcknowledge.clear();
  }

  /** Returns false, and adds nothing, if too many bytes await their acknowledgement. */
  boolean tryAddUnacknowledgedBytes(int byteCount) {
    if (unacknowledgedBytes + byteCount > MAX_UNACKNOWLEDGED_BYTES) {
      return false;
    }
    unacknowledgedBytes += byteCount;
    return true;
  }

  void removeUnacknowledgedBytes(int byteCount) {
    unacknowledgedBytes -= byteCount;
  }

  void addWaitingSender(OrderedSender sender) {
    waitingSenders.add(sender);
    requestTick();
  }

  void onTick() {
    isTickRequested = false;
    appendAcknowledgements();
    waitingSenders.removeIf(sender -> !sender.checkTimeout(this));
    if (!waitingSenders.isEmpty()) {
      requestTick();
    }
  }

  void sealDatagram(ByteBuffer datagram) {
    pending = null;
    association.seal(datagram);
  }

  void sendDatagram(ByteBuffer datagram) {
    if (peerAddress != null) {
      socket.socket.send(peerAddress, datagram);
    }
  }

  void receiveDatagram(@Nullable SocketAddress sender, ByteBuffer datagram) {
    int length = association.open(datagram);
    if (length == 0) {
      return;
    }
    ByteReader content =
        new ByteReader(datagram.array(), datagram.arrayOffset() + Association.HEADER_BYTES, length);
    int kind = content.readByte();
    if (kind == RECORDS) {
      deliverRecords(content);
    } else if (kind == PING && probe == null) {
      // A working path stays, and a delayed ping cannot restore a former address.
      if (sender != null && needsSender && association.isNewest(datagram)) {
        peerAddress = sender;
      }
      sendProbe(PONG);
    } else if (kind == PONG && probe != null) {
      probe.onPong();
    }
  }

  private void deliverRecords(ByteReader content) {
    try {
      while (content.remaining() > 0) {
        DatagramConnection<?> connection = connections.get(content.readLong());
        int kind = content.readByte();
        long number = kind == UNORDERED ? 0 : content.readLong();
        int length = kind == ACKNOWLEDGEMENT ? 0 : content.readInt();
        int offset = content.skip(length);
        if (connection != null) {
          connection.receiveRecord(kind, number, new ByteReader(content.array(), offset, length));
        }
      }
    } catch (MalformedDataException e) {
      LOG.warn("dropped the rest of an invalid datagram from {}", peerAddress, e);
    }
  }

  private boolean hasRoom(int byteCount) {
    return pending != null && pending.position() + byteCount <= DatagramEndpoint.MAX_CONTENT_END;
  }

  private ByteBuffer beginRecord(boolean beginsDatagram, long connectionId, byte kind) {
    if (beginsDatagram) {
      pending = multiplexer.beginDatagram(this).put(RECORDS);
    }
    return requireNonNull(pending).putLong(connectionId).put(kind);
  }

  /** A probe has the largest size, so that a path which drops large datagrams is not used. */
  private void sendProbe(byte kind) {
    multiplexer.sendBatchIfFull();
    ByteBuffer datagram = multiplexer.beginDatagram(this).put(kind);
    // The buffer is reused, and holds another path's bytes.
    datagram.put(new byte[DatagramEndpoint.MAX_CONTENT_END - datagram.position()]);
  }

  private void requestTick() {
    if (!isTickRequested) {
      isTickRequested = true;
      multiplexer.requestTick(this);
    }
  }

  private void setNeedsSender(boolean newNeedsSender) {
    if (needsSender != newNeedsSender) {
      needsSender = newNeedsSender;
      socket.requestSenders(needsSender);
    }
  }
}
