package io.schemalog.router.web;

import static io.schemalog.router.web.monitor.Problem.formatShards;

import io.schemalog.protocol.cluster.ShardRanges;
import io.schemalog.protocol.statistics.ErrorCause;
import io.schemalog.protocol.statistics.Failures;
import io.schemalog.router.web.monitor.Problem;
import io.schemalog.router.web.monitor.Problem.Severity;
import io.schemalog.router.web.monitor.Problem.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Finds the errors that clients are getting, and that are not part of an application's routine. */
final class StatementProblems {
  /** An error that has not recurred for this long is over. */
  static final long MAX_AGE_MILLIS = 15_000;

  private static final int MIN_COUNT = 10;

  /** Duplicate keys and deadlocks are routine, unless they hit this share of their shapes. */
  private static final double MIN_ROUTINE_SHARE = 0.1;

  private static final int MIN_ROUTINE_COUNT = 100;
  private static final int MAX_DETAIL_COUNT = 20;

  private StatementProblems() {}

  /** Returns one problem for each error number. {@code failures} has the most frequent first. */
  static List<Problem> findStatementProblems(List<Failures> failures, long windowMillis) {
    List<Problem> problems = new ArrayList<>();
    failures.stream()
        .filter(group -> group.ageMillis() <= MAX_AGE_MILLIS)
        .filter(group ->
            !isRoutine(ErrorCause.of(group.getErrorNumber()))
                || group.count() >= MIN_ROUTINE_SHARE * group.shapeCount())
        .collect(Collectors.groupingBy(Failures::getErrorNumber, TreeMap::new, Collectors.toList()))
        .forEach((number, groups) -> {
          ErrorCause cause = ErrorCause.of(number);
          long count = groups.stream().mapToLong(Failures::count).sum();
          if (cause == ErrorCause.STORAGE
              || count >= (isRoutine(cause) ? MIN_ROUTINE_COUNT : MIN_COUNT)) {
            problems.add(createProblem(number, count, groups, windowMillis));
          }
        });
    return problems;
  }

  private static boolean isRoutine(ErrorCause cause) {
    return cause == ErrorCause.STATEMENT || cause == ErrorCause.CONFLICT;
  }

  private static Problem createProblem(
      int number, long count, List<Failures> groups, long windowMillis) {
    ErrorCause cause = ErrorCause.of(number);
    List<String> tables =
        groups.stream().flatMap(group -> group.tables().stream()).distinct().toList();
    List<Step> steps = new ArrayList<>();
    steps.add(
        tables.size() == 1
            ? Step.of("See the statements", "statements", "--table", tables.getFirst())
            : Step.of("See the statements", "statements", "--sort", "errors"));
    switch (cause) {
      case SCHEMA -> steps.add(Step.of("Find the change to revert", "rollout", "list"));
      case STORAGE -> steps.add(Step.of("Find the shard's servers, and free space", "status"));
      case OUTAGE, TIMEOUT -> steps.add(Step.of("Check the shards", "status"));
      case CONFLICT, STATEMENT -> {}
    }
    return new Problem(
        "errors-" + number,
        cause == ErrorCause.SCHEMA || cause == ErrorCause.STORAGE
            ? Severity.CRITICAL
            : Severity.WARNING,
        String.format(
            Locale.ROOT,
            "%,d %s got error %s%s",
            count,
            count == 1 ? "statement" : "statements",
            ErrorCause.describeError(number),
            switch (tables.size()) {
              case 0 -> "";
              case 1 -> " on " + tables.getFirst();
              default -> " on " + tables.size() + " tables";
            }),
        null,
        groups.stream()
            .limit(MAX_DETAIL_COUNT)
            .map(group -> describeFailures(group, windowMillis))
            .toList(),
        steps,
        tables.isEmpty() ? Map.of() : Map.of("table", tables.getFirst()));
  }

  private static String describeFailures(Failures group, long windowMillis) {
    return String.format(
        Locale.ROOT,
        "%,d in the last %d s%s. The latest, from %s: %s",
        group.count(),
        windowMillis / 1000,
        group.shards().isEmpty()
            ? ""
            : ", on " + formatShards(ShardRanges.format(group.listShards())),
        group.latest().client(),
        group.latest().statement());
  }
}
