package io.schemalog.kafka.shard;

import io.schemalog.catalog.value.WildcardSyntax;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Which tables of a shard have current rows in Kafka.
 *
 * @param globs the property tables; empty before the first start, and in an offset of release 0.4.0
 * @param formerGlobs those that have left it, whose tables may have rows in sinks
 * @param unsentGlobs select the tables whose existing rows are not in Kafka yet
 * @param staleTables the tables whose rows DDL has changed since they were sent
 */
public record TableSelection(
    List<String> globs,
    List<String> formerGlobs,
    List<String> unsentGlobs,
    List<String> staleTables) {
  public static final TableSelection EMPTY = of(List.of());

  /** Bounds an offset. Beyond it, every table counts as formerly selected. */
  private static final int MAX_FORMER_GLOB_COUNT = 1000;

  public static TableSelection of(List<String> globs) {
    return new TableSelection(globs, List.of(), List.of(), List.of());
  }

  /**
   * Returns the state once the property tables is {@code newGlobs}.
   *
   * @param isAccepted whether the sinks of a table or glob themselves keep its existing rows
   *     current
   * @throws IllegalArgumentException if a table may return, since its deletes meanwhile are unknown
   */
  public TableSelection withGlobs(List<String> newGlobs, Predicate<String> isAccepted) {
    if (globs.isEmpty()) {
      return of(newGlobs);
    }
    GlobSet previous = new GlobSet(globs);
    GlobSet next = new GlobSet(newGlobs);
    GlobSet former = new GlobSet(formerGlobs);
    List<String> added = removeMatching(newGlobs, previous::coversGlob);
    for (String glob : removeMatching(added, isAccepted)) {
      List<String> returning =
          removeMatching(former.listOverlapping(glob), isAccepted.or(previous::coversGlob));
      if (!returning.isEmpty()) {
        throw new IllegalArgumentException(
            "tables selects '%s' again, which overlaps the former %s, so its sinks may have rows that were deleted meanwhile. Mirror it under a new topic.prefix; or empty the sinks of the tables that return, and add it to accept.ddl.changes"
                .formatted(glob, returning));
      }
    }
    List<String> departed = removeMatching(concatDistinct(formerGlobs, globs), next::coversGlob);
    return new TableSelection(
        newGlobs,
        departed.size() > MAX_FORMER_GLOB_COUNT ? List.of("*") : departed,
        concatDistinct(next.restrictGlobs(unsentGlobs), added),
        removeMatching(next.restrictGlobs(staleTables), isAccepted));
  }

  /** Returns the globs of the tables whose rows must be sent. */
  public List<String> listRefreshGlobs() {
    return concatDistinct(unsentGlobs, staleTables);
  }

  boolean isUnsent(String table) {
    return unsentGlobs.stream().anyMatch(glob -> WildcardSyntax.GLOB.matches(glob, table));
  }

  public TableSelection withUnsentGlobs(List<String> added) {
    return new TableSelection(globs, formerGlobs, concatDistinct(unsentGlobs, added), staleTables);
  }

  public TableSelection withStaleTables(List<String> added) {
    return new TableSelection(globs, formerGlobs, unsentGlobs, concatDistinct(staleTables, added));
  }

  TableSelection withoutRefreshGlobs(List<String> sent) {
    Predicate<String> isSent = Set.copyOf(sent)::contains;
    return new TableSelection(
        globs,
        formerGlobs,
        removeMatching(unsentGlobs, isSent),
        removeMatching(staleTables, isSent));
  }

  private static List<String> concatDistinct(List<String> first, List<String> second) {
    return Stream.concat(first.stream(), second.stream()).distinct().toList();
  }

  private static List<String> removeMatching(List<String> list, Predicate<String> isRemoved) {
    return list.stream().filter(isRemoved.negate()).toList();
  }
}
