package io.schemalog.tracker;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.catalog.Catalog;
import io.schemalog.catalog.ColumnLineage;
import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.codec.Codec;
import io.schemalog.codec.MalformedDataException;
import io.schemalog.protocol.control.ServerRole;
import io.schemalog.tracker.TrackerMessage.Delta;
import io.schemalog.tracker.TrackerMessage.Fetched;
import io.schemalog.tracker.TrackerMessage.Snapshot;
import io.schemalog.tracker.TrackerMessage.Subscribe;
import io.schemalog.tracker.TrackerMessage.Update;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NotificationFaultTest {
  private final TrackerFixture cluster = new TrackerFixture(2, 50);

  @Test
  void ignoresAnOldPrimaryThatReturnsWithOlderState() {
    SchemaSubscriber router = cluster.startLoadedRouter();
    List<Long> indexes = recordIndexes(router);
    TrackerFixture.Server oldPrimary = cluster.getServer(0, 0);
    Snapshot stale = cluster.getSent(Snapshot.class).getFirst();
    oldPrimary.heldBack = true;
    oldPrimary.crash();
    cluster.getServer(0, 1).setRole(ServerRole.PRIMARY, 2);
    long index = cluster.alter(0, "table1", 500);
    cluster.runUntilCurrent(router);

    cluster.setInterceptor((sender, _, message) ->
        sender.equals("shard0-a") ? List.of(message, stale) : List.of(message));
    oldPrimary.start();
    cluster.runUntil(() -> router.view().getShardStatus(0).servers().getFirst().reachable());
    cluster.runFor(5000);
    assertThat(router.view().getShardStatus(0).primary().node()).hasToString("shard0-b");
    assertThat(indexes).isSorted().endsWith(index);
    assertThat(cluster.startLoadedRouter().view().getShardView(0).schemaIndex()).isEqualTo(index);
  }

  /** Runs with different definitions, and with the same one on both shards. */
  @ParameterizedTest
  @ValueSource(ints = {500, 501})
  void healsALostNotificationWhileAnotherShardsFetchStalls(int secondShape) {
    SchemaSubscriber router = cluster.startLoadedRouter();
    AtomicBoolean lost = new AtomicBoolean();
    cluster.setInterceptor((sender, _, message) -> {
      boolean dropped =
          sender.startsWith("shard0")
              ? message instanceof Fetched
              : message instanceof Update && !lost.getAndSet(true);
      return dropped ? List.of() : List.of(message);
    });
    cluster.alter(0, "table1", 500);
    cluster.runFor(10);
    cluster.alter(1, "table1", secondShape);
    cluster.runUntil(() -> cluster.isCurrent(router, 1));
    assertThat(lost).isTrue();
  }

  @Test
  void doesNotWaitForEachOfManyStalledShardsInTurn() {
    TrackerFixture large = new TrackerFixture(12, 5);
    SchemaSubscriber router = large.startLoadedRouter();
    large.setInterceptor((sender, _, message) ->
        message instanceof Fetched && !sender.startsWith("shard11") ? List.of() : List.of(message));
    IntStream.range(0, 12).forEach(shard -> large.alter(shard, "table1", 500));
    large.runUntil(() -> large.isCurrent(router, 11));
  }

  @Test
  void keepsItsViewThroughRestartsAndDuplicates() {
    SchemaSubscriber router = cluster.startLoadedRouter();
    cluster.alter(0, "table1", 500);
    cluster.runUntilCurrent(router);
    ShardView view = router.view().getShardView(0);
    Delta last = cluster.getSent(Delta.class).getLast();
    cluster.setInterceptor((sender, _, message) ->
        sender.equals("shard0-a") ? List.of(message, last, last) : List.of(message));
    for (int restart = 0; restart < 3; restart++) {
      cluster.getServer(0, 0).crash();
      cluster.runUntil(() -> router.view().getShardStatus(0).primary() == null);
      cluster.getServer(0, 0).start();
      cluster.runUntil(() -> router.view().getShardStatus(0).primary() != null);
    }
    assertThat(router.view().getShardView(0)).isSameAs(view);
  }

  @Test
  void movesToAReplicaWhenThePrimarySendsOnlyHeartbeats() {
    SchemaSubscriber router = cluster.startLoadedRouter();
    cluster.setInterceptor((sender, _, message) ->
        sender.equals("shard0-a") && !(message instanceof Heartbeat)
            ? List.of()
            : List.of(message));
    cluster.alter(0, "table1", 500);
    cluster.runUntilCurrent(router);
  }

  @Test
  void reportsASilentServerAsUnreachable() {
    SchemaSubscriber router = cluster.startLoadedRouter();
    cluster.setInterceptor(
        (sender, _, message) -> sender.equals("shard0-a") ? List.of() : List.of(message));
    cluster.runUntil(() -> router.view().getShardStatus(0).primary() == null);
    assertThat(router.view().getShardStatus(0).servers())
        .extracting(ServerStatus::isServing)
        .containsExactly(false, true, true);
    assertThat(router.view().isConnected(0)).isFalse();
    cluster.setInterceptor(SimulatedTransport.RELIABLE);
    cluster.runUntil(() -> router.view().isConnected(0));
  }

  @Test
  void staysConnectedWithoutFaults() {
    SchemaSubscriber router = cluster.startLoadedRouter();
    for (int step = 0; step < 600; step++) {
      cluster.runFor(100);
      assertThat(router.view().isConnected(0)).isTrue();
    }
  }

  @Test
  void disconnectsWhenOnlyItsOwnMessagesAreLost() {
    SchemaSubscriber router = cluster.startLoadedRouter();
    cluster.setInterceptor(
        (sender, _, message) -> sender.equals("router") ? List.of() : List.of(message));
    cluster.alter(0, "table1", 500);

    cluster.runFor(10_000);
    assertThat(cluster.isCurrent(router, 0)).isFalse();
    assertThat(router.view().isConnected(0)).isFalse();

    cluster.setInterceptor(SimulatedTransport.RELIABLE);
    cluster.runUntil(() -> router.view().isConnected(0));
    assertThat(cluster.isCurrent(router, 0)).isTrue();
  }

  @Test
  void disconnectsWhenItHearsOnlyADeposedPrimary() {
    SchemaSubscriber router = cluster.startLoadedRouter();
    cluster.setInterceptor(
        (sender, _, message) -> sender.matches("shard0-[bc]") ? List.of() : List.of(message));
    cluster.getServer(0, 0).heldBack = true;
    cluster.alter(0, "table1", 500);

    cluster.runFor(10_000);
    assertThat(router.view().getShardStatus(0).primary()).isNotNull();
    assertThat(router.view().isConnected(0)).isFalse();
  }

  @Test
  void loadsAShardWhileAllOtherServersAreSilent() {
    TrackerFixture large = new TrackerFixture(256, 1);
    large.setInterceptor((sender, _, message) ->
        sender.equals("router") || sender.startsWith("shard255") ? List.of(message) : List.of());
    SchemaSubscriber router = large.startRouter();
    large.runFor(1000);
    assertThat(large.isCurrent(router, 255)).isTrue();
  }

  @Test
  void reportsAChangeAsAcknowledgedOnceEveryRouterHasIt() {
    List<SchemaSubscriber> routers =
        List.of(cluster.startLoadedRouter(), cluster.startLoadedRouter());
    AtomicBoolean lost = new AtomicBoolean();
    cluster.setInterceptor((_, _, message) ->
        message instanceof Delta && !lost.getAndSet(true) ? List.of() : List.of(message));
    long index = cluster.alter(0, "table1", 500);
    cluster.runUntil(() -> cluster.getServer(0, 0).acknowledgedIndex == index);
    assertThat(routers).allMatch(router -> cluster.isCurrent(router, 0));
  }

  @Test
  void neverWaitsOnALaggingReplica() {
    cluster.getServer(0, 1).lagMillis = 90_000;
    cluster.getServer(0, 1).heldBack = true;
    SchemaSubscriber router = cluster.startLoadedRouter();
    cluster.getServer(0, 0).crash();
    cluster.alter(0, "table1", 500);
    cluster.runUntilCurrent(router);
    cluster.runFor(3000);
    assertThat(cluster.sentMessages)
        .noneMatch(
            sent -> sent.recipient().equals("shard0-b") && sent.message() instanceof Subscribe);
  }

  @Test
  void servesNoShardBeforeItsPrimaryIsConfirmed() {
    cluster.getServer(0, 0).heldBack = true;
    cluster.alter(0, "table1", 500);
    SchemaSubscriber router = cluster.startRouter();
    cluster.runFor(20_000);
    assertThat(router.view().getShardView(0)).isNull();
    assertThat(cluster.isCurrent(router, 1)).isTrue();
    cluster.getServer(0, 2).setRole(ServerRole.PRIMARY, 2);
    cluster.runUntil(() -> router.view().getShardView(0) != null);
    assertThat(cluster.isCurrent(router, 0)).isTrue();
  }

  @Test
  void fallsBackToASnapshotWhenADeltaDoesNotGiveItsHash() {
    SchemaSubscriber router = cluster.startLoadedRouter();
    cluster.setInterceptor((_, _, message) ->
        List.of(
            message instanceof Delta delta
                ? new Delta(delta.previousIndex(), delta.position(), delta.catalogHash(), List.of())
                : message));
    List<Long> indexes = recordIndexes(router);
    long index = cluster.alter(0, "table1", 500);
    cluster.runUntilCurrent(router);
    assertThat(indexes).containsExactly(index);
  }

  @Test
  void catchesUpFromAPrunedHistory() {
    SchemaSubscriber router = cluster.startLoadedRouter();
    long dropIndex = cluster.save(0, history -> TestChanges.drop(history, "table1"));
    long index = cluster.alter(0, "table2", 500);
    for (int member = 0; member < 3; member++) {
      cluster.getServer(0, member).history = cluster.getLatestHistory(0).pruneThrough(index);
    }
    cluster.runUntilCurrent(router);
    assertThat(router.view().getShardView(0).getLastReplacedIndex("table1"))
        .isGreaterThanOrEqualTo(dropIndex);
  }

  @Property(tries = 3000)
  void decodesCorruptMessagesOrReportsThemAsMalformed(@ForAll long seed) {
    Random random = new Random(seed);
    TableDefinition definition = TestChanges.createShape(1);
    Catalog catalog = Catalog.EMPTY.with("sale", definition);
    List<TrackerMessage> messages =
        List.of(
            new Heartbeat(3, ServerRole.PRIMARY, 900, 800, 0),
            new TrackerMessage.PositionChecked(new LogPosition(0, 1, 2), true),
            new Delta(
                1,
                new LogPosition(0, 1, 2),
                catalog.hash(),
                List.of(new TableDelta("sale", definition.fingerprint(), 2, 0, null))),
            new TrackerMessage.Fetch(1, List.of(catalog.hash()), List.of()),
            new Fetched(1, List.of(catalog.toManifest()), List.of(definition)),
            new TrackerMessage.Confirmed(
                1,
                2,
                new TableLineage(
                    1,
                    false,
                    1,
                    true,
                    List.of(new TableLineage.Naming(1, new ColumnLineage.Name("id", 0))))));
    TrackerMessage message = messages.get(random.nextInt(messages.size()));
    Codec<TrackerMessage> codec = TrackerMessage.PROTOCOL.codec();
    byte[] bytes = codec.toBytes(message);
    assertThat(codec.fromBytes(bytes)).isEqualTo(message);
    bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
    try {
      assertThat(codec.fromBytes(bytes)).isNotNull();
    } catch (MalformedDataException e) {
      assertThat(e.getMessage()).isNotBlank();
    }
  }

  private static List<Long> recordIndexes(SchemaSubscriber router) {
    List<Long> indexes = new ArrayList<>();
    router.view().addListener(_ -> indexes.add(router.view().getShardView(0).schemaIndex()));
    return indexes;
  }
}
