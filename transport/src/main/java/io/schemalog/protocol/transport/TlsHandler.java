package io.schemalog.protocol.transport;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.channel.PendingWriteQueue;
import io.netty.channel.unix.Socket;
import io.netty.channel.unix.UnixChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.security.cert.CertificateException;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLEngineResult.Status;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * TLS for a loop with thousands of connections, each of whose objects is a cache miss. Unlike
 * Netty's {@code SslHandler}, it encrypts into the loop's {@link RecordBatch}, which goes straight
 * to the sockets at the end of the iteration; the channel's own queue holds only what a socket does
 * not take. Every write is flushed, and a close waits for nothing. It must be first in its
 * pipeline, and has no handshake timeout. See journal/transport-hot-path.md.
 */
public final class TlsHandler extends ChannelDuplexHandler {
  private static final ByteBuffer NO_BYTES = ByteBuffer.allocateDirect(0);

  /**
   * Native memory, like the engine's own buffers. One record for each connection could exceed the
   * JVM's limit on direct buffers, at which every allocation stalls the loop.
   */
  private record PartialRecord(Arena arena, ByteBuffer bytes) {
    @SuppressWarnings("MustBeClosedChecker") // releasePartialRecord closes it.
    static PartialRecord copyOf(ByteBuffer source) {
      Arena arena = Arena.ofConfined();
      return new PartialRecord(
          arena, arena.allocate(source.remaining()).asByteBuffer().put(source).flip());
    }
  }

  private final SslContext sslContext;

  @SuppressWarnings("NullAway.Init") // The next three are set when the handler is added.
  private ChannelHandlerContext context;

  @SuppressWarnings("NullAway.Init")
  private SSLEngine engine;

  @SuppressWarnings("NullAway.Init")
  private RecordBatch batch;

  /** Null without epoll. */
  private @Nullable Socket socket;

  /** Holds the writes that precede the end of the handshake, and is null afterwards. */
  private @Nullable PendingWriteQueue earlyWrites;

  private @Nullable PartialRecord partialRecord;

  /** Records that the socket did not take, and that are not yet in the channel's queue. */
  private @Nullable ByteBuf unsent;

  private int queuedWriteCount;
  private boolean closed;

  public TlsHandler(SslContext sslContext) {
    this.sslContext = sslContext;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext added) {
    context = added;
    engine = sslContext.newEngine(added.alloc());
    batch = RecordBatch.getCurrent();
    earlyWrites = new PendingWriteQueue(added);
    if (added.channel() instanceof UnixChannel channel && channel.fd() instanceof Socket fd) {
      socket = fd;
    }
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext removed) {
    closed = true;
    if (earlyWrites != null) {
      earlyWrites.removeAndFailAll(new SSLException("the connection closed in its TLS handshake"));
    }
    releasePartialRecord();
    ReferenceCountUtil.release(engine);
  }

  private void releasePartialRecord() {
    if (partialRecord != null) {
      partialRecord.arena.close();
      partialRecord = null;
    }
  }

  @Override
  public void channelActive(ChannelHandlerContext unused) throws SSLException {
    if (engine.getUseClientMode()) {
      engine.beginHandshake();
      advanceHandshake(engine.getHandshakeStatus());
    }
    context.fireChannelActive();
  }

  @Override
  public void channelRead(ChannelHandlerContext unused, Object message) {
    ByteBuf input = (ByteBuf) message;
    if (partialRecord != null) {
      ByteBuf rest = input;
      ByteBuffer start = partialRecord.bytes;
      input = context.alloc().directBuffer(start.remaining() + rest.readableBytes());
      input.writeBytes(start).writeBytes(rest);
      releasePartialRecord();
      rest.release();
    }
    SSLException failure = null;
    boolean isOpen = false;
    try {
      isOpen = decryptInPlace(input);
    } catch (SSLException e) {
      input.clear();
      failure = e;
    }
    if (input.isReadable()) {
      context.fireChannelRead(input);
    } else {
      input.release();
    }
    if (failure != null) {
      // BoringSSL's own message does not say why a certificate was refused.
      context.fireExceptionCaught(
          failure.getCause() instanceof CertificateException refusal
              ? new SSLException(refusal.getMessage(), failure)
              : failure);
    }
    if (!isOpen) {
      close(context, context.newPromise());
    }
  }

