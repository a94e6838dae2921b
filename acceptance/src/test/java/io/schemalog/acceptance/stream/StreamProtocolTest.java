package io.schemalog.acceptance.stream;

import static io.schemalog.acceptance.stream.ScriptedCluster.describe;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.stream.StreamMessage;
import io.schemalog.protocol.stream.StreamMessage.Batch;
import io.schemalog.replication.Role;
import io.schemalog.stream.ChangeEvent;
import io.schemalog.stream.ChangeStreamReader;
import io.schemalog.stream.Checkpoint;
import io.schemalog.stream.ForeignPositionException;
import io.schemalog.stream.PositionPrunedException;
import io.schemalog.stream.ReaderOptions;
import io.schemalog.stream.StartPoint;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The reader and the stream service in single scripted situations. */
class StreamProtocolTest {
  private final ScriptedCluster cluster = new ScriptedCluster(1);
  private final ScriptedShard shard = cluster.shards.getFirst();
  private final ReaderOptions options = new ReaderOptions("test").from(StartPoint.EARLIEST);
  private final List<StreamMessage> messages = new ArrayList<>();

  @BeforeEach
  void createTables() {
    shard.createTable("sale");
    shard.createTable("other");
    cluster.applyAll();
    cluster.loop.setInterceptor(message -> {
      messages.add(message);
      return message;
    });
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void prefersTheStreamReplicaThenTheOtherReplicaThenThePrimary(int leader) throws Exception {
    for (ScriptedServer server : cluster.servers) {
      server.leader = leader;
      server.role = server.name.member() == leader ? Role.PRIMARY : Role.REPLICA;
    }
    ScriptedServer queryReplica = cluster.servers.get((leader + 1) % 3);
    ScriptedServer streamReplica = cluster.servers.get((leader + 2) % 3);
    for (int count = 0; count < 100; count++) {
      cluster.open(options.from(StartPoint.EARLIEST));
      cluster.open(options.from(StartPoint.now()));
    }
    cluster.loop.runFor(Duration.ofSeconds(1));
    assertThat(streamReplica.service.getStatus()).hasSize(200);

    streamReplica.role = Role.RECOVERING;
    cluster.loop.runFor(Duration.ofSeconds(2));
    assertThat(queryReplica.service.getStatus()).hasSize(200);

    queryReplica.lagMillis = 90_000;
    cluster.loop.runFor(Duration.ofSeconds(2));
    assertThat(cluster.servers.get(leader).service.getStatus()).hasSize(200);

    queryReplica.lagMillis = 0;
    cluster.loop.runFor(Duration.ofSeconds(70));
    assertThat(queryReplica.service.getStatus()).hasSize(200);

    streamReplica.role = Role.REPLICA;
    cluster.loop.runFor(Duration.ofMinutes(10));
    assertThat(streamReplica.service.getStatus()).hasSize(200);
  }

  @Test
  void staysOffThePrimaryWhileOnlyTheStreamReplicaIsUnavailable() throws Exception {
    cluster.servers.get(2).lagMillis = 90_000;
    ChangeStreamReader reader = cluster.open(options);
    for (int count = 0; count < 20; count++) {
      insertRows(1, "sale");
      cluster.loop.runFor(Duration.ofSeconds(47));
      assertThat(cluster.findServingServer()).isSameAs(cluster.servers.get(1));
    }
    assertThat(describe(reader.poll(Duration.ZERO))).isEqualTo(shard.getEvents(0));
  }

  @Test
  void batchesLiveEventsAndEncodesThemOnceForAGroup() throws Exception {
    List<ChangeStreamReader> readers = openLiveReaders(4);
    for (int count = 0; count < 100; count++) {
      insertRows(1, "sale");
      cluster.loop.runFor(Duration.ofMillis(10));
    }
    cluster.loop.runFor(Duration.ofMillis(10));

    assertThat(getBatches()).hasSize(6 * 4);
    assertThat(messages.stream().flatMap(StreamProtocolTest::findPayload).distinct()).hasSize(6);
    for (ChangeStreamReader reader : readers) {
      assertThat(describe(reader.poll(Duration.ZERO))).isEqualTo(shard.getEvents(0));
    }
  }

  @Test
  void spreadsLiveBatchesOverTheBatchDelay() throws Exception {
    List<ChangeStreamReader> readers = openLiveReaders(62);
    int batchCount = 0;
    for (int count = 0; count < 200; count++) {
      insertRows(1, "sale");
      cluster.loop.runFor(Duration.ofMillis(5));
      assertThat(getBatches()).hasSizeLessThanOrEqualTo(8);
      batchCount += getBatches().size();
      messages.clear();
    }
    cluster.loop.runFor(Duration.ofMillis(210));

    assertThat(batchCount).isBetween(5 * 62, 5 * 62 + 8);
    for (ChangeStreamReader reader : readers) {
      assertThat(describe(reader.poll(Duration.ZERO))).isEqualTo(shard.getEvents(0));
    }
  }

  @Test
  void compressesLiveBatches() throws Exception {
    ChangeStreamReader reader = openLiveReaders(1).getFirst();
    insertRows(100, "sale");

    assertThat(describe(cluster.poll(reader, 500))).isEqualTo(shard.getEvents(0));
    assertThat(messages).noneMatch(Batch.class::isInstance);
    assertThat(messages).filteredOn(StreamMessage.CompressedBatch.class::isInstance).hasSize(1);
  }

  @Test
  void boundsTheLiveBatchesOfABurstForEveryGroup() throws Exception {
    List<ChangeStreamReader> readers = openLiveReaders(10);
    insertRows(5000, "sale");
    cluster.loop.runFor(Duration.ofSeconds(1));

    // A reader of release 0.3.0 refuses a larger compressed batch.
    assertThat(getBatches()).allMatch(batch -> batch.records().length <= 32 << 10);
    for (ChangeStreamReader reader : readers) {
      assertThat(describe(cluster.poll(reader, 100))).isEqualTo(shard.getEvents(0));
    }
  }

  @Test
  void stalledReaderReceivesABoundedAmountAndLaterAllTheRest() throws Exception {
    ChangeStreamReader stalled = cluster.open(options.bufferBytes(4096));
    cluster.loop.runFor(Duration.ofSeconds(1));
    for (int count = 0; count < 100; count++) {
      insertRows(20, "sale");
      cluster.loop.runFor(Duration.ofMillis(200));
    }

    assertThat(getBatches().stream().mapToInt(Batch::cost).sum()).isLessThan(2 * 4096);
    assertThat(cluster.findServingServer().service.getStatus().getFirst().lagMillis())
        .isGreaterThan(10_000);
    assertThat(describe(cluster.poll(stalled, 20_000))).isEqualTo(shard.getEvents(0));
    assertThat(cluster.findServingServer().service.getStatus().getFirst().lagMillis()).isZero();
  }

  @Test
  void pruningUnderAStalledReaderRefusesItAfterAGaplessPrefix() throws Exception {
    insertRows(500, "sale");
    ChangeStreamReader reader = cluster.open(options.bufferBytes(1024));
    cluster.loop.runFor(Duration.ofSeconds(1));
    cluster.servers.forEach(server -> server.pruneThrough(400));
    cluster.loop.runFor(Duration.ofSeconds(1));

    List<String> events = describe(reader.poll(Duration.ZERO));
    assertThat(events).isNotEmpty().isEqualTo(shard.getEvents(0).subList(0, events.size()));
    assertThatThrownBy(() -> reader.poll(Duration.ZERO))
        .isInstanceOf(PositionPrunedException.class)
        .hasMessageContaining("0:1:400");
    assertThat(reader.getCheckpoint().findPosition(0).index()).isEqualTo(events.size());
  }

  @Test
  void progressMarksAdvanceAFilteredReader() throws Exception {
    ChangeStreamReader reader = cluster.open(options.tables(List.of("s*e")));
    cluster.poll(reader, 1000);
    shard.insertRows("other", "sale", "other");
    insertRows(50, "other");

    assertThat(cluster.poll(reader, 1000))
        .singleElement()
        .isInstanceOfSatisfying(
            ChangeEvent.RowChanged.class,
            row -> {
              assertThat(row.rowNumber()).isEqualTo(1);
              assertThat(row.lastInTransaction()).isTrue();
            });
    assertThat(reader.getCheckpoint().findPosition(0)).isEqualTo(shard.getPosition(53));
  }

  @Test
  void filtersTheRetainedLogAndKeepsTheRowNumbers() throws Exception {
    shard.insertRows("other", "sale", "other", "sale");
    shard.startTerm();
    insertRows(20, "other");
    insertRows(20, "sale");

    assertThat(cluster.readAll(options.tables(List.of("sale"))))
        .hasSize(23)
        .isEqualTo(shard.getEvents(0).stream().filter(event -> event.contains("sale")).toList());
  }

  @Test
  void leavesServersWhoseDisksHang() throws Exception {
    insertRows(50, "sale");
    cluster.servers.subList(1, 3).forEach(server -> server.diskHangs = true);

    assertThat(cluster.readAll(options)).isEqualTo(shard.getEvents(0));
  }

  @Test
  void detectsALostBatchAndFetchesItAgain() throws Exception {
    insertRows(50, "sale");
    AtomicInteger batchCount = new AtomicInteger();
    cluster.loop.setInterceptor(
        message -> message instanceof Batch && batchCount.incrementAndGet() == 3 ? null : message);

    assertThat(cluster.readAll(options)).isEqualTo(shard.getEvents(0));
  }

  @Test
  void onlyThePrimaryRefusesAnIndexThatNoReplicaHas() throws Exception {
    shard.insertRows("sale");
    shard.insertRows("sale");
    cluster.servers.getFirst().role = Role.REPLICA;
    ChangeStreamReader valid = cluster.open(options.fromPositions(List.of(shard.getPosition(3))));
    ChangeStreamReader invalid =
        cluster.open(options.fromPositions(List.of(new LogPosition(0, 1, 5))));
    assertThat(cluster.poll(valid, 5000)).isEmpty();
    assertThat(cluster.poll(invalid, 5000)).isEmpty();

    cluster.servers.getFirst().role = Role.PRIMARY;
    assertThat(describe(cluster.poll(valid, 5000))).isEqualTo(shard.getEvents(3));
    assertThatThrownBy(() -> cluster.poll(invalid, 5000))
        .isInstanceOf(ForeignPositionException.class)
        .hasMessageContaining("ends at 0:1:4");
  }

  @Test
  void interruptedSnapshotRestartsAndSaysSo() throws Exception {
    insertRows(3000, "sale");
    ChangeStreamReader first = cluster.open(options.from(StartPoint.SNAPSHOT).bufferBytes(1));
    cluster.loop.runFor(Duration.ofSeconds(1));
    assertThat(first.poll(Duration.ZERO))
        .hasSizeBetween(2, 3000)
        .startsWith(new ChangeEvent.SnapshotStarted(shard.getPosition(3002), false));
    first.close();
    insertRows(1, "sale");

    ChangeStreamReader second =
        cluster.open(options.resume(Checkpoint.parse(first.getCheckpoint().toJson())));
    cluster.loop.runFor(Duration.ofSeconds(1));
    shard.alterTable("sale", new Random(1), null);
    insertRows(1, "sale");
    List<ChangeEvent> events = cluster.poll(second, 5000);

    assertThat(events.getFirst())
        .isEqualTo(new ChangeEvent.SnapshotStarted(shard.getPosition(3003), true));
    TableDefinition definition = shard.getStep(3003).history().findCurrent("sale").definition();
    for (int key = 1; key <= 3001; key++) {
      ChangeEvent.RowChanged row = (ChangeEvent.RowChanged) events.get(key);
      assertThat(row.after().toMap()).isEqualTo(ScriptedShard.computeValues(definition, key));
      assertThat(row.rowNumber()).isEqualTo(key - 1);
    }
    assertThat(events.get(3002))
        .isEqualTo(new ChangeEvent.SnapshotCompleted(shard.getPosition(3003)));
    assertThat(describe(events.subList(3003, events.size()))).isEqualTo(shard.getEvents(3003));
    assertThat(cluster.servers.stream().mapToInt(server -> server.openSnapshotCount).sum())
        .as("open snapshots")
        .isZero();
  }

  @Test
  void restartsASnapshotThatTheStoreAborts() throws Exception {
    insertRows(3000, "sale");
    ChangeStreamReader reader = cluster.open(options.from(StartPoint.SNAPSHOT).bufferBytes(1));
    cluster.loop.runFor(Duration.ofSeconds(1));
    cluster.findServingServer().abortsOpenSnapshots = true;
    insertRows(1, "sale");

    LogPosition end = shard.getPosition(shard.getLastIndex());
    List<ChangeEvent> events = cluster.poll(reader, 20_000);
    int restartIndex = events.indexOf(new ChangeEvent.SnapshotStarted(end, true));
    assertThat(restartIndex).isPositive();
    assertThat(events.subList(restartIndex + 1, events.size()))
        .hasSize(3002)
        .endsWith(new ChangeEvent.SnapshotCompleted(end));
  }

  @Test
  void aShardThatIsDownDelaysNoOtherAndLosesNothingWrittenAfterTheStartTime() throws Exception {
    ScriptedCluster pair = new ScriptedCluster(2);
    pair.shards.forEach(each -> each.createTable("sale"));
    NodeName.serversOf(1).forEach(server -> pair.loop.setSilent(server, true));
    ChangeStreamReader reader =
        pair.open(
            options.from(
                new StartPoint.Time(Instant.ofEpochMilli(ScriptedShard.START_MILLIS + 11))));
    pair.shards.forEach(each -> each.insertRows("sale"));
    pair.applyAll();
    assertThat(describe(pair.poll(reader, 100))).isEqualTo(pair.shards.get(0).getEvents(1));

    NodeName.serversOf(1).forEach(server -> pair.loop.setSilent(server, false));
    assertThat(describe(pair.poll(reader, 2000))).isEqualTo(pair.shards.get(1).getEvents(1));
  }

  @Test
  void signalsAChangeOnceItIsPassedOnAllShardsAcrossAMidRolloutStartAndARestart() throws Exception {
    ScriptedCluster triple = new ScriptedCluster(3);
    triple.shards.forEach(each -> each.createTable("sale"));
    triple.shards.get(0).alterTable("sale", new Random(1), "r1");
    triple.applyAll();
    ChangeStreamReader reader = triple.open(options.from(StartPoint.now()));
    assertThat(triple.poll(reader, 1000)).isEmpty();
    triple.shards.get(1).alterTable("sale", new Random(1), "r1");
    triple.applyAll();
    assertThat(triple.poll(reader, 1000))
        .singleElement()
        .isInstanceOf(ChangeEvent.SchemaChanged.class);
    reader.close();

    reader = triple.open(options.resume(Checkpoint.parse(reader.getCheckpoint().toJson())));
    triple.shards.get(2).alterTable("sale", new Random(1), "r1");
    triple.applyAll();
    assertThat(triple.poll(reader, 1000))
        .hasSize(2)
        .endsWith(new ChangeEvent.ChangePassed(new LogPosition(2, 1, 2), "r1.0", "r1"));
    assertThat(reader.getCheckpoint().pendingChanges()).isEmpty();
  }

  private List<ChangeStreamReader> openLiveReaders(int readerCount) throws Exception {
    List<ChangeStreamReader> readers = new ArrayList<>();
    for (int count = 0; count < readerCount; count++) {
      readers.add(cluster.open(options));
    }
    cluster.loop.runFor(Duration.ofSeconds(1));
    messages.clear();
    return readers;
  }

  private void insertRows(int count, String table) {
    IntStream.range(0, count).forEach(_ -> shard.insertRows(table));
    cluster.applyAll();
  }

  private static Stream<Object> findPayload(StreamMessage message) {
    return switch (message) {
      case Batch batch -> Stream.of((Object) batch.records());
      case StreamMessage.CompressedBatch batch -> Stream.of((Object) batch.compressed());
      default -> Stream.empty();
    };
  }

  private List<Batch> getBatches() {
    return messages.stream()
        .map(message ->
            message instanceof StreamMessage.CompressedBatch batch ? batch.decompress() : message)
        .filter(Batch.class::isInstance)
        .map(Batch.class::cast)
        .toList();
  }
}
