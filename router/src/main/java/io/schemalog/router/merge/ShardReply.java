package io.schemalog.router.merge;

import static java.util.Objects.requireNonNull;

import io.schemalog.mysql.wire.Marker;
import io.schemalog.mysql.wire.PacketReader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** The reply of one MySQL server. A chunk gets its credit back once it has been read. */
final class ShardReply {
  private static final int HEADER_LENGTH = 4;
  private static final int MAX_FRAME_LENGTH = 0xFFFFFF;
  private static final byte[] NO_BYTES = {};
  private static final String SUBJECT = "the rows of several shards";

  /** MySQL's own error, which becomes the client's. */
  static final class ServerError extends RuntimeException {
    private static final long serialVersionUID = 1;

    final byte[] payload;

    ServerError(byte[] payload) {
      super(null, null, false, false);
      this.payload = payload;
    }

    int getNumber() {
      return (payload[1] & 0xFF) | (payload[2] & 0xFF) << Byte.SIZE;
    }
  }

  private static final class Chunk {
    final byte[] content;
    final Runnable onConsumed;
    int offset;

    Chunk(byte[] content, Runnable onConsumed) {
      this.content = content;
      this.onConsumed = onConsumed;
    }
  }

  private final MergeMemory memory;
  private final Queue<Chunk> chunks = new ArrayDeque<>(2);
  private final List<ResultColumn> columns = new ArrayList<>();
  private final byte[] header = new byte[HEADER_LENGTH];
  private int columnCount = -1;
  private boolean isExhausted;
  private int warningCount;

  // The packet that is being read.
  private int headerLength;
  private boolean isLastFrame;
  private byte[] payload = NO_BYTES;
  private int payloadLength;

  ShardReply(MergeMemory memory) {
    this.memory = memory;
  }

  /** Keeps the chunk, so that {@link #discard} returns its credit, even if this throws. */
  void addChunk(byte[] content, Runnable onConsumed) {
    chunks.add(new Chunk(content, onConsumed));
    memory.reserve(content.length, SUBJECT);
  }

  /** Returns null until all definitions have arrived. */
  @Nullable List<ResultColumn> readColumns() {
    for (byte[] packet; columns.size() != columnCount && (packet = readPacket()) != null; ) {
      if (columnCount < 0) {
        columnCount = (int) new PacketReader(packet, packet.length).readLengthEncodedInteger();
      } else {
        columns.add(ResultColumn.decode(packet));
      }
    }
    return columns.size() == columnCount ? columns : null;
  }

  /** Returns the next row's payload, or null if it has not arrived or {@link #isExhausted}. */
  byte @Nullable [] readRow() {
    byte[] packet = isExhausted ? null : readPacket();
    if (packet == null || (packet[0] & 0xFF) != Marker.EOF || packet.length >= MAX_FRAME_LENGTH) {
      return packet;
    }
    PacketReader end = new PacketReader(packet, packet.length);
    end.skip(1);
    end.readLengthEncodedInteger();
    end.readLengthEncodedInteger();
    end.skip(2);
    warningCount = end.readInt2();
    isExhausted = true;
    return null;
  }

  boolean isExhausted() {
    return isExhausted;
  }

  int getWarningCount() {
    return warningCount;
  }

  void discard() {
    for (Chunk chunk; (chunk = chunks.poll()) != null; ) {
      chunk.onConsumed.run();
    }
  }

  private byte @Nullable [] readPacket() {
    do {
      if (headerLength < HEADER_LENGTH) {
        headerLength += readBytes(header, headerLength);
        if (headerLength < HEADER_LENGTH) {
          return null;
        }
        int length = (header[0] & 0xFF) | (header[1] & 0xFF) << 8 | (header[2] & 0xFF) << 16;
        isLastFrame = length < MAX_FRAME_LENGTH;
        memory.reserve(length, SUBJECT);
        payload = Arrays.copyOf(payload, payloadLength + length);
      }
      payloadLength += readBytes(payload, payloadLength);
      if (payloadLength < payload.length) {
        return null;
      }
      headerLength = 0;
    } while (!isLastFrame);
    byte[] packet = payload;
    memory.release(packet.length);
    payload = NO_BYTES;
    payloadLength = 0;
    if ((packet[0] & 0xFF) == Marker.ERROR) {
      throw new ServerError(packet);
    }
    return packet;
  }

  /** Fills {@code target} from {@code start} as far as it can, and returns the number of bytes. */
  private int readBytes(byte[] target, int start) {
    int offset = start;
    while (offset < target.length && !chunks.isEmpty()) {
      Chunk chunk = requireNonNull(chunks.peek());
      int length = Math.min(target.length - offset, chunk.content.length - chunk.offset);
      System.arraycopy(chunk.content, chunk.offset, target, offset, length);
      offset += length;
      chunk.offset += length;
      if (chunk.offset == chunk.content.length) {
        chunks.remove();
        memory.release(chunk.content.length);
        chunk.onConsumed.run();
      }
    }
    return offset - start;
  }
}
