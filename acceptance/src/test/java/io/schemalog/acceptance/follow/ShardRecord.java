package io.schemalog.acceptance.follow;

import io.schemalog.protocol.control.HistoryItem;
import io.schemalog.workload.load.ShardViewSample;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * What one shard's final primary logged, and what the cluster said of it.
 *
 * @param logged the primary's transactions after the first definitions
 * @param history the shard's history, from its first definitions
 * @param views the routers' samples of this shard, each router's in order
 * @param epochNanos the value of {@link System#nanoTime} at the epoch
 */
record ShardRecord(
    List<LoggedTransaction> logged,
    List<HistoryItem> history,
    List<ShardViewSample> views,
    long epochNanos) {
  private static final Duration MAX_STALENESS = Duration.ofSeconds(10);

  /** Promise 1: the history has exactly the schema changes that survived every failover. */
  public void checkHistory(Consumer<String> violations) {
    compareLists(
        "the history",
        logged.stream().filter(LoggedTransaction::isDdl).map(LoggedTransaction::gtid).toList(),
        history.stream().skip(1).map(item -> String.valueOf(item.origin().gtid())).toList(),
        violations);
  }

  /**
   * Promise 3: a reader sees each surviving transaction once, in order, with its own columns.
   *
   * @param isFromSnapshot whether the reader began at an unknown transaction
   */
  public void checkStream(
      List<LoggedTransaction> streamed, boolean isFromSnapshot, Consumer<String> violations) {
    int firstIndex = isFromSnapshot ? Math.max(0, logged.size() - streamed.size()) : 0;
    compareLists("the stream", logged.subList(firstIndex, logged.size()), streamed, violations);
  }

  /** Promise 4: a view is a saved change, never moves backward, and is at most 10 s old. */
  public void checkViews(Consumer<String> violations) {
    Map<Integer, Long> indexesByRouter = new HashMap<>();
    NavigableMap<Long, HistoryItem> changes = new TreeMap<>();
    history.forEach(item -> changes.put(item.position().index(), item));
    for (ShardViewSample view : views) {
      Long previousIndex = indexesByRouter.put(view.routerIndex(), view.schemaIndex());
      Map.Entry<Long, HistoryItem> next = changes.higherEntry(view.schemaIndex());
      if (previousIndex != null && view.schemaIndex() < previousIndex) {
        violations.accept(view + " follows a view at index " + previousIndex);
      } else if (!changes.containsKey(view.schemaIndex())) {
        violations.accept(view + " is not in the history");
      } else if (view.connected()
          && next != null
          && Duration.ofNanos(view.sentNanos() - epochNanos)
                  .minusMillis(next.getValue().timeMillis())
                  .compareTo(MAX_STALENESS)
              > 0) {
        violations.accept(view + " lacks index " + next.getKey() + ", saved over 10 s earlier");
      }
    }
  }

  private static void compareLists(
      String subject, List<?> expected, List<?> actual, Consumer<String> violations) {
    for (int index = 0; index < Math.max(expected.size(), actual.size()); index++) {
      Object inMysql = index < expected.size() ? expected.get(index) : "nothing";
      Object found = index < actual.size() ? actual.get(index) : "nothing";
      if (!inMysql.equals(found)) {
        violations.accept(subject + " has " + found + " where MySQL has " + inMysql);
        return;
      }
    }
  }
}
