package io.schemalog.acceptance.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.TestCluster;
import io.schemalog.kafka.shard.ShardOffset;
import io.schemalog.kafka.shard.SourceSettings;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.stream.StreamMessage;
import io.schemalog.protocol.transport.Connection;
import io.schemalog.protocol.transport.ConnectionHandler;
import io.schemalog.protocol.transport.EventLoop;
import io.schemalog.protocol.transport.Protocol;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The connector's offsets, against one real shard. */
final class ShardPollerTest {
  @AutoClose private static final TestCluster CLUSTER = TestCluster.start(1, 1);
  @AutoClose private final ConnectorFixture connector = new ConnectorFixture(CLUSTER);

  /** Also checks that no row precedes the commit of the snapshot's position. */
  @BeforeEach
  void sendSnapshot() throws Exception {
    connector.execute("CREATE TABLE $ (id BIGINT PRIMARY KEY); INSERT INTO $ VALUES (1), (2), (3)");
    connector.commitsOffsets = false;
    connector.startTasks();
    connector.pollUntil(connector::isAwaitingCommit);
    int[] pollCount = {0};
    connector.pollUntil(() -> ++pollCount[0] >= 25);
    assertThat(connector.events).isEmpty();
    assertThat(connector.writtenOffsets.get(0).needsSnapshot()).isTrue();
    connector.commitOffsets();
    connector.catchUp();
    assertThat(connector.eventOffsets).hasSize(3).allMatch(ShardOffset::needsSnapshot);
    connector.events.clear();
  }

  @Test
  void restartAfterAnyRecordRepeatsItsWholeTransactionUnlessItIsTheLast() throws Exception {
    connector.execute("INSERT INTO $ VALUES (4), (5), (6); INSERT INTO $ VALUES (7), (8)");
    connector.catchUp();

    List<String> firstEvents = new ArrayList<>();
    for (ShardOffset offset : List.copyOf(connector.eventOffsets.subList(3, 7))) {
      restartAt(offset);
      connector.catchUp();
      firstEvents.add(connector.events.getFirst());
    }
    assertThat(firstEvents).containsExactly("INSERT 4", "INSERT 4", "INSERT 7", "INSERT 7");
  }

  @Test
  void repeatedSnapshotIsPrecededByTheChangesSinceTheFirstAttempt() throws Exception {
    ShardOffset interrupted = connector.eventOffsets.getLast();
    connector.execute("DELETE FROM $ WHERE id = 1");

    restartAt(interrupted);
    connector.catchUp();
    connector.execute("INSERT INTO $ VALUES (4)");
    connector.catchUp();
    assertThat(connector.events)
        .containsExactly("DELETE 1", "SNAPSHOT 2", "SNAPSHOT 3", "INSERT 4");
    assertThat(connector.eventOffsets.getFirst().checkpoint()).isEqualTo(interrupted.checkpoint());
    assertThat(connector.eventOffsets.getFirst().needsSnapshot()).isTrue();
    assertThat(connector.eventOffsets.getLast().needsSnapshot()).isFalse();
  }

  @Test
  void heartbeatAdvancesTheOffsetWhileOnlyOtherTablesChange() throws Exception {
    connector.execute("CREATE TABLE $unselected LIKE $; INSERT INTO $unselected VALUES (1)");

    connector.catchUp();
    assertThat(connector.events).isEmpty();
  }

  @Test
  void changesContinueWhileAnInterruptedRefreshCannotRestart() throws Exception {
    ShardOffset sent = connector.writtenOffsets.get(0);
    var stale = sent.topics().selection().withStaleTables(connector.globs);
    var failingLoop = new SnapshotFailingLoop();
    connector.loopDecorator = failingLoop::wrapLoop;

    restartAt(sent.withTopics(sent.topics().withSelection(stale)));
    connector.pollUntil(() -> failingLoop.hasFailed);
    connector.execute("INSERT INTO $ VALUES (4)");
    connector.pollUntil(() -> connector.events.contains("INSERT 4"));
    assertThat(connector.writtenOffsets.get(0).topics().selection()).isEqualTo(stale);
  }

  @Test
  void generationIsDeletedOnlyAfterALaterOneIsCommitted() throws Exception {
    String registry = SourceSettings.getStateRegistryName(connector.topicPrefix, "source");
    connector.execute("ALTER TABLE $ ADD a INT; ALTER TABLE $ ADD b INT; ALTER TABLE $ ADD c INT");
    connector.catchUp();
    // Each generation has a header and the table's state.
    assertThat(ConnectorFixture.countRecords(CLUSTER, registry)).isEqualTo(8);

    connector.commitOffsets();
    connector.execute("ALTER TABLE $ ADD d INT");
    connector.catchUp();
    assertThat(ConnectorFixture.countRecords(CLUSTER, registry)).isEqualTo(4);
  }

  private void restartAt(ShardOffset offset) {
    connector.committedOffsets.put(0, offset.toMap());
    connector.events.clear();
    connector.eventOffsets.clear();
    connector.startTasks();
  }

  /**
   * Closes the connection of the first snapshot before its end, and of later ones at their start.
   */
  private static final class SnapshotFailingLoop implements EventLoop {
    private volatile boolean hasFailed;
    private EventLoop loop;

    EventLoop wrapLoop(EventLoop delegate) {
      loop = delegate;
      return this;
    }

    @Override
    public <M> Connection<M> connect(
        NodeName node, Protocol<M> protocol, ConnectionHandler<M> handler) {
      return loop.connect(
          node,
          protocol,
          new ConnectionHandler<M>() {
            @Override
            public void onOpen(Connection<M> connection) {
              handler.onOpen(connection);
            }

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
}
