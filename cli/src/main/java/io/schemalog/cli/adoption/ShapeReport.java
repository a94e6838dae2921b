package io.schemalog.cli.adoption;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.schemalog.catalog.SqlException;
import io.schemalog.router.session.mysql.RoutingPreview;
import io.schemalog.sql.parser.StatementDigest;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Counts the logged statements of each shape and outcome, in bounded memory. Any thread may add.
 */
final class ShapeReport {
  private static final int MAX_GROUP_COUNT = 100_000;
  private static final StatementDigest OTHER_SHAPES = StatementDigest.ofLabel("(further shapes)");
  private static final String REFUSED = "refused";

  /** In the order of the report. */
  private static final List<String> OUTCOMES =
      Stream.concat(
              Stream.of(REFUSED),
              Stream.of(RoutingPreview.Route.values()).map(ShapeReport::formatRoute))
          .toList();

  /** {@code errorNumber} is 0 unless the statement is refused. */
  private record Key(long shapeId, String outcome, int errorNumber) {}

  /** The statements of one key. The reason and the place are those of the first. */
  private static final class Group {
    final Key key;
    final String shape;
    final String file;
    @Nullable String reason;
    long lineNumber;
    long count;

    Group(Key key, String shape, @Nullable String reason, String file, long lineNumber) {
      this.key = key;
      this.shape = shape;
      this.reason = reason;
      this.file = file;
      this.lineNumber = lineNumber;
    }
  }

  private final Map<Key, Group> groups = new HashMap<>();
  private final Map<String, Long> skippedCounts = new TreeMap<>();

  void addAccepted(
      StatementDigest shape, RoutingPreview.Route route, String file, long lineNumber) {
    add(shape, OUTCOMES.get(route.ordinal() + 1), null, file, lineNumber);
  }

  void addRefused(StatementDigest shape, SqlException refusal, String file, long lineNumber) {
    add(shape, REFUSED, refusal, file, lineNumber);
  }

  /** {@code cause} completes "Skipped N statements". */
  synchronized void addSkipped(String cause) {
    skippedCounts.merge(
        skippedCounts.size() < MAX_GROUP_COUNT ? cause : "for further causes", 1L, Long::sum);
  }

  long countStatements() {
    return groups.values().stream().mapToLong(group -> group.count).sum();
  }

  long countRefused() {
    return countStatements(REFUSED);
  }

  /** Prints every refused shape, and the {@code limit} most frequent of each other outcome. */
  void print(int limit) {
    long totalCount = countStatements();
    System.out.printf(Locale.ROOT, "Statements: %,d%n", totalCount);
    skippedCounts.forEach(
        (cause, count) -> System.out.printf(Locale.ROOT, "  skipped %,d %s%n", count, cause));
    for (String outcome : OUTCOMES) {
      List<Group> selected = listGroups(outcome);
      if (selected.isEmpty()) {
        continue;
      }
      long count = countStatements(outcome);
      System.out.printf(
          Locale.ROOT,
          "%n%s: %,d (%.1f%%) in %,d shape(s)%n",
          outcome,
          count,
          100.0 * count / totalCount,
          selected.size());
      int printedCount =
          outcome.equals(REFUSED) ? selected.size() : Math.min(limit, selected.size());
      for (Group group : selected.subList(0, printedCount)) {
        System.out.printf(Locale.ROOT, "%,11d  %s%n", group.count, group.shape);
        if (group.reason != null) {
          System.out.printf(
              "%11s  %s:%d: error %d: %s%n",
              "",
              group.file,
              group.lineNumber,
              group.key.errorNumber,
              group.reason.replaceAll("\\p{Cntrl}", " "));
        }
      }
      if (printedCount < selected.size()) {
        System.out.printf(
            Locale.ROOT, "%11s  and %,d more shape(s)%n", "", selected.size() - printedCount);
      }
    }
  }

  void addJson(ObjectNode json) {
    ObjectNode counts = json.putObject("counts");
    skippedCounts.forEach(json.putObject("skipped")::put);
    ArrayNode shapes = json.putArray("shapes");
    for (String outcome : OUTCOMES) {
      counts.put(outcome, countStatements(outcome));
      for (Group group : listGroups(outcome)) {
        ObjectNode shape =
            shapes
                .addObject()
                .put("outcome", outcome)
                .put("count", group.count)
                .put("shape", group.shape)
                .put("file", group.file)
                .put("line", group.lineNumber);
        if (group.reason != null) {
          shape.put("error", group.key.errorNumber).put("reason", group.reason);
        }
      }
    }
  }

  private synchronized void add(
      StatementDigest shape,
      String outcome,
      @Nullable SqlException refusal,
      String file,
      long lineNumber) {
    Key key = new Key(shape.id(), outcome, refusal == null ? 0 : refusal.error().number());
    Group group = groups.get(key);
    if (group == null && groups.size() >= MAX_GROUP_COUNT && !shape.equals(OTHER_SHAPES)) {
      add(OTHER_SHAPES, outcome, refusal, file, lineNumber);
      return;
    } else if (group == null) {
      group =
          new Group(
              key, shape.text(), refusal == null ? null : refusal.getMessage(), file, lineNumber);
      groups.put(key, group);
    } else if (lineNumber < group.lineNumber && file.equals(group.file)) {
      group.lineNumber = lineNumber;
      group.reason = refusal == null ? null : refusal.getMessage();
    }
    group.count++;
  }

  private long countStatements(String outcome) {
    return listGroups(outcome).stream().mapToLong(group -> group.count).sum();
  }

  private List<Group> listGroups(String outcome) {
    return groups.values().stream()
        .filter(group -> group.key.outcome.equals(outcome))
        .sorted(
            Comparator.<Group>comparingLong(group -> -group.count)
                .thenComparing(group -> group.shape))
        .toList();
  }

  private static String formatRoute(RoutingPreview.Route route) {
    return route.name().toLowerCase(Locale.ROOT);
  }
}
