package io.schemalog.binlog.source;

import static java.util.stream.Collectors.joining;

import io.schemalog.protocol.change.Gtid;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * An immutable set of GTIDs.
 *
 * @param intervals for each {@link Gtid#source}, ascending intervals that neither overlap nor touch
 */
public record GtidSet(SortedMap<String, List<Interval>> intervals) {
  public static final GtidSet EMPTY = new GtidSet(Collections.emptySortedMap());

  /** The transaction numbers from {@code first} to {@code last}, both included. */
  public record Interval(long first, long last) {
    @Override
    public String toString() {
      return first == last ? Long.toString(first) : first + "-" + last;
    }
  }

  /**
   * Parses the format of {@code gtid_executed}, in which a tag applies to the intervals after it.
   */
  public static GtidSet parse(String text) {
    SortedMap<String, List<Interval>> intervals = new TreeMap<>();
    for (String element : text.toLowerCase(Locale.ROOT).split(",", -1)) {
      String[] fields = element.strip().split(":", -1);
      String source = fields[0];
      for (int index = 1; index < fields.length; index++) {
        if (Character.isDigit(fields[index].charAt(0))) {
          String[] bounds = fields[index].split("-", -1);
          Interval interval =
              new Interval(Long.parseLong(bounds[0]), Long.parseLong(bounds[bounds.length - 1]));
          intervals.put(source, insert(intervals.getOrDefault(source, List.of()), interval));
        } else {
          source = fields[0] + ":" + fields[index];
        }
      }
    }
    return new GtidSet(Collections.unmodifiableSortedMap(intervals));
  }

  public boolean isEmpty() {
    return intervals.isEmpty();
  }

  public long countTransactions() {
    return intervals.values().stream()
        .flatMap(List::stream)
        .mapToLong(interval -> interval.last() - interval.first() + 1)
        .sum();
  }

  public boolean contains(Gtid gtid) {
    for (Interval interval : intervals.getOrDefault(gtid.source(), List.of())) {
      if (interval.first() <= gtid.number() && gtid.number() <= interval.last()) {
        return true;
      }
    }
    return false;
  }

  public boolean containsAll(GtidSet other) {
    return other.subtract(this).isEmpty();
  }

  public GtidSet add(Gtid gtid) {
    SortedMap<String, List<Interval>> result = new TreeMap<>(intervals);
    result.put(
        gtid.source(),
        insert(
            intervals.getOrDefault(gtid.source(), List.of()),
            new Interval(gtid.number(), gtid.number())));
    return new GtidSet(Collections.unmodifiableSortedMap(result));
  }

  /** Adds {@code last}, and the {@code precedingCount} numbers before it. */
  public GtidSet addRange(Gtid last, long precedingCount) {
    Interval range = new Interval(last.number() - precedingCount, last.number());
    return precedingCount == 0
        ? add(last)
        : addAll(new GtidSet(new TreeMap<>(Map.of(last.source(), List.of(range)))));
  }

  public GtidSet addAll(GtidSet other) {
    SortedMap<String, List<Interval>> result = new TreeMap<>(intervals);
    other.intervals.forEach((source, added) -> {
      for (Interval interval : added) {
        result.put(source, insert(result.getOrDefault(source, List.of()), interval));
      }
    });
    return new GtidSet(Collections.unmodifiableSortedMap(result));
  }

  public GtidSet intersect(GtidSet other) {
    return subtract(subtract(other));
  }

  /** Returns the transactions that originated on the server {@code uuid}, with any tag. */
  public GtidSet selectOrigin(String uuid) {
    return new GtidSet(intervals.subMap(uuid, uuid + Character.MAX_VALUE));
  }

  /** Returns a superset in which a source with more than {@code maxCount} intervals has no gaps. */
  public GtidSet limitIntervals(int maxCount) {
    SortedMap<String, List<Interval>> result = new TreeMap<>(intervals);
    result.replaceAll((_, all) ->
        all.size() <= maxCount
            ? all
            : List.of(new Interval(all.getFirst().first(), all.getLast().last())));
    return new GtidSet(Collections.unmodifiableSortedMap(result));
  }

  /** Returns each source's transactions up to its last in this set. */
  public GtidSet addPredecessors() {
    SortedMap<String, List<Interval>> result = new TreeMap<>(intervals);
    result.replaceAll((_, all) -> List.of(new Interval(1, all.getLast().last())));
    return new GtidSet(Collections.unmodifiableSortedMap(result));
  }

  public GtidSet remove(Gtid gtid) {
    return subtract(EMPTY.add(gtid));
  }

  /** Returns the transactions that a server without tagged GTIDs can have, and can be told of. */
  public GtidSet removeTagged() {
    SortedMap<String, List<Interval>> untagged = new TreeMap<>(intervals);
    untagged.keySet().removeIf(source -> source.contains(":"));
    return new GtidSet(untagged);
  }

  public GtidSet subtract(GtidSet other) {
    SortedMap<String, List<Interval>> result = new TreeMap<>();
    for (Map.Entry<String, List<Interval>> entry : intervals.entrySet()) {
      List<Interval> remaining = new ArrayList<>();
      for (Interval interval : entry.getValue()) {
        addDifference(interval, other.intervals.getOrDefault(entry.getKey(), List.of()), remaining);
      }
      if (!remaining.isEmpty()) {
        result.put(entry.getKey(), List.copyOf(remaining));
      }
    }
    return new GtidSet(Collections.unmodifiableSortedMap(result));
  }

  private static void addDifference(
      Interval interval, List<Interval> removed, List<Interval> result) {
    long first = interval.first();
    for (Interval gap : removed) {
      if (gap.last() >= first && gap.first() <= interval.last()) {
        if (gap.first() > first) {
          result.add(new Interval(first, gap.first() - 1));
        }
        first = gap.last() + 1;
      }
    }
    if (first <= interval.last()) {
      result.add(new Interval(first, interval.last()));
    }
  }

  private static List<Interval> insert(List<Interval> intervals, Interval added) {
    List<Interval> result = new ArrayList<>(intervals.size() + 1);
    Interval merged = added;
    int mergedIndex = 0;
    for (Interval interval : intervals) {
      if (interval.last() + 1 < merged.first()) {
        result.add(interval);
        mergedIndex++;
      } else if (merged.last() + 1 < interval.first()) {
        result.add(interval);
      } else {
        merged =
            new Interval(
                Math.min(interval.first(), merged.first()),
                Math.max(interval.last(), merged.last()));
      }
    }
    result.add(mergedIndex, merged);
    return Collections.unmodifiableList(result);
  }

  /** Returns the text that {@link #parse} and MySQL read. */
  @Override
  public String toString() {
    return intervals.entrySet().stream()
        .map(entry ->
            entry.getValue().stream()
                .map(Interval::toString)
                .collect(joining(":", entry.getKey() + ":", "")))
        .collect(joining(","));
  }
}
