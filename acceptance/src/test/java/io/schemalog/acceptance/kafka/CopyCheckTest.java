package io.schemalog.acceptance.kafka;

import static io.schemalog.acceptance.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.TestCluster;
import io.schemalog.codec.ByteWriter;
import io.schemalog.kafka.shard.RowCounts;
import io.schemalog.kafka.shard.ShardOffset;
import io.schemalog.kafka.shard.ShardPoller;
import io.schemalog.kafka.shard.TableSelection;
import io.schemalog.kafka.shard.TopicState;
import io.schemalog.protocol.cluster.Credential;
import io.schemalog.protocol.transport.NettyEventLoop;
import io.schemalog.stream.ChangeEvent;
import io.schemalog.stream.Checkpoint;
import io.schemalog.stream.ReaderOptions;
import io.schemalog.stream.StartPoint;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

final class CopyCheckTest implements ShardPoller.Listener {
  @AutoClose private final TestCluster cluster = TestCluster.start(1, 1);

  @AutoClose
  private final NettyEventLoop loop =
      NettyEventLoop.start(cluster.getDirectory(), Credential.STREAM, "test");

  private final List<ShardOffset> offsets = new ArrayList<>();
  private String acceptedTables = "";
  private String failure;

  @Test
  void onlyTheCopyThatOmitsRowsFailsWhereverTheTaskRestarts() throws Exception {
    cluster.execute(
        "orders",
        "CREATE TABLE t (id INT PRIMARY KEY)",
        "INSERT INTO t VALUES (1), (2)",
        "CREATE TABLE u LIKE t",
        "INSERT INTO u VALUES (1)");
    pollUntil(null, () -> !offsets.isEmpty() && !offsets.getLast().needsSnapshot());
    ShardOffset afterSnapshot = offsets.getLast();

    // An offset without counts gets them when the table is sent again.
    offsets.clear();
    pollUntil(
        new ShardOffset(afterSnapshot.checkpoint(), false)
            .withSelection(TableSelection.EMPTY.withStaleTables(List.of("t"))),
        () -> !offsets.isEmpty() && offsets.getLast().topics().equals(TopicState.EMPTY));
    ShardOffset afterRefresh = offsets.getLast();

    cluster.execute(
        "orders",
        "INSERT INTO t VALUES (3), (4)",
        "DELETE FROM t WHERE id = 1",
        "CREATE TABLE _t_new LIKE t",
        "INSERT INTO _t_new VALUES (2), (3), (4)",
        "RENAME TABLE t TO _t_old, _t_new TO t",
        "CREATE TABLE _t_new LIKE t",
        "INSERT INTO _t_new VALUES (2), (3), (4)",
        "DELETE FROM _t_new WHERE id = 2",
        "DROP TABLE t",
        "RENAME TABLE _t_new TO t",
        "CREATE TABLE _u_new LIKE u",
        "RENAME TABLE u TO _u_old, _u_new TO u");
    offsets.clear();
    pollUntil(afterSnapshot, () -> false);
    String expected = "replaces at least 3 rows of table t with the 2 rows of _t_new";
    assertThat(failure).contains(expected);
    ShardOffset failed = offsets.getLast();

    offsets.add(afterRefresh);
    for (ShardOffset offset : offsets.stream().distinct().toList()) {
      pollUntil(offset, () -> false);
      assertThat(failure).contains(expected);
    }

    acceptedTables = "t";
    pollUntil(failed, () -> false);
    assertThat(failure).contains("of table u with the 0 rows");

    acceptedTables = "t,u";
    cluster.execute("orders", "CREATE TABLE _t_new LIKE t");
    offsets.clear();
    pollUntil(failed, () -> !offsets.isEmpty() && !hasUncheckedCopy(offsets.getLast()));
    acceptedTables = "u";
    cluster.execute("orders", "RENAME TABLE t TO _t_del, _t_new TO t");
    pollUntil(offsets.getLast(), () -> false);
    assertThat(failure).contains("at least 2 rows of table t with the 0 rows");
  }

  @Test
  void cutOverWithAFutureCommitTimeIsChecked() throws Exception {
    cluster.execute(
        "orders", "CREATE TABLE _t_new (id INT PRIMARY KEY)", "RENAME TABLE _t_new TO t");
    pollUntil(null, () -> !offsets.isEmpty() && !offsets.getLast().needsSnapshot());
    Checkpoint checkpoint = offsets.getLast().checkpoint();
    ByteWriter uncheckedCopy = new ByteWriter();
    uncheckedCopy.writeStrings(List.of());
    uncheckedCopy.writeVarInt(1);
    List.of("t", "_t_new").forEach(uncheckedCopy::writeString);
    checkpoint.findPosition(0).encode(uncheckedCopy);
    uncheckedCopy.writeVarLong(Instant.now().plus(Duration.ofHours(1)).toEpochMilli());
    uncheckedCopy.writeVarLong(5);
    var counts = new RowCounts(Base64.getEncoder().encodeToString(uncheckedCopy.toByteArray()), "");

    pollUntil(new ShardOffset(checkpoint, false, TopicState.EMPTY, counts), () -> false);
    assertThat(failure).contains("at least 5 rows of table t with the 0 rows");
  }

  private static boolean hasUncheckedCopy(ShardOffset offset) {
    return new String(
            Base64.getDecoder().decode(offset.rowCounts().tables()), StandardCharsets.ISO_8859_1)
        .contains("_new");
  }

  /** Polls from {@code stored} until {@code condition} holds or {@link #failure} is set. */
  private void pollUntil(ShardOffset stored, BooleanSupplier condition) throws Exception {
    failure = null;
    try (var poller =
        new ShardPoller(
            loop,
            cluster.getDirectory().config(),
            0,
            () -> new ReaderOptions("test").from(StartPoint.SNAPSHOT).tables(List.of("?")),
            stored == null ? null : ShardOffset.parse(0, stored.toMap()),
            stored == null ? TopicState.EMPTY : stored.topics(),
            Duration.ofMillis(1))) {
      waitUntil(
          "the condition holds or the poller fails",
          () -> {
            try {
              poller.poll(this);
            } catch (IllegalStateException e) {
              failure = e.getMessage();
            }
            if (poller.isAwaitingCommit()) {
              poller.onCommitted(offsets.getLast());
            }
            return failure != null || condition.getAsBoolean();
          });
    }
  }

  @Override
  public void onEvent(ChangeEvent event, ShardOffset previous, ShardOffset next) {
    offsets.add(next);
  }

  @Override
  public void onHeartbeat(ShardOffset offset) {
    offsets.add(offset);
  }

  @Override
  public boolean checksCopies(String table) {
    return true;
  }

  @Override
  public boolean acceptsPartialCopy(String table) {
    return acceptedTables.contains(table);
  }

  @Override
  public boolean isCutOver(ChangeEvent.ChangedTable table) {
    return table.rowSource().endsWith("_new");
  }
}
