package io.schemalog.server.execution;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.TypeKind;
import io.schemalog.plan.StatementMemory;
import io.schemalog.plan.WorkMeter;
import org.jspecify.annotations.Nullable;

/** The buffers that exist while a value is converted to its column's type. */
final class ConversionMemory {
  /** The normalized text is longer, and is built in a buffer that doubles. */
  private static final int BYTES_PER_JSON_CHARACTER = 5;

  private ConversionMemory() {}

  /** Reserves them, and returns the bytes for the caller to release afterwards. */
  static long reserveBuffers(@Nullable Object value, Column column, StatementMemory memory) {
    if (column.type().kind() != TypeKind.JSON) {
      return 0;
    }
    long byteCount = (long) BYTES_PER_JSON_CHARACTER * WorkMeter.measureValue(value);
    memory.reserve(byteCount);
    return byteCount;
  }
}
