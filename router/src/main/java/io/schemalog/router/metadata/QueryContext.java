package io.schemalog.router.metadata;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The state of the running query, which H2's callbacks find through their thread. Only {@link
 * #cancel} may be called from another thread.
 */
final class QueryContext {
  private static final ScopedValue<QueryContext> CURRENT = ScopedValue.newInstance();

  private final SchemaSnapshot snapshot;
  private final long maxResultBytes;
  private long aggregatedBytes;
  private volatile @Nullable SqlException cancellation;

  QueryContext(SchemaSnapshot snapshot, long maxResultBytes) {
    this.snapshot = snapshot;
    this.maxResultBytes = maxResultBytes;
  }

  static QueryContext getCurrent() {
    return CURRENT.get();
  }

  <T> T callAsCurrent(Supplier<T> action) {
    return ScopedValue.where(CURRENT, this).call(action::get);
  }

  SchemaSnapshot getSnapshot() {
    return snapshot;
  }

  void cancel(SqlException reason) {
    cancellation = reason;
  }

  void checkNotCancelled() {
    SqlException reason = cancellation;
    if (reason != null) {
      throw reason;
    }
  }

  /** Counts input of {@code GROUP_CONCAT}, which H2 joins in one step that cannot be cancelled. */
  void addAggregatedBytes(long byteCount) {
    aggregatedBytes += byteCount;
    checkResultSize(aggregatedBytes);
  }

  void checkResultSize(long byteCount) {
    if (byteCount > maxResultBytes) {
      throw new SqlException(
          SqlError.LIMIT_EXCEEDED,
          "The result of the information_schema query exceeds the limit of %d bytes"
              .formatted(maxResultBytes));
    }
  }
}
