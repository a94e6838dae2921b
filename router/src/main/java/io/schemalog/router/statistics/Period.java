package io.schemalog.router.statistics;

import io.netty.util.collection.LongObjectHashMap;
import io.schemalog.protocol.statistics.Execution;
import io.schemalog.protocol.statistics.Failures;
import io.schemalog.protocol.statistics.LatencyDistribution;
import io.schemalog.protocol.statistics.Summary;
import io.schemalog.sql.parser.StatementDigest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The statistics of one minute. Once its shapes have taken seven eighths of its memory, further
 * ones are counted under their first table, and once it is full, under no table.
 */
final class Period {
  static final Duration LENGTH = Duration.ofMinutes(1);
  static final StatementDigest OTHER_STATEMENTS = StatementDigest.ofLabel("(other statements)");

  /** Estimates an entry with a wide distribution and a slow execution, without its text. */
  private static final int ENTRY_BYTES = 500;

  private static final int SET_ELEMENT_BYTES = 48;
  private static final int MAX_FAILURE_KEY_COUNT = 1000;

  /** The executions of one shape. */
  static final class Entry {
    final StatementDigest digest;
    final int tag;
    private final LatencyDistribution latency = new LatencyDistribution();
    private long errorCount;
    private long totalMicros;

    Entry(StatementDigest digest) {
      this.digest = digest;
      this.tag = RecentSamples.computeTag(digest);
    }

    void addSample(long sample) {
      latency.addLatency(Sample.getMicros(sample));
      totalMicros += Sample.getMicros(sample);
      errorCount += Sample.getErrorNumber(sample) == 0 ? 0 : 1;
    }

    /** The result shares this entry's distribution, so it is only to be summed. */
    Summary summarize(double windowSeconds) {
      return new Summary(
          digest.id(),
          digest.text(),
          digest.tables(),
          latency.getCount() / windowSeconds,
          errorCount,
          totalMicros,
          latency);
    }
  }

  /** The shapes on one table. */
  record Table(long id, String name, List<Entry> entries) {
    static long computeId(String name) {
      return StatementDigest.hashText(0, name);
    }
  }

  private record FailureKey(List<String> tables, int errorNumber) {}

  private static final class FailureCount {
    final BitSet shards = new BitSet();
    final Set<Entry> shapes = new HashSet<>();
    long count;
    Execution latest;

    FailureCount(Execution first) {
      latest = first;
    }

    Failures summarize(List<String> tables) {
      long shapeCount = shapes.stream().mapToLong(shape -> shape.latency.getCount()).sum();
      return new Failures(
          tables,
          count,
          Math.max(count, shapeCount),
          (BitSet) shards.clone(),
          latest,
          Math.max(0, System.currentTimeMillis() - latest.getEndMillis()));
    }
  }

  final long startNanos;
  final Entry total = new Entry(OTHER_STATEMENTS);

  /** The slowest execution of each shape that has had a slow one. */
  final Map<Entry, Execution> slowest = new HashMap<>();

  /** Once the period has ended, the highest of its lines for the latest kinds of query. */
  final Map<List<Object>, List<Long>> cachedCandidates = new HashMap<>();

  private final long maxBytes;
  private final LongObjectHashMap<Entry> entries = new LongObjectHashMap<>();
  private final Map<Long, Table> tables = new HashMap<>();
  private final Map<FailureKey, FailureCount> failures = new HashMap<>();
  private long usedBytes;

  Period(long startNanos, long maxBytes) {
    this.startNanos = startNanos;
    this.maxBytes = maxBytes;
  }

  @Nullable Entry findEntry(long id) {
    return entries.get(id);
  }

  /** Returns the entry that counts {@code digest}, which has its tables. */
  Entry findOrAddEntry(StatementDigest digest) {
    Entry entry = findOrAddEntry(digest, maxBytes / 8 * 7);
    if (entry == null && !digest.tables().isEmpty()) {
      entry = findOrAddEntry(OTHER_STATEMENTS.forTable(digest.tables().getFirst()), maxBytes);
    }
    return entry != null
        ? entry
        : entries.computeIfAbsent(OTHER_STATEMENTS.id(), _ -> new Entry(OTHER_STATEMENTS));
  }

  private @Nullable Entry findOrAddEntry(StatementDigest digest, long limitBytes) {
    Entry entry = entries.get(digest.id());
    if (entry == null && usedBytes < limitBytes) {
      entry = new Entry(digest);
      entries.put(digest.id(), entry);
      for (String name : digest.tables()) {
        tables
            .computeIfAbsent(Table.computeId(name), id -> new Table(id, name, new ArrayList<>(2)))
            .entries()
            .add(entry);
      }
      usedBytes += ENTRY_BYTES + 2L * digest.text().length() + 64L * digest.tables().size();
    }
    return entry;
  }

  void addFailure(Entry shape, List<String> tables, Execution execution) {
    FailureKey key = new FailureKey(tables, execution.errorNumber());
    if ((failures.size() >= MAX_FAILURE_KEY_COUNT || usedBytes >= maxBytes)
        && !failures.containsKey(key)) {
      key = new FailureKey(List.of(ErrorMetrics.OTHER_TABLES), execution.errorNumber());
    }
    FailureCount failure = failures.get(key);
    if (failure == null) {
      failure = new FailureCount(execution);
      failures.put(key, failure);
      usedBytes += ENTRY_BYTES;
    }
    if (usedBytes < maxBytes && failure.shapes.add(shape)) {
      usedBytes += SET_ELEMENT_BYTES;
    }
    failure.count++;
    failure.latest = execution;
    if (execution.shard() != Execution.NO_SHARD) {
      failure.shards.set(execution.shard());
    }
  }

  Collection<Entry> getEntries() {
    return entries.values();
  }

  Collection<Table> getTables() {
    return tables.values();
  }

  @Nullable Table findTable(long id) {
    return tables.get(id);
  }

  Stream<Failures> streamFailures() {
    return failures.entrySet().stream()
        .map(entry -> entry.getValue().summarize(entry.getKey().tables()));
  }

  long getUsedBytes() {
    return usedBytes;
  }
}
