package io.schemalog.protocol.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.stream.ChunkedStream;
import io.netty.handler.stream.ChunkedWriteHandler;
import io.schemalog.codec.ByteWriter;
import java.io.ByteArrayInputStream;

/**
 * Sends one channel's largest frames from the heap, as its socket drains. A direct buffer of that
 * size is mapped anew each time, which holds the loop for a millisecond per megabyte.
 */
final class ChunkedFrames {
  /** Netty's allocator pools buffers up to about this size. */
  static final int MIN_FRAME_BYTES = 4 << 20;

  private static final int CHUNK_BYTES = 128 << 10;

  private int frameCount;
  private long queuedBytes;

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
    int length = content.size();
    frameCount++;
    queuedBytes += length;
    channel
        .writeAndFlush(
            new ChunkedStream(new ByteArrayInputStream(content.array(), 0, length), CHUNK_BYTES))
        .addListener(written -> {
          queuedBytes = --frameCount == 0 ? 0 : queuedBytes - length;
          if (!written.isSuccess()) {
            channel.close();
          }
        });
  }
}
