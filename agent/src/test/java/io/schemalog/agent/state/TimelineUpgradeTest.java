package io.schemalog.agent.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.SchemaChange;
import io.schemalog.catalog.TableChange;
import io.schemalog.catalog.history.RolloutArchive;
import io.schemalog.catalog.history.SchemaHistory;
import io.schemalog.catalog.history.VersionLookup;
import io.schemalog.sql.ddl.DdlResolver;
import io.schemalog.sql.ddl.DdlRules;
import io.schemalog.sql.revert.Revert;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Lookups by time after a checkpoint of a release that stored no times. */
final class TimelineUpgradeTest {
  private final SchemaHistory history =
      applyDdl(
          applyDdl(SchemaHistory.empty(0), "CREATE TABLE item (id INT PRIMARY KEY)", 1),
          "ALTER TABLE item ADD a INT",
          2);

  @Test
  void replacesSavingTimesByCommitTimesOrRefuses() {
    Timeline timeline = Timeline.EMPTY.addChange(1, 100).addChange(2, 900);
    assertThat(timeline.findVersion(history, "item", 150, index -> 100 * index, 2))
        .isEqualTo(history.findVersion("item", 1));
    assertThat(timeline.findVersion(history, "item", 250, index -> 100 * index, 2))
        .isEqualTo(history.findVersion("item", 2));
    assertThat(timeline.findVersion(history, "item", 250, _ -> Timeline.UNKNOWN_TIME, 2))
        .isInstanceOf(VersionLookup.Pruned.class);
    assertThat(timeline.findVersion(history, "item", 900, _ -> Timeline.UNKNOWN_TIME, 2))
        .isEqualTo(history.findVersion("item", 2));
  }

  @Test
  void readsTimesFromLogWhileItHasThem() {
    Timeline timeline = Timeline.createWithoutTimes(history).boundUnknownTimes(900);
    assertThat(timeline.findVersion(history, "item", 50, index -> 100 * index))
        .isInstanceOf(VersionLookup.Absent.class);
    assertThat(timeline.findVersion(history, "item", 150, index -> 100 * index))
        .isEqualTo(history.findVersion("item", 1));
    assertThat(timeline.findVersion(history, "item", 150, _ -> Timeline.UNKNOWN_TIME))
        .isInstanceOf(VersionLookup.Pruned.class);
    assertThat(timeline.findVersion(history, "item", 900, _ -> Timeline.UNKNOWN_TIME))
        .isEqualTo(history.findVersion("item", 2));
  }

  @Test
  void refusesPeriodThatEarlierReleasePruned() {
    SchemaHistory pruned = history.pruneThrough(2);
    Timeline timeline = Timeline.createWithoutTimes(pruned).boundUnknownTimes(900);
    assertThat(timeline.findLastEvicted()).isEqualTo(history.schemaPosition());
    assertThat(timeline.findVersion(pruned, "item", 150, _ -> Timeline.UNKNOWN_TIME))
        .isInstanceOf(VersionLookup.Pruned.class);
    assertThat(timeline.findVersion(pruned, "item", 900, _ -> Timeline.UNKNOWN_TIME))
        .isEqualTo(history.findVersion("item", 2));
  }

  @Test
  void restoresTruncationsThatEarlierReleaseDidNotArchive() {
    SchemaHistory later = applyDdl(history, "ALTER TABLE item ADD b INT", 3, "r1");
    RolloutArchive archive = RolloutArchive.EMPTY.addThrough(later, 3);
    for (String ddl : List.of("TRUNCATE item", "ALTER TABLE item ADD c INT", "TRUNCATE item")) {
      later = applyDdl(later, ddl, later.knownIndex() + 1);
    }
    Timeline timeline = Timeline.EMPTY.pruneThrough(later, 6, Long.MAX_VALUE);
    SchemaHistory pruned = later.pruneThrough(6);

    RolloutArchive restored = timeline.restoreTruncations(archive, pruned);

    assertThat(planRevert(archive, pruned).conflicts()).hasSize(1);
    assertThat(planRevert(restored, pruned).changes().getFirst().statements())
        .containsExactly("ALTER TABLE `item` DROP COLUMN `b`");
    assertThat(timeline.restoreTruncations(restored, pruned)).isSameAs(restored);
  }

  private static Revert planRevert(RolloutArchive archive, SchemaHistory history) {
    return Revert.plan(
        "r1",
        archive.listChangesSince(history, "r1"),
        history.getVersionsAt(history.knownIndex()),
        DdlRules.forCluster(1),
        Instant.EPOCH);
  }

  private static SchemaHistory applyDdl(SchemaHistory history, String ddl, long index) {
    return applyDdl(history, ddl, index, null);
  }

  private static SchemaHistory applyDdl(
      SchemaHistory history, String ddl, long index, String rolloutId) {
    List<TableChange> tables =
        DdlResolver.parse(ddl, DdlRules.forCluster(1))
            .resolve(history.getVersionsAt(history.knownIndex()), Instant.EPOCH);
    return history.apply(
        new SchemaChange("change" + index, ddl, rolloutId, tables), new LogPosition(0, 1, index));
  }
}
