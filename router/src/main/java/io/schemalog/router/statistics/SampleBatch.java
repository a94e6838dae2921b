package io.schemalog.router.statistics;

import io.schemalog.sql.parser.StatementDigest;
import org.jspecify.annotations.Nullable;

/** Finished statements on their way from a query loop to the aggregating thread. Reused. */
final class SampleBatch {
  static final int CAPACITY = 4096;

  final StatementDigest[] digests = new StatementDigest[CAPACITY];
  final @Nullable String[] templateTables = new String[CAPACITY];

  /** Only of failed and slow statements. */
  final StatementTrace.@Nullable Client[] clients = new StatementTrace.Client[CAPACITY];

  /** Each digest's id with its table. */
  final long[] ids = new long[CAPACITY];

  final long[] endNanos = new long[CAPACITY];

  /** As {@link Sample} packs them. */
  final long[] samples = new long[CAPACITY];

  int size;

  void addStatement(
      long id,
      StatementDigest digest,
      @Nullable String table,
      long nowNanos,
      long nanos,
      int shard,
      int errorNumber,
      StatementTrace.@Nullable Client client) {
    if (client != null) {
      clients[size] = client;
    }
    addSample(id, digest, table, nowNanos, Sample.pack(nanos, shard, errorNumber, false));
  }

  void addPart(
      long id,
      StatementDigest digest,
      @Nullable String table,
      long nowNanos,
      long nanos,
      int shard,
      int errorNumber) {
    addSample(id, digest, table, nowNanos, Sample.pack(nanos, shard, errorNumber, true));
  }

  private void addSample(
      long id, StatementDigest digest, @Nullable String table, long nowNanos, long sample) {
    ids[size] = id;
    digests[size] = digest;
    templateTables[size] = table;
    endNanos[size] = nowNanos;
    samples[size++] = sample;
  }

  /**
   * Leaves the digests and tables, since each store of a reference runs the collector's barrier.
   */
  void clear() {
    for (int index = 0; index < size; index++) {
      if (clients[index] != null) {
        clients[index] = null;
      }
    }
    size = 0;
  }
}
