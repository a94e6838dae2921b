package io.schemalog.plan;

import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.row.RowCodec;
import io.schemalog.catalog.value.ValueCoercion;
import io.schemalog.codec.ByteWriter;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Collects the rows of a result, applying DISTINCT, OFFSET and LIMIT in that order. Each row is in
 * the row codec, after its length. Confined to one thread.
 */
public final class ResultRows {

  /** What a buffered row occupies in the heap beside its own bytes, roughly. */
  public static final int BUFFERED_ROW_OVERHEAD = 96;

  private final ByteWriter rows = new ByteWriter(0);
  private final @Nullable Set<ByteBuffer> distinctRows;
  private final long limit;
  private final StatementMemory memory;
  private long remainingOffset;
  private long distinctBytes;
  private int rowCount;

  public ResultRows(boolean distinct, long offset, long limit, StatementMemory memory) {
    this.memory = memory;
    this.distinctRows = distinct ? new HashSet<>() : null;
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
    if (distinctRows != null) {
      if (!distinctRows.add(ByteBuffer.wrap(Arrays.copyOfRange(array, offset, offset + length)))) {
        return;
      }
      distinctBytes += length + BUFFERED_ROW_OVERHEAD;
      checkSize(distinctBytes, memory);
      memory.reserve((long) length + BUFFERED_ROW_OVERHEAD);
    }
    if (remainingOffset > 0) {
      remainingOffset--;
    } else if (!isFull()) {
      checkSize((long) rows.size() + length, memory);
      // The array doubles when it is full.
      memory.reserve(2L * (length + 1));
      rows.writeVarInt(length);
      rows.writeRaw(array, offset, length);
      rowCount++;
    }
  }

  public boolean isFull() {
    return rowCount >= limit;
  }

  public int rowCount() {
    return rowCount;
  }

  public byte[] toByteArray() {
    // A single row fills the array exactly, and a full array is replaced before the next write.
    return rows.size() == rows.array().length ? rows.array() : rows.toByteArray();
  }
}
