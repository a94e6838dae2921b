package io.schemalog.tracker;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.catalog.Catalog;
import io.schemalog.catalog.Collation;
import io.schemalog.catalog.TableChange;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.protocol.control.ServerRole;
import io.schemalog.tracker.TrackerMessage.Delta;
import io.schemalog.tracker.TrackerMessage.Fetch;
import io.schemalog.tracker.TrackerMessage.Fetched;
import io.schemalog.tracker.TrackerMessage.Snapshot;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class NotificationCostTest {
  /** The difference allowed is the width of larger log indexes. */
  @Test
  void sendsAsManyBytesWithFiftyTablesAsWithFiveThousand() {
    assertThat(measureOneChange(5000))
        .isLessThan(300)
        .isLessThanOrEqualTo(measureOneChange(50) + 8);
  }

  @Test
  void fetchesEachObjectOnceForAllShards() {
    TrackerFixture cluster = new TrackerFixture(16, 1000);
    for (int shard = 0; shard < 8; shard++) {
      cluster.alter(shard, "table1", 500);
    }
    SchemaSubscriber router = cluster.startLoadedRouter();
    for (int shard = 0; shard < 16; shard++) {
      cluster.alter(shard, "table2", 501);
    }
    cluster.runUntilCurrent(router);
    List<Fetched> replies = cluster.getSent(Fetched.class);
    assertThat(replies.stream().flatMap(reply -> reply.definitions().stream()))
        .doesNotHaveDuplicates()
        .hasSize(102);
    assertThat(replies.stream().flatMap(reply -> reply.manifests().stream()))
        .doesNotHaveDuplicates();
  }

  @Test
  void repeatsOneRequestAtATimeWhileServersAreTooSlowToAnswer() {
    TrackerFixture cluster = new TrackerFixture(32, 200);
    cluster.setInterceptor(
        (_, _, message) -> message instanceof Fetched ? List.of() : List.of(message));
    SchemaSubscriber router = cluster.startRouter();
    cluster.runFor(20_000);
    assertThat(cluster.getSent(Fetch.class)).hasSizeBetween(5, 10);
    cluster.setInterceptor(SimulatedTransport.RELIABLE);
    cluster.runUntilCurrent(router);
  }

  @Test
  void connectsToEveryPrimaryBeforeMostReplicas() {
    int shardCount = 4 * ConnectionQueue.MAX_ATTEMPT_COUNT;
    TrackerFixture cluster = new TrackerFixture(shardCount, 1);
    cluster.getServer(shardCount - 1, 0).setRole(ServerRole.REPLICA, 2);
    cluster.getServer(shardCount - 1, 2).setRole(ServerRole.PRIMARY, 2);
    ClusterView view = cluster.startRouter().view();
    cluster.runUntil(() ->
        IntStream.range(0, shardCount)
            .allMatch(shard -> view.getShardStatus(shard).primary() != null));
    assertThat(cluster.getSent(Heartbeat.class)).hasSizeLessThan(2 * shardCount);
    cluster.runFor(100);
    assertThat(cluster.getSent(Heartbeat.class)).hasSize(3 * shardCount);
  }

  @Test
  void manyShardsSendAThirdOfTheHeartbeatsAndStayReachable() {
    int shardCount = 512;
    TrackerFixture cluster = new TrackerFixture(shardCount, 1);
    ClusterView view = cluster.startLoadedRouter().view();
    cluster.runFor(1000);
    List<Integer> changedShards = new ArrayList<>();
    view.addListener(changedShards::add);
    cluster.sentMessages.clear();
    cluster.runFor(6 * SchemaPublisher.HEARTBEAT_INTERVAL.toMillis());
    assertThat(cluster.getSent(Heartbeat.class)).hasSize(2 * 3 * shardCount);
    assertThat(changedShards).isEmpty();
  }

  @Test
  void manyShardsStillReportLagAtEachIntervalAndSilenceWithinEightSeconds() {
    TrackerFixture cluster = new TrackerFixture(512, 1);
    ClusterView view = cluster.startLoadedRouter().view();
    for (long lagMillis : List.of(3000L, 5000L, 0L)) {
      cluster.getServer(0, 1).lagMillis = lagMillis;
      cluster.runFor(SchemaPublisher.HEARTBEAT_INTERVAL.toMillis());
      assertThat(view.getShardStatus(0).servers().get(1).lagMillis()).isEqualTo(lagMillis);
    }
    cluster.setInterceptor(
        (sender, _, message) -> sender.equals("shard0-b") ? List.of() : List.of(message));
    cluster.runFor(8000);
    assertThat(view.getShardStatus(0).servers().get(1).reachable()).isFalse();
  }

  @Test
  void boundsItsConnectionAttemptsWhileEveryServerIsDown() {
    int shardCount = 512;
    TrackerFixture cluster = new TrackerFixture(shardCount, 1);
    List<TrackerFixture.Server> servers =
        IntStream.range(0, 3 * shardCount)
            .mapToObj(index -> cluster.getServer(index / 3, index % 3))
            .toList();
    servers.forEach(TrackerFixture.Server::crash);
    SchemaSubscriber router = cluster.startRouter();
    cluster.runFor(10_000);
    assertThat(cluster.getConnectionAttemptCount()).isBetween(3 * shardCount, 4000);

    servers.forEach(TrackerFixture.Server::start);
    cluster.runUntilCurrent(router);
  }

  @Test
  void fetchesNothingAfterReconnecting() {
    TrackerFixture cluster = new TrackerFixture(1, 200);
    SchemaSubscriber router = cluster.startLoadedRouter();
    cluster.sentMessages.clear();
    IntStream.range(0, 3).forEach(member -> cluster.getServer(0, member).crash());
    cluster.runUntil(() ->
        router.view().getShardStatus(0).servers().stream().noneMatch(ServerStatus::isServing));
    cluster.alter(0, "table1", 2);
    IntStream.range(0, 3).forEach(member -> cluster.getServer(0, member).start());
    cluster.runUntilCurrent(router);
    assertThat(cluster.getSent(Fetch.class)).isEmpty();
  }

  @Test
  void coalescesChangesForASubscriberThatIsBehind() {
    TrackerFixture cluster = new TrackerFixture(1, 5);
    SchemaSubscriber router = cluster.startLoadedRouter();
    long truncateIndex = cluster.save(0, history -> TestChanges.create(history, "table1", 1));
    for (int shape = 200; shape < 300; shape++) {
      cluster.alter(0, "table1", shape);
    }
    cluster.runUntilCurrent(router);
    assertThat(cluster.getSent(Delta.class))
        .singleElement()
        .satisfies(delta -> assertThat(delta.tables()).hasSize(1));
    assertThat(router.view().getShardView(0).getLastReplacedIndex("table1"))
        .isEqualTo(truncateIndex);
    assertThat(router.view().getShardView(0).getLastReplacedIndex("table2"))
        .isLessThan(truncateIndex);
  }

  @Test
  void deliversConsecutiveChangesInOneWayTime() {
    TrackerFixture cluster = new TrackerFixture(1, 20);
    SchemaSubscriber router = cluster.startLoadedRouter();
    cluster.sentMessages.clear();
    cluster.latencyMillis = () -> 50;
    for (int number = 0; number < 10; number++) {
      cluster.alter(0, "table" + number, number + 1);
      cluster.runFor(2);
    }
    cluster.runFor(50);
    assertThat(cluster.isCurrent(router, 0)).isTrue();
    cluster.runFor(500);
    assertThat(cluster.getSent(Delta.class)).hasSize(10);
  }

  @Test
  void mergesTheDeltasThatArriveDuringAFetch() {
    TrackerFixture cluster = new TrackerFixture(1, 20);
    SchemaSubscriber router = cluster.startLoadedRouter();
    cluster.sentMessages.clear();
    cluster.latencyMillis = () -> 50;
    for (int number = 0; number < 10; number++) {
      cluster.alter(0, "table" + number % 4, 500 + number);
      cluster.runFor(2);
    }
    cluster.runFor(250);
    assertThat(cluster.isCurrent(router, 0)).isTrue();
    assertThat(cluster.getSent(Delta.class)).hasSize(10);
    assertThat(cluster.getSent(Fetch.class)).hasSize(2);
  }

  @Test
  void boundsTheDeltasInFlightToASubscriberThatAcknowledgesNone() {
    TrackerFixture cluster = new TrackerFixture(1, 20);
    SchemaSubscriber router = cluster.startLoadedRouter();
    cluster.setInterceptor(
        (sender, _, message) -> sender.equals("router") ? List.of() : List.of(message));
    alterEveryMillisecond(cluster, 100);
    assertThat(cluster.getSent(Delta.class)).hasSize(PublisherSession.MAX_UNACKNOWLEDGED_DELTAS);
    cluster.setInterceptor(SimulatedTransport.RELIABLE);
    cluster.runUntilCurrent(router);
  }

  @Test
  void limitsTheUpdateRateOfAMigration() {
    TrackerFixture cluster = new TrackerFixture(1, 20);
    SchemaSubscriber router = cluster.startLoadedRouter();
    int intervalMillis = (int) SchemaPublisher.UPDATE_INTERVAL.toMillis();
    alterEveryMillisecond(cluster, 1000);
    cluster.runFor(intervalMillis + 1);
    assertThat(cluster.isCurrent(router, 0)).isTrue();
    assertThat(cluster.getSent(Delta.class))
        .hasSizeLessThanOrEqualTo(SchemaPublisher.UPDATE_BURST_SIZE + 1000 / intervalMillis + 1);
  }

  @Test
  void migrationTakesUnderFourteenBytesATableOnceItsDefinitionsAreKnown() {
    TrackerFixture cluster = new TrackerFixture(2, 2000);
    SchemaSubscriber router = cluster.startLoadedRouter();
    cluster.latencyMillis = () -> 3;
    for (int shard = 0; shard < 2; shard++) {
      cluster.sentMessages.clear();
      for (int number = 0; number < 2000; number++) {
        cluster.alter(shard, "table" + number, 500 + number);
        cluster.runFor(number % 2);
      }
      // Shorter than a heartbeat interval, so that no declined delta waits for one.
      cluster.runFor(100);
      assertThat(cluster.isCurrent(router, shard)).isTrue();
      assertThat(cluster.getSent(Snapshot.class)).isEmpty();
      assertThat(cluster.getSent(TrackerMessage.DeclineCompact.class).isEmpty())
          .isEqualTo(shard == 1);
    }
    assertThat(cluster.countBytesExceptHeartbeats()).isLessThan(14 * 2000);
  }

  @Test
  void deltasStayCompactWhenQueriesRenewTheSubscription() {
    TrackerFixture cluster = new TrackerFixture(1, 2000);
    cluster.rolloutId = "rollout";
    SchemaSubscriber router = cluster.startLoadedRouter();
    cluster.latencyMillis = () -> 10;
    for (int number = 0; number < 2000; number++) {
      long index = cluster.alter(0, "table" + number, (number + 1) % 100);
      if (number % 50 == 0) {
        var _ = router.catchUp(0, index);
      }
      cluster.runFor(number % 2);
    }
    cluster.runFor(200);

    assertThat(cluster.isCurrent(router, 0)).isTrue();
    assertThat(cluster.getSent(CompactDelta.class)).isNotEmpty();
    assertThat(cluster.getSent(TrackerMessage.DeclineCompact.class)).isEmpty();
  }

  @Test
  void shardsAnnounceTheSameCatalogsWhateverTheirPace() {
    int tableCount = 20 * SchemaPublisher.ALIGNED_CHANGE_COUNT;
    TrackerFixture cluster = new TrackerFixture(2, tableCount);
    cluster.rolloutId = "rollout";
    ClusterView view = cluster.startLoadedRouter().view();
    List<List<Catalog>> catalogsByShard = List.of(new ArrayList<>(), new ArrayList<>());
    view.addListener(shard -> catalogsByShard.get(shard).add(view.getShardView(shard).catalog()));
    for (int shard = 0; shard < 2; shard++) {
      for (int number = 0; number < tableCount; number++) {
        cluster.alter(shard, "table" + number, (number + 1) % 100);
        cluster.runFor(number % (2 + shard) == 1 ? 1 : 0);
      }
      cluster.runFor(1000);
    }

    Set<Catalog> reusedCatalogs = Collections.newSetFromMap(new IdentityHashMap<>());
    reusedCatalogs.addAll(catalogsByShard.get(0));
    assertThat(catalogsByShard.get(1).reversed().subList(0, 15)).allMatch(reusedCatalogs::contains);
  }

  @Test
  void tablesWhoseNamesHaveOneHashCodeAreSentInFull() {
    TrackerFixture cluster = new TrackerFixture(1, 20);
    cluster.save(0, history -> TestChanges.create(history, "Aa", 1));
    cluster.save(0, history -> TestChanges.create(history, "BB", 1));
    SchemaSubscriber router = cluster.startLoadedRouter();
    cluster.sentMessages.clear();

    IntStream.range(0, 20).forEach(number -> cluster.alter(0, "table" + number, (number + 1) % 20));
    cluster.alter(0, "BB", 2);
    cluster.runFor(100);

    assertThat(cluster.isCurrent(router, 0)).isTrue();
    assertThat(cluster.getSent(TrackerMessage.DeclineCompact.class)).hasSize(1);
    assertThat(cluster.getSent(Snapshot.class)).isEmpty();
  }

  @Test
  void sharesSubtreesBetweenShardsThatMigratedInDifferentOrders() {
    TrackerFixture cluster = new TrackerFixture(2, 1500);
    SchemaSubscriber router = cluster.startLoadedRouter();
    for (int number = 0; number < 1500; number++) {
      cluster.alter(0, "table" + number, 500 + number % 100);
      cluster.alter(1, "table" + (1499 - number), 500 + (1499 - number) % 100);
      cluster.runFor(5);
    }
    cluster.alter(1, "table7", 900);
    cluster.runUntilCurrent(router);
    Set<Catalog> nodes = Collections.newSetFromMap(new IdentityHashMap<>());
    collectNodes(router.view().getShardView(0).catalog(), nodes);
    int nodeCount = nodes.size();
    collectNodes(router.view().getShardView(1).catalog(), nodes);
    assertThat(nodes.size() - nodeCount).isBetween(2, 4);
  }

  @Test
  void splitsALargeTransferIntoChunks() {
    TrackerFixture cluster = new TrackerFixture(1, 0);
    SchemaSubscriber router = cluster.startLoadedRouter();
    for (int number = 0; number < 600; number++) {
      TableDefinition shape = TestChanges.createShape(number);
      TableChange create =
          new TableChange.Create(
              "table" + number,
              TableChange.ABSENT,
              TableDefinition.of(
                  shape.columns(),
                  shape.indexes(),
                  List.of(),
                  Collation.DEFAULT,
                  "x".repeat(2000)));
      cluster.save(0, _ -> create);
    }
    cluster.runUntilCurrent(router);
    assertThat(cluster.getSent(Fetched.class))
        .hasSizeGreaterThan(8)
        .allMatch(reply ->
            TrackerMessage.PROTOCOL.codec().toBytes(reply).length
                < PublisherSession.CHUNK_BYTES + 4096);
  }

  private static void alterEveryMillisecond(TrackerFixture cluster, int changeCount) {
    for (int number = 0; number < changeCount; number++) {
      cluster.alter(0, "table1", number % 20);
      cluster.runFor(1);
    }
  }

  private static int measureOneChange(int tableCount) {
    TrackerFixture cluster = new TrackerFixture(1, tableCount);
    SchemaSubscriber router = cluster.startLoadedRouter();
    cluster.sentMessages.clear();
    cluster.alter(0, "table1", 500);
    cluster.runUntilCurrent(router);
    return cluster.countBytesExceptHeartbeats();
  }

  private static void collectNodes(Catalog node, Set<Catalog> nodes) {
    nodes.add(node);
    node.children().forEach(child -> collectNodes(child, nodes));
  }
}
