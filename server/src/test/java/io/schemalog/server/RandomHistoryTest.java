package io.schemalog.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.catalog.SqlException;
import io.schemalog.protocol.control.ChangeOutcome;
import io.schemalog.protocol.query.QueryResponse;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/**
 * Interleaves writes with index builds, conversions and key changes. The primary, a replica that
 * builds at its own pace, and checkpoints taken in the middle of builds must all match a model.
 */
class RandomHistoryTest {
  private static final int ROW_COUNT = 2_500;
  private static final List<String> CHANGES =
      List.of(
          "ADD INDEX by_code (code)",
          "DROP INDEX by_code",
          "ADD UNIQUE by_serial (serial)",
          "DROP INDEX by_serial",
          "MODIFY code BIGINT FIRST",
          "MODIFY code DECIMAL(12, 2) AFTER id",
          "MODIFY code INT AFTER serial",
          "ADD filler INT DEFAULT 3 FIRST",
          "DROP filler",
          "DROP PRIMARY KEY, ADD PRIMARY KEY (id, serial)",
          "DROP PRIMARY KEY, ADD PRIMARY KEY (id)");

  @Property(tries = 6)
  void allCopiesMatchModel(@ForAll long seed) throws IOException {
    Random random = new Random(seed);
    ServerFixture primary =
        ServerFixture.startPrimary(
            "CREATE TABLE item (id INT PRIMARY KEY, code INT, serial INT NOT NULL)");
    ServerFixture replica = ServerFixture.startReplica();
    RouterFixture router = new RouterFixture(primary);
    router.insertRows("item", ROW_COUNT, "%1$d, 0, %1$d");
    Map<Integer, Integer> codesById = new TreeMap<>();
    IntStream.rangeClosed(1, ROW_COUNT).forEach(id -> codesById.put(id, 0));
    CompletableFuture<ChangeOutcome> change =
        CompletableFuture.completedFuture(new ChangeOutcome.NoEffect());
    for (int step = 1; step <= 400; step++) {
      if (change.isDone() && random.nextInt(4) == 0) {
        assertThat(change.join())
            .isInstanceOfAny(ChangeOutcome.Saved.class, ChangeOutcome.NoEffect.class);
        change = submitApplicableChange(primary, random);
      }
      for (int count = 0; count < 5; count++) {
        submitWrite(router, codesById, random);
      }
      primary.loop.runIteration();
      if (random.nextBoolean()) {
        primary.log.commitAndConfirm();
        replica.replicateFrom(primary);
      }
      if (random.nextInt(3) == 0) {
        replica.loop.runIteration();
      }
      if (step % 50 == 0) {
        primary.runUntilIdle();
        replica.replicateFrom(primary);
        assertMatchesModel(
            ServerFixture.restoreReplica(
                replica.writeCheckpoint(), replica.state.getAppliedPosition()),
            codesById);
      }
    }
    assertMatchesModel(primary, codesById);
    assertMatchesModel(replica, codesById);
    assertThat(primary.applyDdl("DROP TABLE item")).isInstanceOf(ChangeOutcome.Saved.class);
    replica.replicateFrom(primary);
    replica.runUntilIdle();
    assertThat(List.of(primary, replica))
        .allMatch(server -> server.context.rows().getSizeBytes() == 0);
  }

  private static CompletableFuture<ChangeOutcome> submitApplicableChange(
      ServerFixture server, Random random) {
    while (true) {
      try {
        return server.submitDdl("ALTER TABLE item " + CHANGES.get(random.nextInt(CHANGES.size())));
      } catch (SqlException _) {
        // The clause does not fit the current definition; draw another.
      }
    }
  }

  private static void submitWrite(
      RouterFixture router, Map<Integer, Integer> codesById, Random random) {
    int id = 1 + random.nextInt(random.nextBoolean() ? 20 : ROW_COUNT);
    Integer code = random.nextInt(3) == 0 ? null : random.nextInt(5);
    String sql =
        code == null
            ? "DELETE FROM item WHERE id = " + id
            : "INSERT INTO item (id, code, serial) VALUES (%d, %d, %d) ON DUPLICATE KEY UPDATE code = %d"
                .formatted(id, code, id, code);
    router
        .submit(sql)
        .thenAccept(response -> {
          // A write that changes no row can be answered after a later one that does.
          if (response instanceof QueryResponse.Written written && written.affectedRows() > 0) {
            codesById.compute(id, (_, _) -> code);
          }
        });
  }

  private static void assertMatchesModel(ServerFixture server, Map<Integer, Integer> codesById) {
    server.runUntilIdle();
    RouterFixture router = new RouterFixture(server);
    assertThat(router.queryRows("SELECT id FROM item WHERE serial > 0 ORDER BY id"))
        .isEqualTo(codesById.keySet().stream().map(String::valueOf).toList());
    for (int code = 0; code < 5; code++) {
      int expectedCode = code;
      assertThat(router.queryRows("SELECT id FROM item WHERE code = " + code + " ORDER BY id"))
          .isEqualTo(
              codesById.keySet().stream()
                  .filter(id -> codesById.get(id) == expectedCode)
                  .map(String::valueOf)
                  .toList());
    }
  }
}
