package io.schemalog.protocol.transport;

import io.netty.buffer.ByteBuf;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.codec.Codec;

/** The scratch space that all connections of one loop share. Large frames are not retained. */
final class FrameBuffers {
  private static final int RETAINED_BYTES = 128 << 10;

  private ByteWriter writer = ByteWriter.createDeferring(ChunkedFrames.MIN_FRAME_BYTES);
  private byte[] input = new byte[1024];

  /**
   * The result is valid until the next call, or for good if it is over 128 KiB. A trailer that
   * {@link ChunkedFrames} will send is deferred.
   */
  <M> ByteWriter encodeMessage(Codec<M> codec, M message) {
    ByteWriter encoded = writer;
    encoded.clear();
    codec.encode(message, encoded);
    long size = (long) encoded.size() + encoded.getDeferred().size();
    if (size > RETAINED_BYTES) {
      writer = ByteWriter.createDeferring(ChunkedFrames.MIN_FRAME_BYTES);
    }
    if (size > Protocol.MAX_MESSAGE_BYTES) {
      throw new IllegalArgumentException(
          "message of " + size + " bytes exceeds the limit of " + Protocol.MAX_MESSAGE_BYTES);
    }
    return encoded;
  }

  /** Consumes {@code length} bytes of {@code source}; the result is valid until the next call. */
  ByteReader readFrame(ByteBuf source, int length) {
    byte[] array = length <= input.length ? input : new byte[length];
    if (length <= RETAINED_BYTES) {
      input = array;
    }
    source.readBytes(array, 0, length);
    return new ByteReader(array, 0, length);
  }
}
