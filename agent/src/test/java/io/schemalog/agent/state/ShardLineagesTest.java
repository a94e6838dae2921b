package io.schemalog.agent.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.SchemaChange;
import io.schemalog.catalog.TableChange;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TableVersion;
import io.schemalog.catalog.history.RolloutArchive;
import io.schemalog.catalog.history.SchemaHistory;
import io.schemalog.catalog.identity.TableIdentity;
import io.schemalog.catalog.identity.TableLineages;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The migration of a checkpoint that has no table lineages. */
final class ShardLineagesTest {
  private static final TableDefinition TABLE = TableDefinition.of(List.of(), List.of());
  private static final List<String> NAMES = List.of("live", "shadow");

  private final Shard first = new Shard();
  private final Shard second = new Shard();
  private final List<Shard> shards = List.of(first, second);
  private long nowMillis;

  @BeforeEach
  void createTables() {
    shards.forEach(shard -> NAMES.forEach(shard::createTable));
  }

  @Test
  void timelineGivesTheLineagesOfPrunedAndRetainedChanges() {
    first.swapTables("r1");
    first.createTable("live");
    first.apply("r2", new TableChange.Drop("shadow", first.getIndex("shadow")));
    first.createTable("shadow");
    first.prune(Long.MAX_VALUE);
    first.swapTables("r3");
    TableLineages expected = first.lineages.tables();

    first.upgrade();

    for (String table : NAMES) {
      assertThat(first.getIdentity(table)).isEqualTo(expected.getIdentity(table));
      assertThat(first.getIdentity(table).partners()).hasSize(1);
    }
  }

  /** An eviction count of -1 keeps the whole history, and any other evicts that many swaps. */
  @ParameterizedTest
  @CsvSource({"0, 0", "-1, 0", "0, -1", "1, 2", "2, 1", "-1, 1", "11, -1", "11, 10", "11, 11"})
  void unfinishedSwapConflictsUntilItEnds(int firstEvictedCount, int secondEvictedCount) {
    for (int count = 0; count < 12; count++) {
      if (count == firstEvictedCount) {
        first.evictChanges();
      }
      if (count == secondEvictedCount) {
        second.evictChanges();
      }
      second.swapTables("r" + count);
      first.swapTables("r" + count);
    }
    first.swapTables("unfinished");
    shards.forEach(Shard::upgrade);
    assertConflict(true);

    second.swapTables("unfinished");
    assertConflict(false);
  }

  @ParameterizedTest
  @NullSource
  @ValueSource(strings = "r1")
  void onlySwapAfterAnEvictionConflictsUntilItEnds(@Nullable String rolloutId) {
    for (Shard shard : shards) {
      shard.evictChanges();
      shard.createTable("other");
    }
    first.swapTables(rolloutId);
    shards.forEach(Shard::upgrade);
    assertConflict(true);

    second.swapTables(rolloutId);
    assertConflict(false);
    first.swapTables(null);
    assertConflict(true);
    second.swapTables(null);
    assertConflict(false);
  }

  @Test
  void archiveShowsAnEvictedSwapOfAnUnfinishedRollout() {
    first.swapTables("r1");
    shards.forEach(shard -> shard.prune(0));
    shards.forEach(Shard::upgrade);
    assertConflict(true);

    second.swapTables("r1");
    assertConflict(false);
  }

  @Test
  void secondSwapOfOneRolloutDiffersFromItsFirst() {
    first.swapTables("r1");
    first.swapTables("r1");
    second.swapTables("r1");
    shards.forEach(shard -> shard.prune(0));
    shards.forEach(Shard::upgrade);

    assertConflict(true);
  }

  @Test
  void missedSwapConflictsAfterALaterCommonOne() {
    shards.forEach(Shard::evictChanges);
    shards.forEach(shard -> shard.swapTables("r1"));
    first.swapTables("r2");
    shards.forEach(shard -> shard.swapTables("r3"));
    shards.forEach(Shard::upgrade);

    assertConflict(true);
  }

