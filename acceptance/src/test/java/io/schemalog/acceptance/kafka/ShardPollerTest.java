package io.schemalog.acceptance.kafka;

import static io.schemalog.acceptance.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.TestCluster;
import io.schemalog.kafka.shard.OffsetMigration;
import io.schemalog.kafka.shard.ShardOffset;
import io.schemalog.kafka.shard.ShardPoller;
import io.schemalog.kafka.shard.ShardRun;
import io.schemalog.kafka.shard.TableSelection;
import io.schemalog.kafka.shard.TopicState;
import io.schemalog.protocol.cluster.Credential;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.stream.StreamMessage;
import io.schemalog.protocol.transport.Connection;
import io.schemalog.protocol.transport.ConnectionHandler;
import io.schemalog.protocol.transport.EventLoop;
import io.schemalog.protocol.transport.NettyEventLoop;
import io.schemalog.protocol.transport.Protocol;
import io.schemalog.stream.ChangeEvent;
import io.schemalog.stream.ReaderOptions;
import io.schemalog.stream.StartPoint;
import io.schemalog.stream.StreamRefusedException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** The connector's offsets, against one real shard. Each test has a table of its own. */
final class ShardPollerTest {
  private static TestCluster cluster;
  private static NettyEventLoop loop;

  @BeforeAll
  static void startCluster() {
    cluster = TestCluster.start(1, 1);
    loop = NettyEventLoop.start(cluster.getDirectory(), Credential.STREAM, "test");
  }

  @AfterAll
  static void stopCluster() throws Exception {
    loop.close();
    cluster.close();
  }

  @Test
  void restartAfterAnyRecordRepeatsItsWholeTransactionUnlessItIsTheLast() throws Exception {
    createTable("transactions");
    try (Run first = new Run("transactions", null)) {
      first.commitSnapshotPosition();
      first.pollUntil(() -> !first.offsets.getLast().needsSnapshot());
      cluster.execute(
          "orders",
          "INSERT INTO transactions VALUES (4), (5), (6)",
          "INSERT INTO transactions VALUES (7), (8)");
      first.pollUntil(() -> first.events.contains("INSERT 8"));

      List<String> firstEvents = new ArrayList<>();
      for (ShardOffset offset : first.rowOffsets.subList(3, 7)) {
        try (Run resumed = new Run("transactions", offset)) {
          resumed.pollUntil(() -> resumed.events.contains("INSERT 8"));
          firstEvents.add(resumed.events.getFirst());
        }
      }
      assertThat(firstEvents).containsExactly("INSERT 4", "INSERT 4", "INSERT 7", "INSERT 7");
    }
  }

  @Test
  void repeatedSnapshotIsPrecededByTheChangesSinceTheFirstAttempt() throws Exception {
    createTable("repeated");
    ShardOffset interrupted;
    try (Run first = new Run("repeated", null)) {
      first.commitSnapshotPosition();
      first.pollUntil(() -> first.events.size() == 3);
      assertThat(first.rowOffsets).allMatch(ShardOffset::needsSnapshot);
      interrupted = first.rowOffsets.getLast();
    }
    cluster.execute("orders", "DELETE FROM repeated WHERE id = 1");

    try (Run second = new Run("repeated", interrupted)) {
      second.pollUntil(() -> second.events.contains("SNAPSHOT 3"));
      cluster.execute("orders", "INSERT INTO repeated VALUES (4)");
      second.pollUntil(() -> second.events.contains("INSERT 4"));
      assertThat(second.events).containsExactly("DELETE 1", "SNAPSHOT 2", "SNAPSHOT 3", "INSERT 4");
      assertThat(second.rowOffsets.getFirst()).isEqualTo(interrupted);
      assertThat(second.rowOffsets.getLast().needsSnapshot()).isFalse();
    }
  }

  @Test
  void heartbeatAdvancesTheOffsetWhileOnlyOtherTablesChange() throws Exception {
    try (Run run = new Run("absent", null)) {
      run.commitSnapshotPosition();
      run.pollUntil(() -> !run.offsets.getLast().needsSnapshot());
      long index = run.getLastIndex();
      createTable("unselected");
      run.pollUntil(() -> run.getLastIndex() >= index + 2);
      assertThat(run.events).isEmpty();
    }
  }

  @Test
  void firstAcceptedReplacementDeletesTheRowsSentSinceItsAcceptance() throws Exception {
    ShardOffset stored = sendSnapshot("truncated");
    cluster.execute(
        "orders",
        "INSERT INTO truncated VALUES (4)",
        "TRUNCATE truncated",
        "INSERT INTO truncated VALUES (5)",
        "TRUNCATE truncated",
        "INSERT INTO truncated VALUES (6)");
    TopicState accepted =
        stored.topics().withAcceptedGlobs(List.of("trunc*"), stored.checkpoint().findPosition(0));

    try (Run run = new Run("truncated", stored.withTopics(accepted))) {
      run.pollUntil(() -> run.events.contains("INSERT 6"));
      assertThat(run.events)
          .containsExactly("INSERT 4", "DELETE 4", "DDL", "INSERT 5", "DDL", "INSERT 6");
    }
  }

  @Test
  void changesAfterAForeignOffsetAreRepeated() throws Exception {
    List<String> globs = List.of("rewound");
    ShardOffset stored = sendSnapshot("rewound").withSelection(TableSelection.of(globs));
    var target =
        new OffsetMigration.Target(
            "test", StartPoint.SNAPSHOT, globs, List.of(), false, _ -> false, _ -> false);
    cluster.execute("orders", "INSERT INTO rewound VALUES (4)", "DELETE FROM rewound WHERE id = 4");

    try (Run output = new Run("absent", null);
        var run =
            new ShardRun(
                stored,
                offset -> new OffsetMigration(loop, offset, target),
                _ -> CompletableFuture.allOf(),
                offset -> openPoller(loop, "rewound", offset))) {
      for (int count : List.of(2, 3)) {
        waitUntil(
            count + " events are polled",
            () -> {
              run.poll(output);
              return output.events.size() == count;
            });
        assertThat(run.rewindTo(output.rowOffsets.getLast())).isFalse();
        assertThat(run.rewindTo(output.rowOffsets.getFirst())).isTrue();
      }
      assertThat(output.events).containsExactly("INSERT 4", "DELETE 4", "DELETE 4");
    }
  }

