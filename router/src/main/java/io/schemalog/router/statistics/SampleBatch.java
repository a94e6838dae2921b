package io.schemalog.router.statistics;

import io.schemalog.sql.parser.StatementDigest;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Finished statements on their way from a query loop to the aggregating thread. Reused. */
final class SampleBatch {
  static final int CAPACITY = 1024;

  final StatementDigest[] digests = new StatementDigest[CAPACITY];
  final @Nullable String[] templateTables = new String[CAPACITY];

  /** Only of failed and slow statements. */
  final StatementTrace.@Nullable Client[] clients = new StatementTrace.Client[CAPACITY];

  final long[] endNanos = new long[CAPACITY];

  /** As {@link Sample} packs them. */
  final long[] samples = new long[CAPACITY];

  int size;

  void addStatement(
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
    addSample(digest, table, nowNanos, Sample.pack(nanos, shard, errorNumber, false));
  }

  void addPart(
      StatementDigest digest,
      @Nullable String table,
      long nowNanos,
      long nanos,
      int shard,
      int errorNumber) {
    addSample(digest, table, nowNanos, Sample.pack(nanos, shard, errorNumber, true));
  }

  private void addSample(
      StatementDigest digest, @Nullable String table, long nowNanos, long sample) {
    digests[size] = digest;
    templateTables[size] = table;
    endNanos[size] = nowNanos;
    samples[size++] = sample;
  }

  void clear() {
    Arrays.fill(digests, 0, size, null);
    Arrays.fill(templateTables, 0, size, null);
    Arrays.fill(clients, 0, size, null);
    size = 0;
  }
}
