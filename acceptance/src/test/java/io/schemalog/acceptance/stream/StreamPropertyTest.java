package io.schemalog.acceptance.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.stream.ChangeEvent;
import io.schemalog.stream.ChangeStreamReader;
import io.schemalog.stream.Checkpoint;
import io.schemalog.stream.PositionPrunedException;
import io.schemalog.stream.ReaderOptions;
import io.schemalog.stream.StartPoint;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/** Random histories and faults against the real reader and stream service, in simulated time. */
class StreamPropertyTest {
  @Property(tries = 60, shrinking = ShrinkingMode.OFF)
  void resumingAtEveryPositionOrTimeGivesExactlyTheRest(@ForAll long seed) throws Exception {
    Random random = new Random(seed);
    ScriptedCluster cluster = new ScriptedCluster(1);
    ScriptedShard shard = cluster.shards.getFirst();
    IntStream.range(0, 80).forEach(_ -> shard.appendRandom(random));
    cluster.applyAll();
    int floor = random.nextBoolean() ? 0 : random.nextInt(40);
    cluster.servers.forEach(server -> server.pruneThrough(floor));

    assertThat(cluster.readAll(new ReaderOptions("test").from(StartPoint.EARLIEST)))
        .isEqualTo(shard.getEvents(floor));
    for (long index = 0; index <= shard.getLastIndex(); index++) {
      ReaderOptions atPosition =
          new ReaderOptions("test").fromPositions(List.of(shard.getPosition(index)));
      Instant nextEntryTime = Instant.ofEpochMilli(ScriptedShard.START_MILLIS + (index + 1) * 10);
      ReaderOptions atTime = new ReaderOptions("test").from(new StartPoint.Time(nextEntryTime));
      if (index < floor) {
        for (ReaderOptions options : List.of(atPosition, atTime)) {
          assertThatThrownBy(() -> cluster.readAll(options))
              .isInstanceOfSatisfying(
                  PositionPrunedException.class,
                  refusal ->
                      assertThat(refusal.getOldestPosition()).isEqualTo(shard.getPosition(floor)));
        }
        continue;
      }
      assertThat(cluster.readAll(atPosition))
          .as("after index %d", index)
          .isEqualTo(shard.getEvents(index));
      if (index > floor || floor == 0) {
        assertThat(cluster.readAll(atTime))
            .as("from %s", nextEntryTime)
            .isEqualTo(shard.getEvents(index));
      }
    }
  }

  @Property(tries = 200, shrinking = ShrinkingMode.OFF)
  void faultsAndRestartsCauseNoGapAndNoRepeat(@ForAll long seed) throws Exception {
    Random random = new Random(seed);
    ScriptedCluster cluster = new ScriptedCluster(2);
    ReaderOptions options =
        new ReaderOptions("test").from(StartPoint.EARLIEST).bufferBytes(1 << random.nextInt(16));
    ChangeStreamReader reader = cluster.open(options);
    List<ChangeEvent> events = new ArrayList<>();
    for (int step = 0; step < 300; step++) {
      cluster.shards.get(random.nextInt(2)).appendRandom(random);
      cluster.servers.stream().filter(_ -> random.nextInt(3) > 0).forEach(ScriptedServer::applyAll);
      injectFault(cluster, random);
      cluster.loop.runFor(Duration.ofMillis(random.nextInt(10) == 0 ? 1000 : random.nextInt(8)));
      if (random.nextInt(3) == 0) {
        events.addAll(reader.poll(Duration.ZERO));
      }
      if (random.nextInt(50) == 0) {
        reader.close();
        reader = cluster.open(options.resume(Checkpoint.parse(reader.getCheckpoint().toJson())));
      }
    }
    cluster.servers.forEach(server -> heal(cluster, server));
    cluster.applyAll();
    events.addAll(cluster.poll(reader, 10_000));

    for (int number = 0; number < 2; number++) {
      int shardNumber = number;
      ScriptedShard shard = cluster.shards.get(number);
      assertThat(
              ScriptedCluster.describe(
                  events.stream()
                      .filter(event -> event.position().shard() == shardNumber)
                      .toList()))
          .isEqualTo(shard.getEvents(0));
      assertThat(reader.getCheckpoint().findPosition(number))
          .isEqualTo(shard.getPosition(shard.getLastIndex()));
    }
  }

  private static void injectFault(ScriptedCluster cluster, Random random) {
    ScriptedServer server = cluster.servers.get(random.nextInt(cluster.servers.size()));
    switch (random.nextInt(16)) {
      case 0, 1 -> cluster.loop.resetConnections(server.name);
      case 2 -> cluster.loop.setSilent(server.name, true);
      case 3 -> server.lagMillis = 90_000;
      case 4 -> server.damaged = true;
      case 5 -> server.service.onStateReplaced();
      case 6, 7, 8, 9, 10 -> heal(cluster, server);
      default -> {}
    }
  }

  private static void heal(ScriptedCluster cluster, ScriptedServer server) {
    cluster.loop.setSilent(server.name, false);
    server.lagMillis = 0;
    server.damaged = false;
  }
}
