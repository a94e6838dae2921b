package io.schemalog.protocol.datagram;

import static java.util.Objects.requireNonNull;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.codec.Codec;
import io.schemalog.codec.MalformedDataException;
import io.schemalog.protocol.transport.Connection;
import io.schemalog.protocol.transport.ConnectionHandler;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A reliable connection with an association for datagrams beside it. The association is negotiated
 * on the connection at its first use and ends with it, so a datagram is never delivered after the
 * connection has closed, nor on a later one. Owned by the event loop.
 *
 * <p>A datagram's content is a kind byte, followed by the messages of one loop iteration.
 */
final class DatagramConnection<M> implements Connection<M>, ConnectionHandler<Frame<M>> {
  private static final Logger LOG = LoggerFactory.getLogger(DatagramConnection.class);
  private static final byte MESSAGES = 0;
  private static final byte PING = 1;
  private static final byte PONG = 2;

  private final DatagramEndpoint endpoint;
  private final Codec<M> codec;
  private final ConnectionHandler<M> handler;
  private final boolean isClient;
  private @Nullable Connection<Frame<M>> reliable;
  private @Nullable SocketAddress peerAddress;
  private @Nullable PathProbe probe;
  private @Nullable Association association;

  /** The datagram of this iteration that further messages can join. */
  private @Nullable ByteBuffer pending;

  /**
   * Whether the client has called {@link #probeDatagrams}, possibly before the connection opened.
   */
  private boolean requested;

  private boolean pathUsable;
  private boolean reading = true;
  private boolean closed;

  DatagramConnection(
      DatagramEndpoint endpoint, Codec<M> codec, ConnectionHandler<M> handler, boolean isClient) {
    this.endpoint = endpoint;
    this.codec = codec;
    this.handler = handler;
    this.isClient = isClient;
  }

  void attach(Connection<Frame<M>> connection) {
    reliable = connection;
  }

  @Override
  public void send(M message) {
    getReliable().send(new Frame.Message<>(message));
  }

  @Override
  public void sendDatagram(M message) {
    endpoint.loop.assertInLoop();
    if (!pathUsable) {
      send(message);
      return;
    }
    ByteWriter encoded = endpoint.encoded;
    encoded.clear();
    codec.encode(message, encoded);
    if (Association.HEADER_BYTES + 1 + encoded.size() > DatagramEndpoint.MAX_CONTENT_END) {
      send(message);
      return;
    }
    if (pending == null || pending.position() + encoded.size() > DatagramEndpoint.MAX_CONTENT_END) {
      pending = endpoint.beginDatagram(this).put(MESSAGES);
    }
    pending.put(encoded.array(), 0, encoded.size());
  }

  @Override
  public boolean usesDatagrams() {
    return pathUsable;
  }

  @Override
  public void probeDatagrams() {
    DatagramEndpoint.Resources resources = endpoint.resources;
    if (closed || !isClient || resources == null) {
      return;
    }
    requested = true;
    if (probe != null) {
      probe.start();
    } else if (association == null) {
      long id;
      do {
        id = resources.random().nextLong();
      } while (!endpoint.addAssociation(id, this));
      byte[] key = new byte[resources.keyBytes()];
      resources.random().nextBytes(key);
      association = new Association(id, key, /* isClient= */ true);
      getReliable().send(new Frame.Offer<>(id, key));
    }
  }

  @Override
  public boolean isWritable() {
    return getReliable().isWritable();
  }

  @Override
  public void setReading(boolean newReading) {
    reading = newReading;
    getReliable().setReading(newReading);
  }

  @Override
  public void close() {
    endAssociation();
    getReliable().close();
  }

  @Override
  public String getPeerName() {
    return getReliable().getPeerName();
  }

  @Override
  public void onOpen(Connection<Frame<M>> opened) {
    attach(opened);
    if (requested) {
      probeDatagrams();
    }
    handler.onOpen(this);
  }

  @Override
  public boolean admitLargeMessage(int length, ByteReader prefix) {
    prefix.skip(Frame.TAG_BYTES);
    return handler.admitLargeMessage(length - Frame.TAG_BYTES, prefix);
  }