  @Test
  void swapThatOneShardMayHaveEvictedConflictsUntilItsConfirmation() {
    shards.forEach(shard -> shard.swapTables("r1"));
    second.evictChanges();
    shards.forEach(Shard::upgrade);
    assertConflict(true);

    for (Shard shard : shards) {
      for (String table : NAMES) {
        shard.lineages =
            shard.lineages.withTables(shard.lineages.tables().align(table, "r2", List.of()));
      }
    }
    assertConflict(false);
  }

  @Test
  void tablesWithoutAKnownSwapHaveNoConflict() {
    shards.forEach(shard -> shard.swapTables("r1"));
    shards.forEach(Shard::evictChanges);
    first.cutOver();
    shards.forEach(Shard::upgrade);

    assertConflict(false);
  }

  @Test
  void cutOverOfASwappedTableIsNoConflict() {
    shards.forEach(Shard::evictChanges);
    shards.forEach(shard -> shard.swapTables("r1"));
    shards.forEach(Shard::upgrade);
    first.cutOver();

    assertThat(first.getIdentity("live").conflictsWith(second.getIdentity("live"))).isFalse();
  }

  @Test
  void laterInitializationChangesNothing() {
    first.evictChanges();
    first.upgrade();
    first.swapTables("r1");
    first.evictChanges();

    assertThat(first.initialize(first.lineages)).isEqualTo(first.lineages);
  }

  private void assertConflict(boolean expected) {
    for (String table : NAMES) {
      assertThat(first.getIdentity(table).conflictsWith(second.getIdentity(table)))
          .as(table)
          .isEqualTo(expected);
    }
  }

  private final class Shard {
    private SchemaHistory history = SchemaHistory.empty(0);
    private Timeline timeline = Timeline.EMPTY;
    private RolloutArchive archive = RolloutArchive.EMPTY;
    private ShardLineages lineages = ShardLineages.EMPTY;

    /** Returns the identity after a checkpoint. */
    TableIdentity getIdentity(String table) {
      ByteWriter writer = new ByteWriter();
      lineages.encode(writer, () -> {});
      return ShardLineages.decode(new ByteReader(writer.toByteArray())).tables().getIdentity(table);
    }

    void upgrade() {
      lineages = initialize(ShardLineages.migrate(timeline, history, archive));
    }

    ShardLineages initialize(ShardLineages pending) {
      return pending.initialize(timeline, history, archive, ++nowMillis);
    }

    /** Truncates a table that exists. */
    void createTable(String name) {
      apply(null, new TableChange.Create(name, getIndex(name), TABLE));
    }

    void swapTables(@Nullable String rolloutId) {
      apply(rolloutId, createRename("live", "shadow"), createRename("shadow", "live"));
    }

    void cutOver() {
      createTable("copy");
      apply(
          null,
          createRename("live", "retired"),
          createRename("copy", "live"),
          new TableChange.Drop("copy", getIndex("copy")));
    }

    TableChange createRename(String source, String target) {
      return new TableChange.Alter(target, getIndex(target), source, TABLE, List.of());
    }

    long getIndex(String name) {
      TableVersion version = history.findCurrent(name);
      return version == null ? TableChange.ABSENT : version.index();
    }

    void apply(@Nullable String rolloutId, TableChange... tables) {
      long index = history.knownIndex() + 1;
      history =
          history.apply(
              new SchemaChange("c" + index, "", rolloutId, List.of(tables)),
              new LogPosition(0, 1, index));
      timeline = timeline.addChange(index, ++nowMillis);
      lineages = lineages.withTables(lineages.tables().apply(history.findChange(index), nowMillis));
    }

    /** Also deletes the rollouts. */
    void evictChanges() {
      prune(0);
      archive = archive.release(archive.listRolloutIds());
    }

    void prune(long maxBytes) {
      archive = archive.addThrough(history, history.knownIndex());
      timeline = timeline.pruneThrough(history, history.knownIndex(), maxBytes);
      history = history.pruneThrough(history.knownIndex());
    }
  }
}
