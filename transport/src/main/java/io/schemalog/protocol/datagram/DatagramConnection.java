package io.schemalog.protocol.datagram;

import static java.util.Objects.requireNonNull;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.codec.Codec;
import io.schemalog.codec.MalformedDataException;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.transport.Connection;
import io.schemalog.protocol.transport.ConnectionHandler;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.util.List;
import javax.net.ssl.SSLException;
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

  /** Null on the accepting side. */
  private final @Nullable NodeName server;

  private final Runnable flushTask = this::flushMessages;
  private @Nullable Connection<Frame<M>> reliable;
  private @Nullable SocketAddress peerAddress;
  private @Nullable PathProbe probe;
  private @Nullable ByteWriter pending;

  /** Belongs to the handshake executor. */
  private @Nullable DatagramCipher negotiatingCipher;

  /** The same cipher, once its handshake is complete. */
  private @Nullable DatagramCipher cipher;

  private long associationId;
  private boolean offered;
  private boolean pathUsable;
  private boolean reading = true;
  private boolean closed;

  DatagramConnection(
      DatagramEndpoint endpoint,
      Codec<M> codec,
      ConnectionHandler<M> handler,
      @Nullable NodeName server) {
    this.endpoint = endpoint;
    this.codec = codec;
    this.handler = handler;
    this.server = server;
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
    if (!pathUsable) {
      send(message);
      return;
    }
    ByteWriter encoded = endpoint.encoded;
    encoded.clear();
    codec.encode(message, encoded);
    if (encoded.size() >= DatagramEndpoint.MAX_CONTENT_BYTES) {
      send(message);
      return;
    }
    if (pending != null && pending.size() + encoded.size() > DatagramEndpoint.MAX_CONTENT_BYTES) {
      flushMessages();
    }
    if (pending == null) {
      pending = new ByteWriter(1 + encoded.size());
      pending.writeByte(MESSAGES);
      endpoint.loop.executeAfterIteration(flushTask);
    }
    pending.writeRaw(encoded.array(), 0, encoded.size());
  }

  @Override
  public boolean usesDatagrams() {
    return pathUsable;
  }

  @Override
  public void probeDatagrams() {
    if (closed || server == null || endpoint.resources == null) {
      return;
    }
    if (probe != null) {
      probe.start();
    } else if (!offered) {
      offered = true;
      do {
        associationId = endpoint.resources.idGenerator().getAsLong();
      } while (!endpoint.addAssociation(associationId, this));
      getReliable().send(new Frame.Offer<>(associationId));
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
  public int getPeerRevision() {
    return getReliable().getPeerRevision();
  }

  @Override
  public void onOpen(Connection<Frame<M>> opened) {
    attach(opened);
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
      case Frame.Handshake<M> handshake -> advanceHandshake(handshake.record());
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

  void receiveDatagram(@Nullable SocketAddress sender, ByteBuffer record) {
    if (cipher == null) {
      return;
    }
    try {
      ByteBuffer content = endpoint.decrypt(cipher, record);
      if (content.hasRemaining()) {
        handleContent(
            sender, new ByteReader(content.array(), content.arrayOffset(), content.limit()));
      }
    } catch (SSLException | MalformedDataException e) {
      fail(e);
    }
  }

  private void handleContent(@Nullable SocketAddress sender, ByteReader content) {
    int kind = content.readByte();
    if (kind == MESSAGES) {
      // Dropping is the only backpressure that datagrams have.
      while (content.remaining() > 0 && reading && !closed) {
        handler.onDatagram(this, codec.decode(content));
      }
    } else if (kind == PING && server == null) {
      if (sender != null) {
        peerAddress = sender;
      }
      if (peerAddress != null) {
        sendProbe(PONG);
      }
    } else if (kind == PONG && probe != null) {
      probe.onPong();
    }
  }

  /** A path may have failed because the client's address has changed. */
  private void onPathState(boolean usable) {
    pathUsable = usable && peerAddress != null;
    endpoint.setNeedsSender(this, cipher != null && !closed && !pathUsable);
  }

  private void onOffer(Frame.Offer<M> offer) {
    if (server != null) {
      advanceHandshake(null);
    } else if (endpoint.resources != null
        && !offered
        && endpoint.addAssociation(offer.associationId(), this)) {
      offered = true;
      associationId = offer.associationId();
      endpoint.setNeedsSender(this, true);
      advanceHandshake(null);
    }
  }

  private void advanceHandshake(byte @Nullable [] record) {
    DatagramEndpoint.Resources resources = endpoint.resources;
    if (resources == null || !offered || cipher != null) {
      throw new MalformedDataException(getPeerName() + " sent an unexpected datagram handshake");
    }
    resources
        .executor()
        .execute(() -> {
          try {
            if (negotiatingCipher == null) {
              negotiatingCipher = resources.cipherFactory().apply(server != null);
            }
            List<byte[]> records = negotiatingCipher.advanceHandshake(record);
            DatagramCipher completed = negotiatingCipher.isReady() ? negotiatingCipher : null;
            endpoint.loop.execute(() -> finishHandshakeStep(record == null, records, completed));
          } catch (SSLException | RuntimeException e) {
            // The connection works without datagrams.
            LOG.warn("cannot negotiate datagrams with {}", getPeerName(), e);
          }
        });
  }

  private void finishHandshakeStep(
      boolean isFirst, List<byte[]> records, @Nullable DatagramCipher completed) {
    if (closed) {
      return;
    }
    if (isFirst && server == null) {
      getReliable().send(new Frame.Offer<>(associationId));
    }
    records.forEach(record -> getReliable().send(new Frame.Handshake<>(record)));
    cipher = completed;
    if (cipher != null && server != null) {
      peerAddress = requireNonNull(endpoint.resources).socket().resolve(server);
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
    transmit(ByteBuffer.allocate(DatagramEndpoint.MAX_CONTENT_BYTES).put(0, kind));
  }

  private void flushMessages() {
    ByteWriter content = pending;
    pending = null;
    if (content != null && !closed) {
      transmit(ByteBuffer.wrap(content.array(), 0, content.size()));
    }
  }

  private void transmit(ByteBuffer content) {
    try {
      requireNonNull(endpoint.resources)
          .socket()
          .send(
              requireNonNull(peerAddress),
              endpoint.encrypt(associationId, requireNonNull(cipher), content));
    } catch (SSLException e) {
      fail(e);
    }
  }

  private void fail(Exception cause) {
    LOG.warn("closing the connection to {} after an invalid datagram", getPeerName(), cause);
    close();
  }

  private void endAssociation() {
    closed = true;
    pathUsable = false;
    peerAddress = null;
    endpoint.removeAssociation(associationId, this);
    endpoint.setNeedsSender(this, false);
    if (probe != null) {
      probe.close();
    }
  }

  private Connection<Frame<M>> getReliable() {
    return requireNonNull(reliable);
  }
}
