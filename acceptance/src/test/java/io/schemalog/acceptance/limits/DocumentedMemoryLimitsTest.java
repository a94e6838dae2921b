package io.schemalog.acceptance.limits;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.acceptance.TestCluster;
import io.schemalog.catalog.LogPosition;
import io.schemalog.protocol.admin.RouterRequest;
import io.schemalog.protocol.cluster.Credential;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.protocol.control.ReaderRecord;
import io.schemalog.protocol.stream.LogMark;
import io.schemalog.protocol.stream.StreamMessage;
import io.schemalog.protocol.stream.TableFilter;
import io.schemalog.protocol.transport.Connection;
import io.schemalog.protocol.transport.ConnectionHandler;
import io.schemalog.protocol.transport.NettyEventLoop;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Tries the limits of docs/limits.md that follow the heap, just under and far over, with the
 * smallest {@code server_heap}: 32 MiB of tables, and 2 MiB for a statement.
 */
class DocumentedMemoryLimitsTest {
  private static final int MIB = 1 << 20;
  private static final int ROW_BYTES = 100_000;

  private TestCluster cluster;

  /** Each case starts with no history, which counts against the limits even once it is pruned. */
  @BeforeEach
  void startCluster() throws SQLException {
    cluster = TestCluster.start(1, 1, "server_heap=64MB", "router_heap=256MB");
    execute("CREATE TABLE item (id INT PRIMARY KEY, n INT, body LONGTEXT)");
  }

  @AfterEach
  void dropTableAndStopCluster() throws SQLException, IOException {
    try (TestCluster stopped = cluster) {
      stopped.getNodes().requireRunning(ShardMonitor.SERVERS);
      execute("DROP TABLE item");
    }
  }

  @Test
  void rowsMayTakeHalfOfTheHeap() throws SQLException {
    insertRows(31 * MIB / ROW_BYTES);
    int refusalCount = 0;
    for (int id = 1; id <= 100; id++) {
      try {
        insertRow(-id, MIB);
      } catch (SQLException error) {
        assertThat(error.getErrorCode()).isEqualTo(1114);
        refusalCount++;
      }
    }
    assertThat(refusalCount).isGreaterThanOrEqualTo(99);
    execute("DELETE FROM item WHERE id < 5");
    insertRow(0, ROW_BYTES);
  }

  @Test
  void limitsRowAndValuesSentToShard() throws SQLException {
    insertRow(1, 2 * MIB - (34 << 10));
    IntFunction<String> addDefault =
        n -> "ALTER TABLE item ADD c VARCHAR(16000) DEFAULT " + createText(n);
    assertRefused(9008, () -> execute(addDefault.apply(16_000)));
    assertRefused(9008, () -> execute(addDefault.apply(2100)));
    execute(addDefault.apply(2000));

    IntFunction<String> read = n -> "SELECT n FROM item WHERE id = 0 AND body = " + createText(n);
    execute(read.apply(4 * MIB - 1024));
    assertRefused(9008, () -> execute(read.apply(4 * MIB)));
    assertRefused(9008, () -> execute(read.apply(12 * MIB)));
  }

  @Test
  void limitsOneSchemaChange() throws SQLException {
    IntFunction<String> alter =
        n -> "ALTER TABLE item /* " + "x".repeat(n) + " */ ADD c" + n + " INT";
    execute(alter.apply(2 * MIB - 4096));
    assertRefused(9008, () -> execute(alter.apply(2 * MIB)));
    assertRefused(9008, () -> execute(alter.apply(12 * MIB)));
  }

  @Test
  void historyMayTakeAQuarterOfTheHeapUntilItIsPruned() throws SQLException {
    IntFunction<String> alter =
        n -> "ALTER TABLE item /* " + "x".repeat(MIB) + " */ COMMENT '" + n + "'";
    int savedCount = 0;
    for (int count = 0; count < 64; count++) {
      savedCount += isExecuted(alter.apply(count)) ? 1 : 0;
    }
    assertThat(savedCount).isEqualTo(15);
    assertRefused(1114, () -> execute(alter.apply(64)));
    pruneLog();
    TestCluster.waitUntil("the history has room", () -> isExecuted(alter.apply(64)));
  }

  @Test
  void snapshotMayRetainASixteenthOfTheHeapOnAFullShard() throws SQLException {
    int rowCount = 31 * MIB / ROW_BYTES;
    insertRows(rowCount);
    String read = "SELECT n FROM item WHERE id = 0";
    try (var reader = cluster.connect("orders")) {
      reader.setAutoCommit(false);
      assertThat(TestCluster.queryRows(reader, read)).containsExactly("0");
      updateRows(4 * MIB / ROW_BYTES);
      assertThat(TestCluster.queryRows(reader, read)).containsExactly("0");
      updateRows(rowCount);
      assertRefused(9004, () -> TestCluster.queryRows(reader, read));
    }
  }

