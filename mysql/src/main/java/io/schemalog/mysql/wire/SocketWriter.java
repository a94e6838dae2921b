package io.schemalog.mysql.wire;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.ChannelPromise;
import io.netty.channel.unix.Socket;
import io.netty.channel.unix.UnixChannel;
import io.netty.util.concurrent.FastThreadLocal;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Writes one connection's packets in order. A short write goes straight to the socket, since the
 * channel's pipeline, allocator and queue are each a cache miss among thousands of connections.
 * Owned by the channel's event loop. See journal/client-socket-path.md.
 */
public final class SocketWriter {
  private static final int MAX_DIRECT_BYTES = 16 << 10;

  private static final FastThreadLocal<ByteBuffer> BUFFERS =
      new FastThreadLocal<>() {
        @Override
        protected ByteBuffer initialValue() {
          return ByteBuffer.allocateDirect(MAX_DIRECT_BYTES);
        }
      };

  private final Channel channel;

  /** Null without epoll, and if a handler of the pipeline changes or holds the output. */
  private @Nullable Socket socket;

  private boolean mayHaveQueuedBytes = true;

  public SocketWriter(Channel channel, boolean isEncrypted) {
    this.channel = channel;
    this.socket =
        !isEncrypted && channel instanceof UnixChannel unix && unix.fd() instanceof Socket fd
            ? fd
            : null;
  }

  /** Writes the content of {@code writer}, and empties it. Nothing reports a failure. */
  public void writePackets(PacketWriter writer) {
    int size = writer.size();
    int sentBytes = size <= MAX_DIRECT_BYTES ? sendDirectly(writer) : 0;
    if (sentBytes == size) {
      writer.clear();
    } else {
      writeBuffer(writer.drain(channel.alloc()).skipBytes(sentBytes), channel.voidPromise());
    }
  }

  public void writeBuffer(ByteBuf buffer, ChannelPromise promise) {
    mayHaveQueuedBytes = true;
    channel.writeAndFlush(buffer, promise);
  }

  /** Called when the pipeline gains a handler with a queue of its own. */
  public void disableDirectWrites() {
    socket = null;
  }

  /** Returns how many bytes the socket has taken. */
  private int sendDirectly(PacketWriter writer) {
    if (socket == null || !socket.isOpen() || hasQueuedBytes()) {
      return 0;
    }
    ByteBuffer bytes = BUFFERS.get();
    writer.copyTo(bytes);
    try {
      return socket.send(bytes, 0, writer.size());
    } catch (IOException _) {
      // The channel's own write fails too, and closes it.
      return 0;
    }
  }

  private boolean hasQueuedBytes() {
    if (mayHaveQueuedBytes) {
      ChannelOutboundBuffer queue = channel.unsafe().outboundBuffer();
      mayHaveQueuedBytes = queue == null || queue.totalPendingWriteBytes() > 0;
    }
    return mayHaveQueuedBytes;
  }
}
