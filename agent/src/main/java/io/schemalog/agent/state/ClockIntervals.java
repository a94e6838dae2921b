package io.schemalog.agent.state;

import io.schemalog.agent.log.ClockInterval;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The times for which lookups are refused, as disjoint intervals in ascending order. Immutable. */
public record ClockIntervals(List<ClockInterval> intervals) {
  public static final ClockIntervals EMPTY = new ClockIntervals(List.of());

  static final int MAX_INTERVAL_COUNT = 1024;

  /** Adds {@code added}. Beyond {@link #MAX_INTERVAL_COUNT}, the two closest intervals merge. */
  public ClockIntervals add(ClockInterval added) {
    List<ClockInterval> result = new ArrayList<>(intervals);
    result.removeIf(added::overlaps);
    result.add(intervals.stream().filter(added::overlaps).reduce(added, ClockInterval::span));
    result.sort(Comparator.comparingLong(ClockInterval::firstMillis));
    if (result.size() > MAX_INTERVAL_COUNT) {
      int closest =
          IntStream.range(1, result.size())
              .boxed()
              .min(
                  Comparator.comparingLong(index ->
                      result.get(index).firstMillis() - result.get(index - 1).lastMillis()))
              .orElseThrow();
      ClockInterval removed = result.remove(closest);
      result.set(closest - 1, result.get(closest - 1).span(removed));
    }
    return new ClockIntervals(List.copyOf(result));
  }

  public boolean contains(ClockInterval times) {
    return intervals.stream().anyMatch(interval -> interval.contains(times));
  }

  /** Returns the earliest interval that has one of {@code times}, or null. */
  public @Nullable ClockInterval findOverlap(ClockInterval times) {
    return intervals.stream().filter(times::overlaps).findFirst().orElse(null);
  }

  void encode(ByteWriter writer) {
    writer.writeList(intervals, ClockInterval::encode);
  }

  static ClockIntervals decode(ByteReader reader) {
    return new ClockIntervals(reader.readList(ClockInterval::decode));
  }
}
