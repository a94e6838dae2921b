package io.schemalog.binlog.translate;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.binlog.source.UnfollowableException;
import io.schemalog.catalog.history.SchemaHistory;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * After each of many seeded statements, the history equals {@code information_schema} and a mirror
 * equals the tables. {@code -Dbinlog.seeds=N} and {@code -Dbinlog.firstSeed=N} select the seeds.
 */
@ExtendWith(MysqlExtension.class)
final class SeededFollowTest {
  private static final int STEP_COUNT = 100;

  /** With a {@code batchSize} above 1, MySQL is ahead of the statement that is followed. */
  @ParameterizedTest
  @CsvSource({"1, false", "1, true", "5, true"})
  void historyAndMirrorEqualMysqlAfterEachStatement(
      int batchSize, boolean changesRowFormats, FollowedDatabase database) throws Exception {
    runSeeds(
        batchSize,
        (statements, step) ->
            changesRowFormats && step % 20 == 0
                ? statements.createRowFormatChange()
                : statements.createStatement(database.history.catalog()),
        database);
  }

  @Test
  void historyAndMirrorEqualMysqlAfterConversionsThatAddText(FollowedDatabase database) {
    runSeeds(
        1,
        (statements, step) ->
            step % 10 == 0
                ? statements.createConversionWithTextColumn()
                : statements.createStatement(database.history.catalog()),
        database);
  }

  /** {@code generator} returns the statement of a step. */
  private static void runSeeds(
      int batchSize,
      BiFunction<RandomStatements, Integer, String> generator,
      FollowedDatabase database) {
    int firstSeed = Integer.getInteger("binlog.firstSeed", 0);
    int seedCount = Integer.getInteger("binlog.seeds", 6);
    List<String> failures = new ArrayList<>();
    int executedCount = 0;
    for (int seed = firstSeed; seed < firstSeed + seedCount; seed++) {
      List<String> executed = new ArrayList<>();
      try {
        runSeed(seed, batchSize, generator, database, executed);
      } catch (Exception | AssertionError failure) {
        failures.add(
            "Seed %d:\n%s\nFailure: %s\n".formatted(seed, String.join(";\n", executed), failure));
      }
      executedCount += executed.size();
    }
    System.out.printf(
        "%d statements, %d unlogged changes%n", executedCount, database.unloggedCauses.size());
    assertThat(String.join("\n", failures)).isEmpty();
    assertThat(executedCount).isGreaterThan(seedCount * STEP_COUNT / 3);
  }

  private static void checkStatement(String sql, FollowedDatabase database) throws Exception {
    try {
      if (sql.matches("(?s)(SET|INSERT|UPDATE|DELETE) .*")) {
        database.checkMirror();
      } else {
        database.check();
      }
    } catch (UnfollowableException stop) {
      // MySQL has made labels invalid text, and shows other labels than it stores.
      assertThat(stop.getMessage()).contains("the bytes of the labels");
      database.execute(
          "SET foreign_key_checks = 0",
          "DROP TABLE IF EXISTS t0, t1, t2, t3",
          "SET foreign_key_checks = 1");
      database.attach();
    }
  }

  static void runSeed(
      int seed,
      int batchSize,
      BiFunction<RandomStatements, Integer, String> generator,
      FollowedDatabase database,
      List<String> executed)
      throws Exception {
    database.reset();
    database.defersSnapshots = batchSize > 1;
    database.execute("SET explicit_defaults_for_timestamp = " + (seed % 3 != 0));
    RandomStatements statements = new RandomStatements(seed);
    for (int step = 1; step <= STEP_COUNT; step++) {
      String sql = generator.apply(statements, step);
      try {
        database.execute(sql);
      } catch (SQLException _) {
        // A refused write to MyISAM can have changed rows.
        if (batchSize == 1) {
          database.follow(Integer.MAX_VALUE);
        }
        continue;
      }
      executed.add(sql);
      if (executed.size() % batchSize != 0 && !database.history.catalog().toSortedMap().isEmpty()) {
        continue;
      }
      checkStatement(batchSize == 1 ? sql : "", database);
      if (step % 15 == 0) {
        database.resume();
      } else if (step == STEP_COUNT / 2 && seed % 2 == 0) {
        executed.add("-- attached again");
        database.history = SchemaHistory.empty(0);
        database.attach();
      }
    }
  }
}
