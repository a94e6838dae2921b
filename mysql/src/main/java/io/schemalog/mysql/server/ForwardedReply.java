package io.schemalog.mysql.server;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.codec.MalformedDataException;
import io.schemalog.mysql.wire.Marker;
import io.schemalog.mysql.wire.PacketReader;
import io.schemalog.mysql.wire.PacketWriter;
import io.schemalog.mysql.wire.StatusFlag;
import java.util.Arrays;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Passes one reply of a MySQL server on to the client, without decoding its rows. The reply arrives
 * in chunks, in the format of {@code CLIENT_DEPRECATE_EOF}, and they are changed in place. Owned by
 * the connection's event loop.
 */
public final class ForwardedReply {
  private static final int HEADER_LENGTH = 4;

  /** With its marker. */
  private static final int SQL_STATE_LENGTH = 6;

  /**
   * The flags that describe the statement, not the session: no index, no good index, slow, and
   * output parameters.
   */
  private static final int STATEMENT_FLAGS = 0x10 | 0x20 | 0x800 | 0x1000;

  private final ClientConnection connection;
  private int sequence;

  /** The start of the reply until its column definitions are complete, and null afterwards. */
  private byte @Nullable [] prefix = ResultPackets.NO_BYTES;

  // The position in the current row's frame.
  private int headerByteCount;
  private int frameLength;
  private int remainingByteCount;

  private @Nullable Function<ColumnPackets, @Nullable SqlException> columnCheck;
  private @Nullable SqlException refusal;
  private boolean hasWritten;
  private long affectedRows;
  private long rowCount;
  private boolean isResultSet;
  private int warningCount;
  private int errorNumber;

  ForwardedReply(ClientConnection connection, int firstSequence) {
    this.connection = connection;
    this.sequence = firstSequence;
  }

  /** Closes the connection, with the error as its reply, if {@code check} returns one. */
  public void setColumnCheck(Function<ColumnPackets, @Nullable SqlException> check) {
    columnCheck = check;
  }

  /** Sends a chunk that others follow. {@code onConsumed} runs once it occupies no memory. */
  public void sendChunk(byte[] content, Runnable onConsumed) {
    byte[] bytes = prefix == null ? content : joinWithPrefix(content);
    if (refusal == null && prefix != null && ResultPackets.findEndOfColumns(bytes) < 0) {
      prefix = bytes;
    } else if (refusal == null) {
      refusal = connection.tryReserveChunk(bytes.length);
      if (refusal == null) {
        PacketWriter writer = connection.beginReply();
        int offset = prefix == null ? 0 : writeColumns(bytes, writer);
        if (refusal == null) {
          renumberRows(bytes, offset, /* isLast= */ false);
          hasWritten = true;
          connection.writeChunk(writer, bytes, offset, onConsumed);
          return;
        }
        connection.releaseChunk(bytes.length);
      }
    }
    onConsumed.run();
  }

  /** Sends the rest of the reply, which includes its whole last packet. */
  public void sendLastChunk(byte[] content) {
    sendEnd(content, /* isLastResult= */ true);
  }

  /** Sends the rest of a result that another follows, which includes its whole last packet. */
  void sendEndOfResult(byte[] content) {
    if (refusal == null) {
      sendEnd(content, /* isLastResult= */ false);
    }
  }

  private void sendEnd(byte[] content, boolean isLastResult) {
    byte[] bytes = prefix == null ? content : joinWithPrefix(content);
    PacketWriter writer = connection.beginReply();
    int offset = 0;
    if (refusal == null && prefix != null) {
      offset =
          ResultPackets.findEndOfColumns(bytes) < 0
              ? ResultPackets.findLastPacket(bytes)
              : writeColumns(bytes, writer);
    }
    if (refusal != null) {
      sendError(refusal);
      return;
    }
    int lastOffset = renumberRows(bytes, offset, /* isLast= */ true);
    writer.writeBytes(bytes, offset, lastOffset - offset).setSequence(sequence);
    PacketReader last = new PacketReader(bytes, bytes.length);
    last.skip(lastOffset + HEADER_LENGTH);
    int marker = last.readInt1();
    if (marker == Marker.ERROR) {
      errorNumber = last.readInt2();
      connection.onErrorForwarded(
          errorNumber,
          Arrays.copyOfRange(
              bytes, Math.min(bytes.length, last.position() + SQL_STATE_LENGTH), bytes.length));
      int payloadOffset = lastOffset + HEADER_LENGTH;
      writer
          .beginPacket()
          .writeBytes(bytes, payloadOffset, bytes.length - payloadOffset)
          .endPacket();
    } else {
      writeSuccess(marker, last, writer, isLastResult ? 0 : StatusFlag.MORE_RESULTS);
    }
    if (isLastResult) {
      isResultSet = marker == Marker.EOF;
      connection.finishForwarding(writer, marker, affectedRows);
    } else {
      sequence = writer.getSequence();
      prefix = ResultPackets.NO_BYTES;
      frameLength = 0;
      hasWritten = true;
      connection.writeResult(writer);
    }
  }

