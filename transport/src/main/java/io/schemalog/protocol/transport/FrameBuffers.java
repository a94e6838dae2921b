package io.schemalog.protocol.transport;

import io.netty.buffer.ByteBuf;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.codec.Codec;

/** The scratch space that all connections of one loop share. Large frames are not retained. */
final class FrameBuffers {
  private static final int RETAINED_BYTES = 128 << 10;

  private ByteWriter writer = new ByteWriter();
  private byte[] input = new byte[1024];

  /** The result is valid until the next call, or for good if it is over 128 KiB. */
  <M> ByteWriter encodeMessage(Codec<M> codec, M message) {
    ByteWriter encoded = writer;
    encoded.clear();
    codec.encode(message, encoded);
    if (encoded.size() > RETAINED_BYTES) {
      writer = new ByteWriter();
    }
    if (encoded.size() > Protocol.MAX_MESSAGE_BYTES) {
      throw new IllegalArgumentException(
          "message of "
              + encoded.size()
              + " bytes exceeds the limit of "
              + Protocol.MAX_MESSAGE_BYTES);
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
