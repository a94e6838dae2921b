package io.schemalog.agent.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.SchemaChange;
import io.schemalog.catalog.TableChange;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TableVersion;
import io.schemalog.catalog.history.SchemaHistory;
import io.schemalog.catalog.identity.TableIdentity;
import io.schemalog.catalog.identity.TableLineages;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The migration of a checkpoint that has no table lineages. */
final class ShardLineagesTest {
  private static final TableDefinition TABLE = TableDefinition.of(List.of(), List.of());

  private SchemaHistory history = SchemaHistory.empty(0);
  private Timeline timeline = Timeline.EMPTY;
  private TableLineages expected = TableLineages.EMPTY;

  @Test
  void timelineGivesTheLineagesOfPrunedAndRetainedChanges() {
    createTable("live");
    createTable("shadow");
    swapTables();
    createTable("live");
    apply(new TableChange.Drop("shadow", getIndex("shadow")));
    createTable("shadow");
    prune(Long.MAX_VALUE);
    swapTables();

    TableLineages migrated =
        ShardLineages.migrate(timeline, history).initialize(timeline, 100).tables();

    for (String table : List.of("live", "shadow")) {
      assertThat(migrated.getIdentity(table)).isEqualTo(expected.getIdentity(table));
      assertThat(migrated.getIdentity(table).partners()).hasSize(1);
    }
  }

  @Test
  void evictedShardConflictsOnlyWithSwapsAfterItsInitialization() {
    createTable("live");
    createTable("shadow");
    swapTables();
    prune(0);
    ShardLineages migrated = ShardLineages.migrate(timeline, history).initialize(timeline, 35);
    TableIdentity unswapped = migrated.tables().getIdentity("live");
    assertThat(unswapped.conflictsWith(expected.getIdentity("live"))).isFalse();

    swapTables();
    ShardLineages swapped =
        migrated.withTables(migrated.tables().apply(history.findChange(history.knownIndex()), 1));

    assertThat(swapped.tables().getIdentity("live").conflictsWith(unswapped)).isTrue();
    assertThat(swapped.initialize(timeline, 50)).isEqualTo(swapped);
  }

  /** Truncates a table that exists. */
  private void createTable(String name) {
    apply(new TableChange.Create(name, getIndex(name), TABLE));
  }

  private void swapTables() {
    apply(
        new TableChange.Alter("live", getIndex("live"), "shadow", TABLE, List.of()),
        new TableChange.Alter("shadow", getIndex("shadow"), "live", TABLE, List.of()));
  }

  private long getIndex(String name) {
    TableVersion version = history.findCurrent(name);
    return version == null ? TableChange.ABSENT : version.index();
  }

  private void apply(TableChange... tables) {
    long index = history.knownIndex() + 1;
    history =
        history.apply(
            new SchemaChange("c" + index, "", "r" + index, List.of(tables)),
            new LogPosition(0, 1, index));
    timeline = timeline.addChange(index, 10 * index);
    expected = expected.apply(history.findChange(index), 10 * index);
  }

  private void prune(long maxBytes) {
    timeline = timeline.pruneThrough(history, history.knownIndex(), maxBytes);
    history = history.pruneThrough(history.knownIndex());
  }
}