  @Override
  public void write(ChannelHandlerContext unused, Object message, ChannelPromise promise) {
    if (earlyWrites != null && !closed) {
      earlyWrites.add(message, promise);
      return;
    }
    try {
      ByteBuffer plaintext = ((ByteBuf) message).nioBuffer();
      while (plaintext.hasRemaining()) {
        if (closed || encryptRecord(plaintext).bytesProduced() == 0) {
          throw new SSLException("the TLS connection is closed");
        }
      }
    } catch (SSLException e) {
      promise.tryFailure(e);
      close(context, context.newPromise());
      return;
    } finally {
      ReferenceCountUtil.release(message);
    }
    if (!promise.isVoid()) {
      batch.writeToSockets();
      queueUnsentRecords();
      context.writeAndFlush(Unpooled.EMPTY_BUFFER, promise);
    } else if (unsent != null) {
      // At once, so that the channel's writability stops the sender.
      queueUnsentRecords();
    }
  }

  @Override
  public void flush(ChannelHandlerContext unused) {}

  @Override
  public void close(ChannelHandlerContext unused, ChannelPromise promise) {
    if (!closed) {
      closed = true;
      engine.closeOutbound();
      try {
        encryptRecord(NO_BYTES);
      } catch (SSLException _) {
        // The peer sees the end of the stream without an alert.
      }
      batch.writeToSockets();
      queueUnsentRecords();
    }
    context.close(promise);
  }

  /** Sends the remaining bytes, or keeps them for {@link #queueUnsentRecords}. Fires no event. */
  void writeRecords(ByteBuffer records) {
    if (socket != null && socket.isOpen() && unsent == null && queuedWriteCount == 0) {
      try {
        records.position(
            records.position() + socket.send(records, records.position(), records.limit()));
      } catch (IOException _) {
        // The channel's own write fails too, and closes it.
      }
    }
    if (records.hasRemaining()) {
      if (unsent == null) {
        unsent = context.alloc().directBuffer(records.remaining());
        batch.addStalledHandler(this);
      }
      unsent.writeBytes(records);
    }
  }

  /** Fires events, whose handlers may write; so it must not run in the middle of a message. */
  void queueUnsentRecords() {
    ByteBuf records = unsent;
    if (records != null) {
      unsent = null;
      queuedWriteCount++;
      context.writeAndFlush(records).addListener(_ -> queuedWriteCount--);
    }
  }

  /**
   * Replaces the records in {@code input} by their plaintext, which is shorter, and keeps a partial
   * one. Returns false if the connection has ended.
   */
  private boolean decryptInPlace(ByteBuf input) throws SSLException {
    ByteBuffer records = input.nioBuffer();
    int plaintextEnd = input.readerIndex();
    Status status = Status.OK;
    while (status == Status.OK && records.hasRemaining() && !closed) {
      ByteBuffer plaintext = batch.getPlaintextBuffer();
      SSLEngineResult result = engine.unwrap(records, plaintext);
      input.setBytes(plaintextEnd, plaintext.flip());
      plaintextEnd += result.bytesProduced();
      status = result.getStatus();
      if (status == Status.BUFFER_OVERFLOW) {
        throw new SSLException("a TLS record exceeds " + plaintext.capacity() + " bytes");
      }
      advanceHandshake(result.getHandshakeStatus());
    }
    if (status == Status.BUFFER_UNDERFLOW && !closed) {
      partialRecord = PartialRecord.copyOf(records);
    }
    input.writerIndex(plaintextEnd);
    return status != Status.CLOSED;
  }

  private void advanceHandshake(HandshakeStatus initialStatus) throws SSLException {
    HandshakeStatus status = initialStatus;
    while (status == HandshakeStatus.NEED_TASK || status == HandshakeStatus.NEED_WRAP) {
      if (status == HandshakeStatus.NEED_TASK) {
        requireNonNull(engine.getDelegatedTask()).run();
        // Only a wrap makes BoringSSL resume.
        status = HandshakeStatus.NEED_WRAP;
      } else {
        SSLEngineResult result = encryptRecord(NO_BYTES);
        if (result.getStatus() == Status.CLOSED) {
          return;
        }
        status = result.getHandshakeStatus();
      }
    }
    PendingWriteQueue writes = earlyWrites;
    if (status == HandshakeStatus.FINISHED && writes != null) {
      earlyWrites = null;
      while (!writes.isEmpty()) {
        write(context, ReferenceCountUtil.retain(writes.current()), writes.remove());
      }
    }
  }

  private SSLEngineResult encryptRecord(ByteBuffer plaintext) throws SSLException {
    return engine.wrap(plaintext, batch.getRecordBuffer(this, context.executor()));
  }
}
