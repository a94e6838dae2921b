package io.schemalog.workload.history;

import io.schemalog.protocol.control.HistoryItem;
import io.schemalog.workload.result.Measurements;
import io.schemalog.workload.result.ViolationKind;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Guarantee 1 against MySQL itself: a history has exactly the changes that survived every failover.
 */
public final class BinaryLogChecker {
  /**
   * Other statements, such as {@code DROP TABLE IF EXISTS}, are logged even if they change nothing.
   */
  private static final Pattern CERTAIN_CHANGE =
      Pattern.compile("\\b(ALTER|CREATE|RENAME) TABLE\\b");

  private BinaryLogChecker() {}

  /**
   * Compares one shard's history with its final primary.
   *
   * @param statementsByGtid the DDL of the primary's binary log since the first definitions, in
   *     order
   */
  public static void check(
      List<HistoryItem> items, SequencedMap<String, String> statementsByGtid, Measurements target) {
    List<String> saved =
        items.stream()
            .map(item -> item.origin().gtid())
            .filter(Objects::nonNull)
            .distinct()
            .toList();
    Set<String> savedSet = Set.copyOf(saved);
    List<String> logged =
        statementsByGtid.keySet().stream()
            .filter(gtid ->
                savedSet.contains(gtid)
                    || CERTAIN_CHANGE.matcher(statementsByGtid.get(gtid)).find())
            .toList();
    int index = Arrays.mismatch(saved.toArray(), logged.toArray());
    if (index >= 0) {
      target
          .getViolations()
          .add(
              ViolationKind.FORKED_HISTORY,
              "the history has %s where MySQL has %s"
                  .formatted(
                      index < saved.size() ? saved.get(index) : "nothing",
                      index < logged.size()
                          ? logged.get(index) + ", " + statementsByGtid.get(logged.get(index))
                          : "nothing"));
    }
    target.addToCounter("changes compared with MySQL's binary log", logged.size());
  }
}