  @Test
  void limitsBytesAndTokensOfMigrationFile() {
    IntFunction<String> comment = n -> "-- " + "x".repeat(n) + "\nALTER TABLE item ADD c INT;";
    checkScript(comment.apply(8 * MIB - 100));
    for (int length : List.of(9 * MIB, 32 * MIB)) {
      assertThatThrownBy(() -> checkScript(comment.apply(length))).hasMessageContaining("limit of");
    }
    // The pair has 11 tokens, and each statement counts 16 more.
    String pair = "ALTER TABLE item ADD c INT; ALTER TABLE item DROP c;";
    int maxPairCount = 512 * 1024 / 43;
    checkScript(pair.repeat(maxPairCount));
    for (int count : List.of(maxPairCount + 1, 8 * MIB / pair.length())) {
      assertThatThrownBy(() -> checkScript(pair.repeat(count))).hasMessageContaining("tokens");
    }
  }

  @Test
  void admitsStreamReadersUpToTheLimit() throws SQLException {
    try (NettyEventLoop loop = startReaderLoop()) {
      assertThat(countAdmittedReaders(loop, 2048, TableFilter.ALL)).isEqualTo(2048);
      assertThat(countAdmittedReaders(loop, 2048, TableFilter.ALL)).isZero();
      insertRow(1, MIB);
    }
  }

  @Test
  void largestFiltersCannotExhaustTheHeap() {
    TableFilter filter =
        new TableFilter(IntStream.range(0, 20_000).mapToObj("%0256d"::formatted).toList());
    try (NettyEventLoop loop = startReaderLoop()) {
      int admittedCount = 0;
      for (int count = 0; count < 20; count++) {
        admittedCount += countAdmittedReaders(loop, 1, filter);
      }
      assertThat(admittedCount).isOne();
    }
  }

  private NettyEventLoop startReaderLoop() {
    return NettyEventLoop.start(cluster.getDirectory(), Credential.STREAM, "readers");
  }

  /** The readers ask the primary for a snapshot, take one batch of it, and stay connected. */
  private int countAdmittedReaders(NettyEventLoop loop, int count, TableFilter filter) {
    NodeName server = cluster.findPrimary(0);
    LogMark start = new LogMark(LogPosition.startOf(0), LogMark.NO_CHECKSUM);
    var request =
        new StreamMessage.Subscribe(
            ReaderRecord.DEFAULT_NAME,
            StreamMessage.Origin.SNAPSHOT,
            start,
            filter,
            1,
            true,
            false);
    int admittedCount = 0;
    for (int index = 0; index < count; index++) {
      CompletableFuture<Boolean> admitted = new CompletableFuture<>();
      loop.execute(
          () -> loop.connect(server, StreamMessage.PROTOCOL, new Reader(request, admitted)));
      admittedCount += admitted.join() ? 1 : 0;
    }
    return admittedCount;
  }

  private record Reader(StreamMessage request, CompletableFuture<Boolean> admitted)
      implements ConnectionHandler<StreamMessage> {
    @Override
    public void onOpen(Connection<StreamMessage> connection) {
      connection.send(request);
    }

    @Override
    public void onMessage(Connection<StreamMessage> connection, StreamMessage message) {
      if (message instanceof StreamMessage.Subscribed) {
        admitted.complete(true);
      }
    }

    @Override
    public void onClose(Connection<StreamMessage> connection, @Nullable Throwable cause) {
      admitted.complete(false);
    }
  }

  private ControlResponse.Status getPrimaryStatus() {
    return cluster
        .getControl()
        .getStatuses(List.of(cluster.findPrimary(0)))
        .values()
        .iterator()
        .next();
  }

  private void checkScript(String script) {
    var _ =
        cluster
            .getRollouts()
            .sendCommand(
                new RouterRequest.StartRollout(
                    script, Duration.ZERO, 0, true, /* dryRun= */ true, false));
  }

  private void pruneLog() {
    var _ =
        cluster
            .getControl()
            .callLeader(0, new ControlRequest.Prune(getPrimaryStatus().appliedPosition()));
  }

  private void insertRows(int rowCount) throws SQLException {
    cluster.execute(
        "orders:0",
        IntStream.range(0, rowCount)
            .mapToObj(id -> formatInsert(id, ROW_BYTES))
            .toArray(String[]::new));
  }

  private void updateRows(int rowCount) throws SQLException {
    cluster.execute(
        "orders:0",
        IntStream.range(0, rowCount)
            .mapToObj(id -> "UPDATE item SET n = n + 1 WHERE id = " + id)
            .toArray(String[]::new));
  }

  private void insertRow(int id, int length) throws SQLException {
    execute(formatInsert(id, length));
  }

  private static String formatInsert(int id, int length) {
    return "INSERT INTO item (id, n, body) VALUES (" + id + ", 0, " + createText(length) + ")";
  }

  private static String createText(int length) {
    return "'" + "a".repeat(length) + "'";
  }

  private boolean isExecuted(String sql) {
    try {
      execute(sql);
      return true;
    } catch (SQLException _) {
      return false;
    }
  }

  private void execute(String sql) throws SQLException {
    cluster.execute("orders:0", sql);
  }

  private static void assertRefused(int expectedErrorNumber, ThrowingCallable statement) {
    assertThatExceptionOfType(SQLException.class)
        .isThrownBy(statement)
        .satisfies(error ->
            assertThat(error.getErrorCode()).as(error.getMessage()).isEqualTo(expectedErrorNumber));
  }
}
