package io.schemalog.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.agent.memory.MemoryBudget;
import io.schemalog.agent.memory.Reservation;
import io.schemalog.protocol.stream.LogMark;
import io.schemalog.protocol.stream.StreamMessage;
import io.schemalog.protocol.stream.TableFilter;
import io.schemalog.protocol.transport.Connection;
import io.schemalog.protocol.transport.ConnectionHandler;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class StreamMemoryTest {
  private static final int ROW_BYTES = 400_000;

  private final ServerFixture server =
      ServerFixture.startPrimary("CREATE TABLE page (id INT PRIMARY KEY, body MEDIUMTEXT)");

  @Test
  void readersTakeTurnsForALargeEntryWhileMemoryIsExhausted() {
    List<SlowReader> readers = List.of(new SlowReader(), new SlowReader(), new SlowReader());
    server.runUntilIdle();
    new RouterFixture(server).write("INSERT INTO page VALUES (1, '" + "x".repeat(ROW_BYTES) + "')");
    server.loop.runFor(Duration.ofSeconds(1));
    assertThat(readers).allMatch(reader -> reader.largeBatchCount == 1);
    MemoryBudget budget = server.context.memory();
    assertThat(budget.getReservedBytes()).isGreaterThan(3 * ROW_BYTES);
    readers.forEach(SlowReader::drain);
    assertThat(budget.getReservedBytes()).isZero();

    try (Reservation others = budget.createReservation()) {
      var _ =
          new RouterFixture(server)
              .submit("INSERT INTO page VALUES (2, '" + "x".repeat(ROW_BYTES) + "')");
      server.runWithoutCommitting();
      others.forceReserve(budget.getLimits().workingBytes());
      server.runUntilIdle();
      for (int turn = 1; turn <= readers.size(); turn++) {
        server.loop.runFor(Duration.ofSeconds(1));
        assertThat(readers).filteredOn(reader -> reader.largeBatchCount == 2).hasSize(turn);
        readers.forEach(SlowReader::drain);
      }
    }
    assertThat(budget.getReservedBytes()).isZero();
  }

  @Test
  void silentReaderLosesItsLargeBatch() {
    SlowReader reader = new SlowReader();
    reader.mayClose = true;
    server.runUntilIdle();
    new RouterFixture(server).write("INSERT INTO page VALUES (1, '" + "x".repeat(ROW_BYTES) + "')");
    server.loop.runFor(Duration.ofSeconds(1));
    assertThat(server.context.memory().getReservedBytes()).isGreaterThan(ROW_BYTES);

    server.loop.runFor(Duration.ofSeconds(11));

    assertThat(server.context.memory().getReservedBytes()).isZero();
  }

  @Test
  void silentSnapshotReaderLosesItsLargeBatch() {
    new RouterFixture(server).write("INSERT INTO page VALUES (1, '" + "x".repeat(ROW_BYTES) + "')");
    SlowReader reader = new SlowReader(TableFilter.ALL, StreamMessage.Origin.SNAPSHOT);
    reader.mayClose = true;
    server.runUntilIdle();

    server.loop.runFor(Duration.ofSeconds(12));

    assertThat(reader.largeBatchCount).isOne();
    assertThat(server.context.memory().getReservedBytes()).isLessThan(ROW_BYTES);
    reader.handler.onClose(reader, null);
  }

  @Test
  void readerThatFetchesADefinitionBehindALargeBatchIsNotSilent() {
    SlowReader reader = new SlowReader();
    server.runUntilIdle();
    new RouterFixture(server).write("INSERT INTO page VALUES (1, '" + "x".repeat(ROW_BYTES) + "')");
    server.loop.runFor(Duration.ofSeconds(1));

    reader.sendRequest(new StreamMessage.FetchDefinitions(List.of()));
    for (int count = 0; count < 4; count++) {
      server.loop.runFor(StreamMessage.Credit.INTERVAL);
      reader.sendRequest(new StreamMessage.Credit(Long.MAX_VALUE, 0, 0));
    }

    assertThat(server.context.memory().getReservedBytes()).isGreaterThan(ROW_BYTES);
    reader.sendRequest(new StreamMessage.FetchDefinitions(List.of()));
    assertThat(reader.isRead).as("a second unsent reply stops the reading").isFalse();
    reader.drain();
  }

  @Test
  void readersWithDistinctFiltersDoNotHoldOneCopyEach() {
    List<WeakReference<byte[]>> copies = new ArrayList<>();
    List<Long> retainedCounts = new ArrayList<>();
    List<SlowReader> readers = new ArrayList<>();
    for (int index = 0; index < 4; index++) {
      SlowReader reader = new SlowReader(new TableFilter(List.of("page", "other" + index)));
      readers.add(reader);
      reader.batchListener =
          records -> {
            copies.add(new WeakReference<>(records));
            System.gc();
            retainedCounts.add(copies.stream().filter(copy -> !copy.refersTo(null)).count());
          };
    }
    server.runUntilIdle();
    new RouterFixture(server).write("INSERT INTO page VALUES (1, '" + "x".repeat(ROW_BYTES) + "')");
    server.loop.runFor(Duration.ofSeconds(1));

    assertThat(retainedCounts).containsExactly(1L, 1L, 1L, 1L);
    readers.forEach(SlowReader::drain);
  }

  /** A subscribed connection whose send queue keeps a large batch until it is drained. */
  private final class SlowReader implements Connection<StreamMessage> {
    private final ConnectionHandler<StreamMessage> handler =
        server.machine.getStreams().newHandler();
    private int largeBatchCount;
    private boolean mayClose;
    private boolean writable = true;
    private boolean isRead = true;

    private Consumer<byte[]> batchListener = _ -> {};

    SlowReader() {
      this(TableFilter.ALL);
    }

    SlowReader(TableFilter filter) {
      this(filter, StreamMessage.Origin.POSITION);
    }

    SlowReader(TableFilter filter, StreamMessage.Origin origin) {
      handler.onOpen(this);
      handler.onMessage(
          this,
          new StreamMessage.Subscribe(
              "slow",
              origin,
              new LogMark(server.state.getAppliedPosition(), LogMark.NO_CHECKSUM),
              filter,
              Long.MAX_VALUE,
              true,
              false));
    }

    void sendRequest(StreamMessage request) {
      if (isRead) {
        handler.onMessage(this, request);
      }
    }

    void drain() {
      writable = true;
      handler.onWritable(this);
    }

    @Override
    public void send(StreamMessage message) {
      if (message instanceof StreamMessage.Batch batch && batch.cost() > ROW_BYTES) {
        largeBatchCount++;
        batchListener.accept(batch.records());
        writable = false;
      }
    }

    @Override
    public boolean isWritable() {
      return writable;
    }

    @Override
    public void setReading(boolean reading) {
      isRead = reading;
    }

    @Override
    public void close() {
      assertThat(mayClose).as("the server may close the connection").isTrue();
    }

    @Override
    public String getPeerName() {
      return "slow";
    }
  }
}
