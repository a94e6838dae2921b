package io.schemalog.server;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.protocol.control.ChangeOutcome;
import io.schemalog.protocol.query.ReadMode;
import java.util.ArrayDeque;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A schema change with many definitions is decoded beside the event loop. */
class LargeChangeTest {
  private static final int TABLE_COUNT = 40;
  private static final String READ = "SELECT n FROM unchanged WHERE id = 1";
  private static final String RENAME =
      "RENAME TABLE " + joinNumbered(TABLE_COUNT, index -> "t%d TO s%1$d".formatted(index));

  private final ServerFixture primary =
      ServerFixture.startPrimary("CREATE TABLE unchanged (id INT PRIMARY KEY, n INT)");
  private final RouterFixture router = new RouterFixture(primary);

  @BeforeEach
  void createTables() {
    String columns = joinNumbered(200, index -> "column_" + index + " INT");
    for (int index = 0; index < TABLE_COUNT; index++) {
      primary.applyDdl("CREATE TABLE t%d (id INT PRIMARY KEY, %s)".formatted(index, columns));
    }
    router.write("INSERT INTO unchanged VALUES (1, 0)", "INSERT INTO t7 (id) VALUES (7)");
  }

  @Test
  void primaryServesOtherTablesMeanwhileAndDecodesOnce() {
    primary.heldWorkerTasks = new ArrayDeque<>();
    var outcome = primary.submitDdl(RENAME);
    router.write("UPDATE unchanged SET n = 1 WHERE id = 1");

    assertThat(router.queryRows(READ)).containsExactly("1");
    assertThat(outcome).isNotDone();
    primary.heldWorkerTasks.remove().run();
    assertThat(primary.await(outcome)).isInstanceOf(ChangeOutcome.Saved.class);
    assertThat(primary.heldWorkerTasks).isEmpty();
    assertThat(router.queryRows("SELECT id FROM s7")).containsExactly("7");
  }

  @Test
  void replicaServesOtherTablesMeanwhile() {
    ServerFixture replica = ServerFixture.startReplica();
    replica.replicateFrom(primary);
    primary.applyDdl(RENAME);
    RouterFixture reader = new RouterFixture(replica);
    replica.heldWorkerTasks = new ArrayDeque<>();

    assertThat(replica.machine.apply(primary.log.entries.getLast())).isFalse();
    assertThat(reader.decodeRows(replica.await(reader.submit(reader.plan(READ, ReadMode.REPLICA)))))
        .containsExactly("0");
    replica.releaseWorker();
    replica.replicateFrom(primary);
    assertThat(replica.state.getHistory().catalog())
        .isEqualTo(primary.state.getHistory().catalog());
  }

  private static String joinNumbered(int count, IntFunction<String> formatter) {
    return IntStream.range(0, count).mapToObj(formatter).collect(joining(", "));
  }
}
