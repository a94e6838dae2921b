package io.schemalog.mysql.server;

import io.schemalog.mysql.wire.Marker;
import java.util.Arrays;

/** Divides the chunks of the reply to a CALL at the ends of its results. */
public final class ProcedureReply {
  private final ForwardedReply reply;

  /** The start of an incomplete frame. */
  private byte[] remainder = ResultPackets.NO_BYTES;

  private boolean continuesPacket;

  public ProcedureReply(ForwardedReply reply) {
    this.reply = reply;
    // A procedure's results differ, so no client keeps their columns.
    reply.setColumnCheck(_ -> null);
  }

  /** See {@link ForwardedReply#sendChunk}. */
  public void sendChunk(byte[] content, Runnable onConsumed) {
    reply.sendChunk(sendCompleteResults(content, /* isLast= */ false), onConsumed);
  }

  public void sendLastChunk(byte[] content) {
    reply.sendLastChunk(sendCompleteResults(content, /* isLast= */ true));
  }

  /** Returns the complete frames of the result that is left. */
  private byte[] sendCompleteResults(byte[] content, boolean isLast) {
    byte[] bytes = ResultPackets.concatenate(remainder, content);
    int resultOffset = 0;
    int offset = 0;
    while (ResultPackets.skipPacket(bytes, offset) <= bytes.length) {
      int end = ResultPackets.skipPacket(bytes, offset);
      boolean isFull = end - offset == ResultPackets.HEADER_LENGTH + ResultPackets.MAX_FRAME_LENGTH;
      if (!continuesPacket
          && !isFull
          && (bytes[offset + ResultPackets.HEADER_LENGTH] & 0xFF) == Marker.EOF
          && !(isLast && end == bytes.length)) {
        reply.sendEndOfResult(Arrays.copyOfRange(bytes, resultOffset, end));
        resultOffset = end;
      }
      continuesPacket = isFull;
      offset = end;
    }
    remainder = Arrays.copyOfRange(bytes, offset, bytes.length);
    return Arrays.copyOfRange(bytes, resultOffset, offset);
  }
}
