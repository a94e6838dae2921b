package io.schemalog.tracker;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.catalog.TableVersion;
import io.schemalog.catalog.history.SavedChange;
import io.schemalog.catalog.history.SchemaHistory;
import io.schemalog.catalog.history.TableTransition;
import io.schemalog.protocol.control.ServerRole;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

/**
 * Large, compact and overlapping deltas, which {@link TrackerSimulationTest} has too few tables
 * for, under loss, duplication and failovers. {@code -Dmigration.seeds=N} sets the number of seeds.
 */
class MigrationFaultTest {
  private static final int SEED_COUNT = Integer.getInteger("migration.seeds", 10);
  private static final int SHARD_COUNT = 2;
  private static final int TABLE_COUNT = 400;

  @Test
  void everyViewIsASavedCatalogWithValidBounds() {
    int compactCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      try {
        compactCount += runMigration(new Random(seed)).getSent(CompactDelta.class).size();
      } catch (AssertionError e) {
        throw new AssertionError("seed " + seed + ": " + e.getMessage(), e);
      }
    }
    assertThat(compactCount).isGreaterThan(SEED_COUNT);
  }

  private static TrackerFixture runMigration(Random random) {
    TrackerFixture cluster = new TrackerFixture(SHARD_COUNT, TABLE_COUNT);
    cluster.rolloutId = "rollout";
    SchemaSubscriber router = cluster.startLoadedRouter();
    long[] viewIndexes = new long[SHARD_COUNT];
    router
        .view()
        .addListener(shard -> {
          ShardView view = router.view().getShardView(shard);
          assertThat(view.schemaIndex()).isGreaterThanOrEqualTo(viewIndexes[shard]);
          viewIndexes[shard] = view.schemaIndex();
          checkView(view, cluster.getLatestHistory(shard));
        });
    int faultPercent = random.nextInt(3) * 5;
    cluster.latencyMillis = () -> 1 + random.nextInt(20);
    cluster.setInterceptor((_, _, message) ->
        random.nextInt(100) < faultPercent
            ? Collections.nCopies(2 * random.nextInt(2), message)
            : List.of(message));
    int term = 1;
    for (int step = 0; step < 4 * TABLE_COUNT; step++) {
      String table = "table" + step % TABLE_COUNT;
      for (int shard = 0; shard < SHARD_COUNT; shard++) {
        long index = cluster.alter(shard, table, (step + 1 + step / TABLE_COUNT) % 100);
        if (random.nextInt(60) == 0) {
          var _ = router.catchUp(shard, index);
        }
      }
      if (random.nextInt(400) == 0) {
        cluster.save(0, history -> TestChanges.drop(history, table));
        cluster.save(0, history -> TestChanges.create(history, table, 500));
      }
      if (random.nextInt(400) == 0) {
        cluster.getServer(0, (term - 1) % 3).setRole(ServerRole.REPLICA, term + 1);
        cluster.getServer(0, term % 3).setRole(ServerRole.PRIMARY, term + 1);
        term++;
      }
      cluster.runFor(random.nextInt(2));
    }
    cluster.setInterceptor(SimulatedTransport.RELIABLE);
    cluster.runUntilCurrent(router);
    return cluster;
  }

  private static void checkView(ShardView view, SchemaHistory history) {
    Map<String, TableVersion> versions = history.getVersionsAt(view.schemaIndex());
    assertThat(view.catalog().size()).isEqualTo(versions.size());
    assertThat(versions.keySet())
        .allMatch(table -> versions.get(table).definition().equals(view.findTable(table)));
    assertThat(history.getChangesAfter(0))
        .allMatch(change -> change.index() > view.schemaIndex() || isWithinBounds(change, view));
  }

  private static boolean isWithinBounds(SavedChange change, ShardView view) {
    TableTransition table = change.tables().getFirst();
    return change.index() <= view.getLastChangedIndex(table.name())
        && (!table.replacesValues() || change.index() <= view.getLastReplacedIndex(table.name()));
  }
}
