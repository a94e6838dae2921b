package io.schemalog.acceptance.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.protocol.stream.StreamMessage;
import io.schemalog.replication.Role;
import io.schemalog.stream.ChangeStreamReader;
import io.schemalog.stream.ReaderOptions;
import io.schemalog.stream.StartPoint;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The lag that a server reports, by a clock that is years behind the reader's. */
class StreamLagTest {
  private final ScriptedCluster cluster = new ScriptedCluster(1);
  private final ScriptedShard shard = cluster.shards.getFirst();
  private ChangeStreamReader reader;

  @BeforeEach
  void openReader() throws Exception {
    cluster.servers.forEach(server -> server.clock = shard::getTime);
    shard.createTable("sale");
    shard.createTable("other");
    cluster.applyAll();
    reader =
        cluster.open(new ReaderOptions("test").from(StartPoint.EARLIEST).tables(List.of("sale")));
    cluster.poll(reader, 1000);
  }

  @Test
  void growsWhileTheReaderProcessIsPaused() throws Exception {
    setPaused(true);
    writeFor(10, "sale");
    assertThat(getLagMillis()).isBetween(9_000L, 11_000L);
    writeFor(590, "sale");
    assertThat(getLagMillis()).isBetween(599_000L, 601_000L);

    setPaused(false);
    cluster.poll(reader, 6000);
    assertThat(getLagMillis()).isZero();
  }

  @Test
  void growsWhileTheConsumerDoesNotPoll() {
    writeFor(10, "sale");
    for (long second = 11; second <= 60; second++) {
      writeFor(1, "sale");
      assertThat(getLagMillis()).isBetween(second * 1000 - 100, second * 1000 + 100);
    }
  }

  @Test
  void movingToAnotherServerIsNotProgress() {
    writeFor(20, "sale");
    ScriptedServer first = cluster.findServingServer();
    long polledIndex = first.service.listObservedReaders().getFirst().index();
    first.role = Role.RECOVERING;
    cluster.loop.runFor(Duration.ofSeconds(1));

    assertThat(cluster.findServingServer()).isNotSameAs(first);
    assertThat(cluster.findServingServer().service.listObservedReaders().getFirst().index())
        .isEqualTo(polledIndex);
    assertThat(getLagMillis()).isGreaterThan(19_000);
  }

  @Test
  void readerKnowsHowManyEntriesRemain() throws Exception {
    for (int count = 0; count < 3000; count++) {
      shard.insertRows("sale");
    }
    cluster.applyAll();
    ChangeStreamReader late =
        cluster.open(new ReaderOptions("late").from(StartPoint.EARLIEST).bufferBytes(1));
    int polledCount = cluster.poll(late, 30).size();

    assertThat(polledCount).isBetween(1, 3000);
    assertThat(late.getProgress().polledEntryCount()).isEqualTo(polledCount);
    assertThat(late.getProgress().remainingEntryCount()).isEqualTo(3002 - polledCount);
    assertThat(late.getProgress().remainingTime()).isPositive();
    cluster.poll(late, 5000);
    assertThat(late.getProgress().remainingEntryCount()).isZero();
  }

  @Test
  void staysZeroForACurrentReaderAndForAPausedOneWithoutEvents() throws Exception {
    for (int second = 0; second < 30; second++) {
      writeFor(1, "sale");
      cluster.poll(reader, 5);
      assertThat(getLagMillis()).isLessThan(1_100);
    }
    cluster.poll(reader, 6000);
    setPaused(true);
    writeFor(30, "other");
    assertThat(getLagMillis()).isZero();
  }

  private void setPaused(boolean paused) {
    cluster.loop.setInterceptor(
        message -> paused && message instanceof StreamMessage.Request ? null : message);
  }

  private void writeFor(int seconds, String table) {
    for (int second = 0; second < seconds; second++) {
      shard.insertRows(table);
      cluster.applyAll();
      shard.advanceClock(Duration.ofMillis(990));
      cluster.loop.runFor(Duration.ofSeconds(1));
    }
  }

  private long getLagMillis() {
    return cluster.findServingServer().service.getStatus().getFirst().lagMillis();
  }
}
