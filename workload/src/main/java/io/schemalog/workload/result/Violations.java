package io.schemalog.workload.result;

import java.time.Instant;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Counts violations and keeps the first few of each kind as evidence. Thread-safe. */
public final class Violations {
  private static final int MAX_EXAMPLES_PER_KIND = 8;

  private final Map<ViolationKind, Summary> summaries = new EnumMap<>(ViolationKind.class);

  /** The violations of one kind. */
  public record Summary(long count, List<String> examples) {
    Summary merge(Summary other) {
      return new Summary(
          count + other.count,
          Stream.concat(examples.stream(), other.examples.stream())
              .limit(MAX_EXAMPLES_PER_KIND)
              .toList());
    }
  }

  public synchronized void add(ViolationKind kind, String evidence) {
    summaries.merge(kind, new Summary(1, List.of(Instant.now() + " " + evidence)), Summary::merge);
  }

  synchronized void addAll(Map<ViolationKind, Summary> others) {
    others.forEach((kind, summary) -> summaries.merge(kind, summary, Summary::merge));
  }

  public synchronized Map<ViolationKind, Summary> getSummaries() {
    return new TreeMap<>(summaries);
  }

  public synchronized long getCount() {
    return summaries.values().stream().mapToLong(Summary::count).sum();
  }
}