  /**
   * Ends the reply with the router's own error, or closes the connection in the middle of a row.
   */
  public void sendError(SqlException error) {
    errorNumber = error.error().number();
    if (headerByteCount > 0 || frameLength == ResultPackets.MAX_FRAME_LENGTH) {
      connection.abortReply();
    } else if (columnCheck != null
        && error.equals(refusal)
        && !hasWritten
        && error.error() == SqlError.SCHEMA_MISMATCH) {
      connection.closeWithError(error);
    } else {
      if (hasWritten) {
        connection.setReplySequence(sequence);
      }
      connection.sendError(error);
    }
  }

  /** Returns whether the rest of the reply will be discarded for an error. */
  public boolean isRefused() {
    return refusal != null;
  }

  /** Returns the number of rows that the reply has had, or -1 unless it is a complete result. */
  public long getRowCount() {
    return isResultSet ? rowCount : -1;
  }

  public int getWarningCount() {
    return warningCount;
  }

  /** Returns 0 unless the reply has ended with an error. */
  public int getErrorNumber() {
    return errorNumber;
  }

  private byte[] joinWithPrefix(byte[] content) {
    return ResultPackets.concatenate(requireNonNull(prefix), content);
  }

  /** Returns the offset of the first row. */
  private int writeColumns(byte[] bytes, PacketWriter writer) {
    prefix = null;
    int endOffset = ResultPackets.findEndOfColumns(bytes);
    ColumnPackets columns = new ColumnPackets(bytes, ResultPackets.skipPacket(bytes, 0), endOffset);
    refusal = columnCheck == null ? connection.checkColumns(columns) : columnCheck.apply(columns);
    for (int offset = 0; offset < endOffset; offset = ResultPackets.skipPacket(bytes, offset)) {
      bytes[offset + HEADER_LENGTH - 1] = (byte) sequence++;
    }
    writer.writeBytes(bytes, 0, endOffset);
    if (!connection.deprecatesEof()) {
      writer.setSequence(sequence++);
      StatusPackets.writeEndOfRows(writer, /* deprecateEof= */ false, connection.getStatusFlags());
    }
    return endOffset;
  }

  /** Returns the offset of the reply's last packet if {@code isLast}. */
  private int renumberRows(byte[] bytes, int startOffset, boolean isLast) {
    int offset = startOffset;
    while (offset < bytes.length) {
      if (headerByteCount == 0) {
        if (isLast && ResultPackets.skipPacket(bytes, offset) == bytes.length) {
          return offset;
        }
        rowCount += frameLength == ResultPackets.MAX_FRAME_LENGTH ? 0 : 1;
        frameLength = 0;
      }
      for (; headerByteCount < HEADER_LENGTH && offset < bytes.length; offset++) {
        if (headerByteCount < HEADER_LENGTH - 1) {
          frameLength |= (bytes[offset] & 0xFF) << (Byte.SIZE * headerByteCount);
        } else {
          bytes[offset] = (byte) sequence++;
          remainingByteCount = frameLength;
        }
        headerByteCount++;
      }
      int skippedCount = Math.min(remainingByteCount, bytes.length - offset);
      offset += skippedCount;
      remainingByteCount -= skippedCount;
      if (headerByteCount == HEADER_LENGTH && remainingByteCount == 0) {
        headerByteCount = 0;
      }
    }
    if (isLast) {
      throw new MalformedDataException("the last chunk of a reply lacks its last packet");
    }
    return offset;
  }

  private void writeSuccess(int marker, PacketReader packet, PacketWriter writer, int addedFlags) {
    affectedRows = packet.readLengthEncodedInteger();
    long lastInsertId = packet.readLengthEncodedInteger();
    int status = connection.getStatusFlags() | addedFlags | (packet.readInt2() & STATEMENT_FLAGS);
    warningCount = packet.readInt2();
    writer.beginPacket().writeInt1(marker);
    if (marker == Marker.EOF && !connection.deprecatesEof()) {
      writer.writeInt2(warningCount).writeInt2(status);
    } else {
      writer.writeLengthEncodedInteger(affectedRows).writeLengthEncodedInteger(lastInsertId);
      writer.writeInt2(status).writeInt2(warningCount);
      // The changes of MySQL's own session may follow the message.
      byte[] message =
          packet.remaining() == 0 ? ResultPackets.NO_BYTES : packet.readLengthEncodedBytes();
      if (message.length > 0) {
        writer.writeLengthEncodedBytes(message);
      }
    }
    writer.endPacket();
  }
}
