package io.schemalog.acceptance.stream;

import static io.schemalog.acceptance.stream.ScriptedCluster.describe;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.stream.ChangeEvent;
import io.schemalog.stream.ChangeStreamReader;
import io.schemalog.stream.Checkpoint;
import io.schemalog.stream.ForeignPositionException;
import io.schemalog.stream.ReaderOptions;
import io.schemalog.stream.StartPoint;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Where a reader starts when its clock differs from the servers', or their log was restored. */
class StreamStartTest {
  private final ScriptedCluster cluster = new ScriptedCluster(2);
  private final ReaderOptions options = new ReaderOptions("test");

  @BeforeEach
  void createTables() {
    cluster.shards.forEach(shard -> shard.createTable("sale"));
    cluster.applyAll();
  }

  @ParameterizedTest
  @ValueSource(ints = {-3600, -50, 50, 3600})
  void nowIsExactOnAShardThatIsDownAtFirst(int readerAheadSeconds) throws Exception {
    InstantSource serverClock = setServerClocks(readerAheadSeconds);
    insertRows(serverClock.instant().minusSeconds(1));
    setDown(1, true);
    ChangeStreamReader reader = cluster.open(options);
    insertRows(serverClock.instant());
    assertThat(describe(cluster.poll(reader, 5000))).isEqualTo(getEvents(0, 2));

    setDown(1, false);
    assertThat(describe(cluster.poll(reader, 5000))).isEqualTo(getEvents(1, 2));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nowSurvivesARestartBeforeAShardHasAnswered(boolean onAnotherMachine) throws Exception {
    InstantSource serverClock = setServerClocks(50);
    insertRows(serverClock.instant().minusSeconds(1));
    setDown(1, true);
    String checkpoint = readCheckpoint(options);
    insertRows(serverClock.instant());
    setDown(1, false);

    assertThat(resume(onAnotherMachine ? replaceClockId(checkpoint) : checkpoint))
        .containsExactlyInAnyOrder(getEvents(0, 2).getFirst(), getEvents(1, 2).getFirst());
  }

  @Test
  void nowSkipsNothingIfTheMonotonicClockStoppedBetweenTwoRuns() throws Exception {
    InstantSource serverClock = setServerClocks(0);
    setDown(1, true);
    String checkpoint = readCheckpoint(options);
    insertRows(serverClock.instant());
    setServerClocks(-3600);
    setDown(1, false);

    assertThat(resume(checkpoint)).containsAll(getEvents(1, 1));
  }

  @Test
  void nowSkipsNothingIfNoShardHasAnswered() throws Exception {
    InstantSource serverClock = setServerClocks(50);
    insertRows(serverClock.instant().minusSeconds(1));
    List.of(0, 1).forEach(shard -> setDown(shard, true));
    String checkpoint = readCheckpoint(options.shards(List.of(1)));
    insertRows(serverClock.instant());
    setDown(1, false);

    assertThat(resume(checkpoint)).isEqualTo(getEvents(1, 2));
    assertThat(resume(replaceClockId(checkpoint))).isEqualTo(getEvents(1, 0));
  }

  @Test
  void futureTimeDeliversNothingEarlierAcrossARestart() throws Exception {
    Instant start = setServerClocks(-3600).instant().plusSeconds(50);
    ChangeStreamReader reader = cluster.open(options.from(new StartPoint.Time(start)));
    assertThat(cluster.poll(reader, 1000)).isEmpty();
    insertRows(start.minusSeconds(42));
    assertThat(cluster.poll(reader, 1000)).isEmpty();
    insertRows(start.minusMillis(20));
    insertRows(start);

    assertThat(resume(reader.getCheckpoint().toJson()))
        .containsExactlyInAnyOrder(getEvents(0, 3).getFirst(), getEvents(1, 3).getFirst());
    assertThat(cluster.poll(reader, 1000)).hasSize(2);
  }

  @Test
  void stepBackAfterTheStartOnAnIdleShardSkipsNothing() throws Exception {
    InstantSource serverClock = setServerClocks(0);
    Instant start = serverClock.instant().minusSeconds(1);
    insertRows(start.minusSeconds(3600));
    ChangeStreamReader reader = cluster.open(options.from(new StartPoint.Time(start)));
    assertThat(cluster.poll(reader, 1000)).isEmpty();
    insertRows(start.minusSeconds(600));

    assertThat(cluster.poll(reader, 1000)).hasSize(2);
  }

  @Test
  void changeBeforeAFutureTimeCountsAsPassed() throws Exception {
    Instant start = setServerClocks(0).instant().plusSeconds(50);
    ChangeStreamReader reader = cluster.open(options.from(new StartPoint.Time(start)));
    cluster.poll(reader, 1000);
    cluster.shards.get(0).alterTable("sale", new Random(1), "r1");
    insertRows(start);
    cluster.shards.get(1).alterTable("sale", new Random(1), "r1");
    cluster.applyAll();

    assertThat(cluster.poll(reader, 1000))
        .filteredOn(ChangeEvent.ChangePassed.class::isInstance)
        .hasSize(1);
  }

  @Test
  void primaryRefusesATimeFarInItsFuture() throws Exception {
    setServerClocks(3600);
    ChangeStreamReader reader = cluster.open(options.from(new StartPoint.Time(Instant.now())));

    assertThatThrownBy(() -> cluster.poll(reader, 1000))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("is in the future");
  }

  @ParameterizedTest
  @ValueSource(strings = {"earliest", "live", "snapshot", "now", "floor", "version 1"})
  void refusesACheckpointOfALostEntry(String origin) throws Exception {
    ScriptedCluster restored = new ScriptedCluster(2);
    restored.shards.forEach(shard -> shard.createTable("sale"));
    ChangeStreamReader live = cluster.open(new ReaderOptions("live"));
    cluster.poll(live, 1000);
    for (int count = 0; count < 5; count++) {
      cluster.shards.forEach(shard -> shard.insertRows("sale"));
    }
    cluster.applyAll();
    cluster.poll(live, 1000);
    String checkpoint =
        switch (origin) {
          case "live" -> live.getCheckpoint().toJson();
          case "snapshot" -> readCheckpoint(options.from(StartPoint.SNAPSHOT));
          case "now" -> readCheckpoint(options);
          case "version 1" ->
              readCheckpoint(
                  options.resume(
                      Checkpoint.parse(
                          """
                          {"version":1,"cluster_id":"scripted","shards":{"0":"0:1:6"}}
                          """)));
          default -> readCheckpoint(options.from(StartPoint.EARLIEST).untilNow(true));
        };
    assertThat(resume(checkpoint)).isEmpty();

    for (ScriptedShard shard : restored.shards) {
      shard.advanceClock(Duration.ofMinutes(1));
      IntStream.range(0, 10).forEach(_ -> shard.insertRows("sale"));
    }
    restored.applyAll();
    restored.servers.forEach(server -> server.pruneThrough(origin.equals("floor") ? 6 : 0));

    assertThatThrownBy(
            () -> restored.readAll(new ReaderOptions("test").resume(Checkpoint.parse(checkpoint))))
        .isInstanceOf(ForeignPositionException.class)
        .hasMessageContaining("restore");
  }

  private InstantSource setServerClocks(int readerAheadSeconds) {
    InstantSource clock =
        InstantSource.offset(InstantSource.system(), Duration.ofSeconds(-readerAheadSeconds));
    cluster.servers.forEach(server -> server.clock = clock);
    return clock;
  }

  /** Logs one row on each shard in the millisecond after {@code time}. */
  private void insertRows(Instant time) {
    for (ScriptedShard shard : cluster.shards) {
      shard.advanceClock(Duration.between(shard.getTime(), time));
      shard.insertRows("sale");
    }
    cluster.applyAll();
  }

  private void setDown(int shard, boolean down) {
    NodeName.serversOf(shard).forEach(server -> cluster.loop.setSilent(server, down));
  }

  private List<String> getEvents(int shard, long afterIndex) {
    return cluster.shards.get(shard).getEvents(afterIndex);
  }

  private String readCheckpoint(ReaderOptions readerOptions) throws Exception {
    try (ChangeStreamReader reader = cluster.open(readerOptions)) {
      cluster.poll(reader, 2000);
      return reader.getCheckpoint().toJson();
    }
  }

  private List<String> resume(String checkpoint) throws Exception {
    return cluster.readAll(new ReaderOptions("test").resume(Checkpoint.parse(checkpoint)));
  }

  private static String replaceClockId(String checkpoint) {
    return checkpoint.replaceAll("now/[^/]+", "now/another-machine");
  }
}
