package io.schemalog.acceptance.follow;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.catalog.LogPosition;
import io.schemalog.protocol.control.ChangeOrigin;
import io.schemalog.protocol.control.HistoryItem;
import io.schemalog.workload.load.ShardViewSample;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Each check of a run beside MySQL passes a correct record, and reports a wrong one. */
final class ShardRecordTest {
  private static final LoggedTransaction INSERT = new LoggedTransaction("a:1", false, "id");
  private static final LoggedTransaction ALTER = new LoggedTransaction("a:2", true, "c1,id");
  private static final List<LoggedTransaction> LOGGED = List.of(INSERT, ALTER);
  private static final List<HistoryItem> HISTORY =
      List.of(createItem(2, null), createItem(9, "a:2"));

  private final List<String> violations = new ArrayList<>();

  @Test
  void correctRecordHasNoViolation() {
    ShardRecord record =
        new ShardRecord(LOGGED, HISTORY, List.of(createView(2, 5), createView(9, 60)), 0);
    record.checkHistory(violations::add);
    record.checkViews(violations::add);
    record.checkStream(LOGGED, false, violations::add);
    record.checkStream(List.of(ALTER), true, violations::add);
    assertThat(violations).isEmpty();
  }

  @Test
  void lostAndMissingChangesAreReported() {
    new ShardRecord(List.of(INSERT), HISTORY, List.of(), 0).checkHistory(violations::add);
    new ShardRecord(LOGGED, HISTORY.subList(0, 1), List.of(), 0).checkHistory(violations::add);
    assertThat(violations)
        .containsExactly(
            "the history has a:2 where MySQL has nothing",
            "the history has nothing where MySQL has a:2");
  }

  @Test
  void skippedRepeatedAndMislabelledTransactionsAreReported() {
    ShardRecord record = new ShardRecord(LOGGED, HISTORY, List.of(), 0);
    record.checkStream(List.of(ALTER), false, violations::add);
    record.checkStream(List.of(INSERT, INSERT, ALTER), false, violations::add);
    record.checkStream(
        List.of(new LoggedTransaction("a:1", false, "c1,id"), ALTER), false, violations::add);
    assertThat(violations).hasSize(3);
  }

  @Test
  void staleUnsavedAndRegressingViewsAreReported() {
    List<ShardViewSample> views = List.of(createView(2, 11), createView(10, 12), createView(9, 13));
    new ShardRecord(LOGGED, HISTORY, views, 0).checkViews(violations::add);
    assertThat(violations)
        .satisfiesExactly(
            stale -> assertThat(stale).endsWith("saved over 10 s earlier"),
            unsaved -> assertThat(unsaved).endsWith("is not in the history"),
            regressing -> assertThat(regressing).endsWith("follows a view at index 10"));
  }

  private static HistoryItem createItem(long index, String gtid) {
    return new HistoryItem(
        new LogPosition(0, 1, index), 0, "item", null, "", new ChangeOrigin(null, gtid));
  }

  private static ShardViewSample createView(long index, int second) {
    long nanos = Duration.ofSeconds(second).toNanos();
    return new ShardViewSample(0, 0, 1, index, "", "", true, nanos, nanos);
  }
}
