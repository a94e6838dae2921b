package io.schemalog.tracker;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.Fingerprint;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.tracker.TrackerMessage.Update;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class SchemaSubscriberTest {
  private final TrackerFixture cluster = new TrackerFixture(1, 5);

  @Test
  void catchesUpOnRequestWithoutWaitingForAHeartbeat() {
    SchemaSubscriber router = cluster.startLoadedRouter();
    cluster.setInterceptor(
        (_, _, message) -> message instanceof Update ? List.of() : List.of(message));
    long index = cluster.alter(0, "table1", 500);
    cluster.runFor(10);
    cluster.setInterceptor(SimulatedTransport.RELIABLE);
    CompletableFuture<ShardView> view = router.catchUp(0, index);
    cluster.runFor(10);
    assertThat(view).isCompletedWithValueMatching(result -> result.schemaIndex() == index);
  }

  @Test
  void failsRequestsAsRetryableWhenNoServerAnswers() {
    SchemaSubscriber router = cluster.startLoadedRouter();
    IntStream.range(0, 3).forEach(member -> cluster.getServer(0, member).crash());
    Map<SqlError, CompletableFuture<?>> results =
        Map.of(
            SqlError.SCHEMA_MISMATCH,
            router.catchUp(0, 99),
            SqlError.NO_PRIMARY,
            router.confirmTable(0, "table1"));
    for (int count = 2; count < PendingRequests.MAX_PENDING_COUNT; count++) {
      router.catchUp(0, 99);
    }
    assertFailure(router.catchUp(0, 99), SqlError.OVERLOADED);
    results.forEach((error, result) -> assertFailure(result, error));
  }

  @Test
  void aColdRouterDistinguishesDroppedFromNotYetReceived() {
    cluster.save(0, history -> TestChanges.drop(history, "table1"));
    cluster.alter(0, "table2", 500);
    SchemaSubscriber router = cluster.startLoadedRouter();
    assertThat(await(router.confirmTable(0, "table1")).lineage().removalCount()).isEqualTo(1);
    assertThat(await(router.confirmTable(0, "table9")).lineage().removalCount()).isZero();
    TableLineage lineage = await(router.confirmTable(0, "table2")).lineage();
    assertThat(lineage.namings())
        .contains(TableLineage.Naming.of(Column.of(2, "COLUMN2", ColumnType.INT, true)))
        .doesNotContain(TableLineage.Naming.of(Column.of(3, "column2", ColumnType.INT, true)));
  }

  @Test
  void fetchesAnOldDefinitionThatALaggingReplicaNames() {
    cluster.alter(0, "table1", 500);
    SchemaSubscriber router = cluster.startLoadedRouter();
    TableDefinition old = TestChanges.createShape(1);
    assertThat(router.view().findDefinition(old.fingerprint())).isNull();
    assertThat(await(router.fetchDefinition(NodeName.server(0, 1), old.fingerprint())))
        .isSameAs(old);
    assertFailure(
        router.fetchDefinition(NodeName.server(0, 1), new Fingerprint(1, 2)),
        SqlError.SCHEMA_MISMATCH);
  }

  @Test
  void forgetsDefinitionsThatNoViewHasUsedForLong() {
    SchemaSubscriber router = cluster.startLoadedRouter();
    for (int shape = 100; shape < 5000; shape++) {
      cluster.alter(0, "table1", shape);
      cluster.runFor(SchemaPublisher.UPDATE_INTERVAL.toMillis());
    }
    // Unused objects are swept on a tick without a fetch under way.
    cluster.runFor(1000);
    assertThat(router.view().findDefinition(TestChanges.createShape(100).fingerprint())).isNull();
    assertThat(router.view().findDefinition(TestChanges.createShape(2).fingerprint())).isNotNull();
  }

  @Property(tries = 100)
  void boundsEveryNamesLastIndexInConstantSpace(@ForAll long seed) {
    Random random = new Random(seed);
    Map<String, Long> exact = new HashMap<>();
    RecentIndexes indexes = RecentIndexes.startAt(0);
    for (long index = 1; index < 500; index++) {
      String name = "table" + random.nextInt(200);
      exact.put(name, index);
      indexes = indexes.with(name, index);
      assertThat(indexes.getUpperBound(name)).isEqualTo(index);
    }
    assertThat(indexes.indexes()).hasSizeLessThanOrEqualTo(RecentIndexes.MAX_SIZE);
    for (String name : exact.keySet()) {
      assertThat(indexes.getUpperBound(name)).isGreaterThanOrEqualTo(exact.get(name));
    }
  }

  private <T> T await(CompletableFuture<T> result) {
    cluster.runUntil(result::isDone);
    return result.join();
  }

  private void assertFailure(CompletableFuture<?> result, SqlError expected) {
    cluster.runUntil(result::isDone);
    assertThat(result.exceptionNow())
        .isInstanceOfSatisfying(
            SqlException.class, failure -> assertThat(failure.error()).isEqualTo(expected));
  }
}
