package io.schemalog.router.statistics;

import static java.util.Objects.requireNonNull;

import io.schemalog.sql.parser.StatementDigest;
import org.jspecify.annotations.Nullable;

/**
 * Finished statements on their way from a query loop to the aggregating thread. Reused. A sample's
 * fields are adjacent, since a loop has lost each array from its cache by the next statement.
 */
final class SampleBatch {
  static final int CAPACITY = 4096;
  private static final int FIELD_COUNT = 3;

  /** For each sample: its digest's id with the table, its end, and its {@link Sample}. */
  private final long[] numbers = new long[FIELD_COUNT * CAPACITY];

  /** For each sample: its digest, a template's table, and the client of a failed or slow one. */
  private final @Nullable Object[] references = new Object[FIELD_COUNT * CAPACITY];

  int size;

  void addSample(
      long id,
      StatementDigest digest,
      @Nullable String templateTable,
      long endNanos,
      long sample,
      StatementTrace.@Nullable Client client) {
    int offset = FIELD_COUNT * size++;
    numbers[offset] = id;
    numbers[offset + 1] = endNanos;
    numbers[offset + 2] = sample;
    references[offset] = digest;
    references[offset + 1] = templateTable;
    if (client != null) {
      references[offset + 2] = client;
    }
  }

  long getId(int index) {
    return numbers[FIELD_COUNT * index];
  }

  long getEndNanos(int index) {
    return numbers[FIELD_COUNT * index + 1];
  }

  long getSample(int index) {
    return numbers[FIELD_COUNT * index + 2];
  }

  /** Returns the digest with its table. */
  StatementDigest createDigest(int index) {
    StatementDigest digest = (StatementDigest) requireNonNull(references[FIELD_COUNT * index]);
    return references[FIELD_COUNT * index + 1] instanceof String table
        ? digest.forTable(table)
        : digest;
  }

  StatementTrace.@Nullable Client findClient(int index) {
    return (StatementTrace.Client) references[FIELD_COUNT * index + 2];
  }

  /**
   * Leaves the digests and tables, since each store of a reference runs the collector's barrier.
   */
  void clear() {
    for (int index = 0; index < size; index++) {
      if (findClient(index) != null) {
        references[FIELD_COUNT * index + 2] = null;
      }
    }
    size = 0;
  }
}
