package io.schemalog.plan;

import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.row.KeyCodec;
import io.schemalog.catalog.row.RowCodec;
import io.schemalog.catalog.row.RowCursor;
import io.schemalog.catalog.value.ValueCoercion;
import io.schemalog.codec.ByteChunks;
import io.schemalog.codec.ByteWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Collects the rows of a result, applying DISTINCT, OFFSET and LIMIT in that order. Each row is in
 * the row codec, after its length. Confined to one thread.
 */
public final class ResultRows {

  /** What a buffered row occupies in the heap beside its own bytes, roughly. */
  public static final int BUFFERED_ROW_OVERHEAD = 96;

  /** A larger array would hold its thread for as long as the kernel takes to map it. */
  private static final int CHUNK_BYTES = 64 << 10;

  private final ByteWriter lastChunk = new ByteWriter(0);
  private final List<byte[]> chunks = new ArrayList<>();
  private final @Nullable KeyCodec distinctCodec;
  private final Set<ByteBuffer> distinctKeys;
  private final long limit;
  private final StatementMemory memory;
  private long remainingOffset;
  private long distinctBytes;
  private int rowCount;
  private int byteCount;

  /** Without a {@code distinctCodec}, duplicates are kept. */
  public ResultRows(
      @Nullable KeyCodec distinctCodec, long offset, long limit, StatementMemory memory) {
    this.memory = memory;
    this.distinctCodec = distinctCodec;
    this.distinctKeys = distinctCodec == null ? Set.of() : new HashSet<>();
    this.remainingOffset = offset;
    this.limit = limit;
  }

  /** Throws the error for a result that is too large if {@code byteCount} exceeds the limit. */
  public static void checkSize(long byteCount, StatementMemory memory) {
    if (byteCount > memory.getMaxStatementBytes()) {
      throw new SqlException(
          SqlError.RESULT_TOO_LARGE,
          "The result exceeds the limit of "
              + memory.getMaxStatementBytes()
              + " bytes; read it in parts, with a key range and LIMIT");
    }
  }

  /** Appends a computed value to a row as a field of {@code type}. */
  public static void writeField(@Nullable Object value, ColumnType type, ByteWriter row) {
    RowCodec.writeValue(
        value == null ? null : ValueCoercion.coerce(value, type, "(expression)"), type, row);
  }

  /** Adds a copy of the row in the given range, unless it is a duplicate or outside the limit. */
  public void addRow(byte[] array, int offset, int length) {
    if (distinctCodec != null) {
      RowCursor row = new RowCursor().reset(array, offset, length);
      checkSize(distinctCodec.computeMaxExpansion(row), memory);
      ByteWriter key = new ByteWriter(length + 16);
      distinctCodec.writeKey(row, key);
      if (!distinctKeys.add(ByteBuffer.wrap(key.toByteArray()))) {
        return;
      }
      distinctBytes += key.size() + BUFFERED_ROW_OVERHEAD;
      checkSize(distinctBytes, memory);
      memory.reserve((long) key.size() + BUFFERED_ROW_OVERHEAD);
    }
    if (remainingOffset > 0) {
      remainingOffset--;
    } else if (!isFull()) {
      checkSize((long) byteCount + length, memory);
      // The chunks may be concatenated.
      memory.reserve(2L * (length + 1));
      if (lastChunk.size() > 0 && lastChunk.size() + length > CHUNK_BYTES) {
        chunks.add(lastChunk.toByteArray());
        lastChunk.clear();
      }
      lastChunk.writeVarInt(length);
      lastChunk.writeRaw(array, offset, length);
      byteCount += ByteWriter.getVarLongLength(length) + length;
      rowCount++;
    }
  }

  public boolean isFull() {
    return rowCount >= limit;
  }

  public int rowCount() {
    return rowCount;
  }

  public int getByteCount() {
    return byteCount;
  }

  /** Returns the rows. None may be added later. */
  public ByteChunks finish() {
    if (chunks.isEmpty()) {
      return ByteChunks.wrap(lastChunk.finish());
    }
    chunks.add(lastChunk.finish());
    return new ByteChunks(chunks, byteCount);
  }
}
