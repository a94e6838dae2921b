package io.schemalog.server.execution;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.plan.StatementMemory;
import java.util.ArrayList;
import java.util.List;

/** The keys that one statement must lock, within the limit on a transaction's size. */
final class RowLocks {
  /** The heap that a locked row takes beyond its key and images. */
  private static final int ROW_OVERHEAD_BYTES = 128;

  private final StatementMemory memory;
  private final List<byte[]> keys = new ArrayList<>(1);
  private long byteCount;

  RowLocks(StatementMemory memory) {
    this.memory = memory;
  }

  /** Throws error 1197 if {@code byteCount} exceeds what one statement may write or lock. */
  static void checkSize(long byteCount, StatementMemory memory) {
    if (byteCount > memory.getMaxStatementBytes()) {
      throw new SqlException(
          SqlError.TRANSACTION_TOO_LARGE,
          "The statement's row changes and locks exceed the limit of %d bytes; write them in parts, with a key range or LIMIT"
              .formatted(memory.getMaxStatementBytes()));
    }
  }

  /** Adds the key of a row whose before and after images have {@code imageBytes} in all. */
  void addKey(byte[] key, long imageBytes) {
    long rowBytes = ROW_OVERHEAD_BYTES + key.length + imageBytes;
    byteCount += rowBytes;
    checkSize(byteCount, memory);
    memory.reserve(rowBytes);
    keys.add(key);
  }

  List<byte[]> getKeys() {
    return keys;
  }
}
