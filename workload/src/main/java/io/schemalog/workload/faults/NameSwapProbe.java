package io.schemalog.workload.faults;

import io.schemalog.client.BlockingSession;
import io.schemalog.client.StatementException;
import io.schemalog.protocol.rpc.Futures;
import io.schemalog.workload.dataset.Dataset;
import io.schemalog.workload.result.ViolationKind;
import io.schemalog.workload.result.Violations;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Reads all shards of a table whose two columns exchange their names shard by shard. The
 * definitions stay equal, so a router that merged by name would put the values of both into one
 * column.
 */
final class NameSwapProbe {
  private static final String TABLE = "name_swap";
  static final String SWAP_STATEMENT =
      "ALTER TABLE "
          + TABLE
          + " CHANGE credit debit INT NOT NULL AFTER id, CHANGE debit credit INT NOT NULL";
  static final String STATE_QUERY = "SELECT debit FROM " + TABLE;

  private static final Duration READ_INTERVAL = Duration.ofMillis(25);

  private NameSwapProbe() {}

  /** Creates the table with one row on each shard. */
  static void createTable(MysqlPrimaries primaries, Dataset dataset) {
    for (int shard = 0; shard < dataset.getShardCount(); shard++) {
      long id = dataset.getId(shard, 0);
      primaries.runOnPrimary(
          shard,
          session -> {
            session.execute(
                "CREATE TABLE "
                    + TABLE
                    + " (id BIGINT PRIMARY KEY, debit INT NOT NULL, credit INT NOT NULL)");
            session.execute("INSERT INTO " + TABLE + " VALUES (" + id + ", 1, 2)");
            return id;
          });
    }
  }

  /**
   * Reads through {@code session} until {@code stopCondition} holds, and returns the count of
   * answers.
   */
  static long readUntil(
      BlockingSession session,
      int shardCount,
      Violations violations,
      BooleanSupplier stopCondition) {
    long answerCount = 0;
    for (; !stopCondition.getAsBoolean(); Futures.sleep(READ_INTERVAL)) {
      try {
        List<List<String>> rows = session.execute("SELECT debit, credit FROM " + TABLE);
        if (!rows.equals(Collections.nCopies(shardCount, List.of("1", "2")))
            && !rows.equals(Collections.nCopies(shardCount, List.of("2", "1")))) {
          violations.add(
              ViolationKind.WRONG_COLUMN, "a read of all shards of " + TABLE + " returned " + rows);
        }
        answerCount++;
      } catch (StatementException exception) {
        if (!exception.isTransient()) {
          violations.add(
              ViolationKind.UNEXPECTED_ERROR,
              "a read of all shards of " + TABLE + " received " + exception.getMessage());
        }
      }
    }
    return answerCount;
  }
}