  @Test
  void changesContinueWhileAnInterruptedRefreshCannotRestart() throws Exception {
    List<String> globs = List.of("stalled");
    ShardOffset stored =
        sendSnapshot("stalled").withSelection(TableSelection.of(globs).withStaleTables(globs));

    var failingLoop = new SnapshotFailingLoop();
    try (Run run = new Run(failingLoop, "stalled", stored)) {
      run.pollUntil(() -> failingLoop.hasFailed);
      cluster.execute("orders", "INSERT INTO stalled VALUES (4)");
      run.pollUntil(() -> run.events.contains("INSERT 4"));
      assertThat(run.offsets.getLast().topics().selection().listRefreshGlobs()).isEqualTo(globs);
    }
  }

  /**
   * Closes the connection of the first snapshot before its end, and of later ones at their start.
   */
  private static final class SnapshotFailingLoop implements EventLoop {
    private volatile boolean hasFailed;

    @Override
    public <M> Connection<M> connect(
        NodeName node, Protocol<M> protocol, ConnectionHandler<M> handler) {
      return loop.connect(
          node,
          protocol,
          new ConnectionHandler<M>() {
            @Override
            public void onMessage(Connection<M> connection, M message) {
              // A reader that resumes at a position gets no passed changes.
              if (message instanceof StreamMessage.SnapshotEnd
                  || (hasFailed
                      && message instanceof StreamMessage.Subscribed accepted
                      && !accepted.passedChangeIds().isEmpty())) {
                hasFailed = true;
                handler.onClose(connection, null);
              } else {
                handler.onMessage(connection, message);
              }
            }

            @Override
            public void onClose(Connection<M> connection, Throwable cause) {
              handler.onClose(connection, cause);
            }
          });
    }

    @Override
    public void execute(Runnable task) {
      loop.execute(task);
    }

    @Override
    public Timer schedule(Duration delay, Runnable task) {
      return loop.schedule(delay, task);
    }

    @Override
    public long nanoTime() {
      return loop.nanoTime();
    }
  }

  /** Creates {@code table}, and returns the offset after its snapshot. */
  private static ShardOffset sendSnapshot(String table) throws Exception {
    createTable(table);
    try (Run run = new Run(table, null)) {
      run.commitSnapshotPosition();
      run.pollUntil(() -> !run.offsets.getLast().needsSnapshot());
      return run.offsets.getLast();
    }
  }

  private static ShardPoller openPoller(EventLoop readerLoop, String table, ShardOffset stored)
      throws StreamRefusedException {
    ShardOffset parsed = stored == null ? null : ShardOffset.parse(0, stored.toMap());
    return new ShardPoller(
        readerLoop,
        cluster.getDirectory().config(),
        0,
        () -> new ReaderOptions("test").from(StartPoint.SNAPSHOT).tables(List.of(table)),
        parsed,
        parsed == null ? TopicState.EMPTY : parsed.topics(),
        Duration.ofMillis(1));
  }

  private static void createTable(String name) throws Exception {
    cluster.execute(
        "orders",
        "CREATE TABLE " + name + " (id BIGINT PRIMARY KEY)",
        "INSERT INTO " + name + " VALUES (1), (2), (3)");
  }

  /** One task's life, and what it has delivered. */
  private static final class Run implements ShardPoller.Listener, AutoCloseable {
    final List<String> events = new ArrayList<>();
    final List<ShardOffset> rowOffsets = new ArrayList<>();
    final List<ShardOffset> offsets = new ArrayList<>();
    private final ShardPoller poller;

    Run(String table, ShardOffset stored) throws Exception {
      this(loop, table, stored);
    }

    Run(EventLoop readerLoop, String table, ShardOffset stored) throws Exception {
      poller = openPoller(readerLoop, table, stored);
    }

    /** Also checks that no row precedes the commit. */
    void commitSnapshotPosition() {
      pollUntil(poller::isAwaitingCommit);
      int[] pollCount = {0};
      pollUntil(() -> ++pollCount[0] == 25);
      assertThat(events).isEmpty();
      assertThat(offsets).singleElement().matches(ShardOffset::needsSnapshot);
      poller.onCommitted(ShardOffset.parse(0, offsets.getFirst().toMap()));
    }

    void pollUntil(BooleanSupplier condition) {
      waitUntil(
          "the expected events are polled",
          () -> {
            poller.poll(this);
            return condition.getAsBoolean();
          });
    }

    long getLastIndex() {
      return offsets.getLast().checkpoint().findPosition(0).index();
    }

    @Override
    public void onEvent(ChangeEvent event, ShardOffset previous, ShardOffset next) {
      events.add(
          event instanceof ChangeEvent.RowChanged row
              ? row.operation() + " " + row.latestImage().get("id")
              : "DDL");
      rowOffsets.add(next);
      offsets.add(next);
    }

    @Override
    public List<String> listReplacedTables(ChangeEvent.SchemaChanged change, TopicState state) {
      return List.of(change.tables().getFirst().name());
    }

    @Override
    public void onHeartbeat(ShardOffset offset) {
      offsets.add(offset);
    }

    @Override
    public void close() {
      poller.close();
    }
  }
}