  @Override
  public void onMessage(Connection<Frame<M>> source, Frame<M> frame) {
    switch (frame) {
      case Frame.Message<M> message -> handler.onMessage(this, message.content());
      case Frame.Offer<M> offer -> onOffer(offer);
      case Frame.Acceptance<M> _ -> onAcceptance();

      case Frame.PathState<M> state -> onPathState(state.usable());
    }
  }

  @Override
  public void onWritable(Connection<Frame<M>> source) {
    handler.onWritable(this);
  }

  @Override
  public void onClose(Connection<Frame<M>> source, @Nullable Throwable cause) {
    endAssociation();
    handler.onClose(this, cause);
  }

  void receiveDatagram(@Nullable SocketAddress sender, ByteBuffer datagram) {
    Association current = requireNonNull(association);
    int length = current.open(datagram);
    if (length == 0) {
      return;
    }
    ByteReader content =
        new ByteReader(datagram.array(), datagram.arrayOffset() + Association.HEADER_BYTES, length);
    int kind = content.readByte();
    if (kind == MESSAGES) {
      deliverMessages(content);
    } else if (kind == PING && !isClient) {
      // A working path stays, and a delayed ping cannot restore a former address.
      if (sender != null && !pathUsable && current.isNewest(datagram)) {
        peerAddress = sender;
      }
      sendProbe(PONG);
    } else if (kind == PONG && probe != null) {
      probe.onPong();
    }
  }

  void sealDatagram(ByteBuffer datagram) {
    pending = null;
    requireNonNull(association).seal(datagram);
  }

  /** Returns null once the connection has closed, and until a server has learned the address. */
  @Nullable SocketAddress getDatagramAddress() {
    return peerAddress;
  }

  private void deliverMessages(ByteReader content) {
    try {
      // Dropping is the only backpressure that datagrams have.
      while (content.remaining() > 0 && reading && !closed) {
        handler.onDatagram(this, codec.decode(content));
      }
    } catch (MalformedDataException e) {
      LOG.warn("closing the connection to {} after an invalid datagram", getPeerName(), e);
      close();
    }
  }

  /** A path may have failed because the client's address has changed. */
  private void onPathState(boolean usable) {
    pathUsable = usable && peerAddress != null;
    endpoint.setNeedsSender(this, association != null && !closed && !pathUsable);
  }

  private void onOffer(Frame.Offer<M> offer) {
    DatagramEndpoint.Resources resources = endpoint.resources;
    if (resources == null || closed) {
      return;
    }
    if (isClient || association != null || offer.key().length != resources.keyBytes()) {
      throw new MalformedDataException(getPeerName() + " sent an invalid offer of datagrams");
    }
    if (endpoint.addAssociation(offer.associationId(), this)) {
      association = new Association(offer.associationId(), offer.key(), /* isClient= */ false);
      endpoint.setNeedsSender(this, true);
      getReliable().send(new Frame.Acceptance<>());
    }
  }

  private void onAcceptance() {
    if (!isClient || association == null || probe != null) {
      throw new MalformedDataException(getPeerName() + " accepted datagrams without an offer");
    }
    if (!closed) {
      peerAddress = getReliable().getPeerAddress();
      probe = new PathProbe(endpoint.loop, () -> sendProbe(PING), this::onPathChanged);
      probe.start();
    }
  }

  private void onPathChanged(boolean usable) {
    pathUsable = usable;
    getReliable().send(new Frame.PathState<>(usable));
  }

  /** A probe has the largest size, so that a path which drops large datagrams is not used. */
  private void sendProbe(byte kind) {
    ByteBuffer datagram = endpoint.beginDatagram(this).put(kind);
    // The buffer is reused, and holds another connection's bytes.
    datagram.put(new byte[DatagramEndpoint.MAX_CONTENT_END - datagram.position()]);
  }

  private void endAssociation() {
    if (!closed && association != null) {
      endpoint.removeAssociation(association.id);
    }
    closed = true;
    pathUsable = false;
    peerAddress = null;
    endpoint.setNeedsSender(this, false);
    if (probe != null) {
      probe.close();
    }
  }

  private Connection<Frame<M>> getReliable() {
    return requireNonNull(reliable);
  }
}
