package io.schemalog.protocol.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.stream.ChunkedStream;
import io.netty.handler.stream.ChunkedWriteHandler;
import io.schemalog.codec.ByteWriter;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Sends one channel's largest frames from the heap, as its socket drains. A direct buffer of that
 * size is mapped anew each time, which holds the loop for a millisecond per megabyte.
 */
final class ChunkedFrames {
  /** Netty's allocator pools buffers up to about this size. */
  static final int MIN_FRAME_BYTES = 4 << 20;

  private static final int CHUNK_BYTES = 128 << 10;

  private final Runnable onSent;
  private int frameCount;
  private long queuedBytes;

  /** {@code onSent} runs whenever the channel has taken all of a frame. */
  ChunkedFrames(Runnable onSent) {
    this.onSent = onSent;
  }

  /** Returns the bytes that wait here, which the channel's own count of unsent bytes lacks. */
  long getQueuedBytes() {
    return queuedBytes;
  }

  /** Records an ordinary write, which waits behind any unfinished frame. */
  void recordWrite(int byteCount) {
    if (frameCount > 0) {
      queuedBytes += byteCount;
    }
  }

  /** Sends a frame's {@code content}, which must not change afterwards. */
  void writeContent(Channel channel, ByteWriter content) {
    ChannelPipeline pipeline = channel.pipeline();
    if (pipeline.get(ChunkedWriteHandler.class) == null) {
      // Only now, so that other connections' writes do not pass through its queue.
      pipeline.addBefore(pipeline.lastContext().name(), null, new ChunkedWriteHandler());
    }
    int length = content.size() + content.getDeferred().size();
    frameCount++;
    queuedBytes += length;
    channel
        .writeAndFlush(new YieldingStream(channel, content))
        .addListener(written -> {
          queuedBytes = --frameCount == 0 ? 0 : queuedBytes - length;
          if (!written.isSuccess()) {
            channel.close();
          }
          onSent.run();
        });
  }

  /** Lets the loop poll its other sockets after each chunk, even if this one never fills. */
  private static final class YieldingStream extends ChunkedStream {
    private final ChannelHandlerContext context;
    private boolean suspended;

    YieldingStream(Channel channel, ByteWriter content) {
      super(openStream(content), CHUNK_BYTES);
      context = channel.pipeline().context(ChunkedWriteHandler.class);
    }

    @Override
    public @Nullable ByteBuf readChunk(ByteBufAllocator allocator) throws Exception {
      if (suspended) {
        return null;
      }
      suspended = true;
      var _ = context.executor().schedule(this::resume, 0, TimeUnit.NANOSECONDS);
      return super.readChunk(allocator);
    }

    private void resume() {
      suspended = false;
      ((ChunkedWriteHandler) context.handler()).resumeTransfer();
    }

    private static InputStream openStream(ByteWriter content) {
      List<InputStream> parts = new ArrayList<>();
      parts.add(new ByteArrayInputStream(content.array(), 0, content.size()));
      content.getDeferred().arrays().forEach(array -> parts.add(new ByteArrayInputStream(array)));
      return new SequenceInputStream(Collections.enumeration(parts));
    }
  }
}
