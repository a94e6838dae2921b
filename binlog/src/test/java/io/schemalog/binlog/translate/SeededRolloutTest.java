package io.schemalog.binlog.translate;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TypeKind;
import io.schemalog.rollout.script.ScriptAnalysis;
import io.schemalog.sql.ddl.DdlRules;
import io.schemalog.sql.ddl.InMemorySchema;
import io.schemalog.sql.script.MigrationScript;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * A seeded {@code ALTER TABLE} runs in UTC on rows that were written in another time zone. If a
 * rollout's check finds nothing breaking, the application reads the same values afterwards. In any
 * case a mirror is exact or marked. {@code -Dbinlog.statements=N} and {@code -Dbinlog.firstSeed=N}
 * select the seeds.
 */
@ExtendWith(MysqlExtension.class)
final class SeededRolloutTest {
  private static final String APPLICATION_SETTINGS =
      "SET time_zone = '+09:00', div_precision_increment = 12, lc_time_names = 'de_DE'";
  private static final String ROLLOUT_SETTINGS =
      "SET time_zone = '+00:00', div_precision_increment = DEFAULT, lc_time_names = DEFAULT";

  private final List<String> executed = new ArrayList<>();

  @Test
  void compatibleStatementKeepsAllValues(FollowedDatabase database) throws Exception {
    int firstSeed = Integer.getInteger("binlog.firstSeed", 0);
    int seedCount = Integer.getInteger("binlog.statements", 300);
    Map<String, Integer> counts = new TreeMap<>();
    List<String> failures = new ArrayList<>();
    for (int seed = firstSeed; seed < firstSeed + seedCount; seed++) {
      try {
        counts.merge(runSeed(seed, database), 1, Integer::sum);
      } catch (Exception | AssertionError failure) {
        failures.add("Seed %d:\n%s\n%s\n".formatted(seed, String.join(";\n", executed), failure));
        database.reset();
      }
    }
    System.out.println(counts);
    assertThat(String.join("\n", failures)).isEmpty();
    assertThat(counts.get("compatible")).isGreaterThan(seedCount / 10);
    assertThat(counts.get("breaking")).isGreaterThan(seedCount / 8);
  }

  private String runSeed(int seed, FollowedDatabase database) throws Exception {
    RandomValues values = new RandomValues(new Random(new Random(seed).nextLong()));
    database.execute("DROP TABLE IF EXISTS t0", APPLICATION_SETTINGS);
    executed.clear();
    if (!tryExecute(createTable(values), database)) {
      return "invalid";
    }
    TableDefinition source = database.history.catalog().find("t0");
    tryExecute(
        "INSERT IGNORE t0 (id, n, at, c0) VALUES (0, 2, '2026-01-02 03:00:00', %s)"
            .formatted(values.createValue(source.findColumn("c0"))),
        database);
    // A row event has a virtual column's value in the writer's time zone, and a snapshot in UTC.
    if (source.findColumn("c0").type().kind() == TypeKind.TIMESTAMP
        && source.findColumn("g").generation().endsWith("VIRTUAL")) {
      return "invalid";
    }
    String alter = "ALTER TABLE t0 " + createClause(values, source);
    InMemorySchema schema =
        new InMemorySchema(database.history.getVersionsAt(database.history.knownIndex()));
    boolean isBreaking;
    try {
      isBreaking =
          ScriptAnalysis.analyze(MigrationScript.parse(alter), schema, DdlRules.OFFLINE, false)
              .isBreaking();
    } catch (SqlException _) {
      return "invalid";
    }
    Map<Integer, String> expected = readValues(database);
    database.execute(ROLLOUT_SETTINGS);
    if (!tryExecute(alter, database)) {
      return "invalid";
    }
    database.checkMirror();
    if (isBreaking) {
      return "breaking";
    }
    database.execute(APPLICATION_SETTINGS);
    assertThat(readValues(database)).containsAllEntriesOf(expected);
    return "compatible";
  }

  private static String createTable(RandomValues values) {
    return "CREATE TABLE t0 (id INT, n INT, at TIMESTAMP, c0 %s, g %s) %s"
        .formatted(
            values.pickType().sql(),
            values.pick(
                "BIGINT AS (n + 1) STORED",
                values.pick(
                        "LONGTEXT AS (HEX(c0))",
                        "BIGINT AS (CRC32(c0))",
                        "BIGINT AS (LENGTH(c0))",
                        "INT AS (c0 = 'A')")
                    + values.pick("", " STORED"),
                values.pick(
                        "DATE AS (at)",
                        "TIMESTAMP AS (MAKEDATE(2026, n))",
                        "TEXT AS (FROM_UNIXTIME(n))",
                        "TEXT AS (n / 3)",
                        "TEXT AS (MONTHNAME(MAKEDATE(2026, n)))",
                        "TINYINT AS (n * 100)")
                    + " STORED"),
            values.pick(
                "",
                "",
                "",
                "ENGINE = MyISAM",
                "PARTITION BY LIST (n) (PARTITION p0 VALUES IN (1, 2))"));
  }

  private static String createClause(RandomValues values, TableDefinition table) {
    return switch (values.random().nextInt(4)) {
      case 0, 1 -> "MODIFY c0 " + values.pickType().sql() + values.pick("", ", DROP g");
      case 2 ->
          values.pick(
              "MODIFY at " + values.pick("DATETIME", "DATETIME(3)", "TIMESTAMP(3)"),
              "MODIFY " + values.pick("id ", "n ") + values.pick("BIGINT", "DECIMAL(20,2)"),
              "MODIFY g BIGINT AS (n * 100) STORED",
              "CONVERT TO " + values.createCharset(),
              "REORGANIZE PARTITION p0 INTO (PARTITION p0 VALUES IN (1, 3))",
              "PARTITION BY KEY (id)",
              "ORDER BY n");
      default ->
          new RandomStatements(values.random().nextLong())
              .createClause(table)
              .replaceFirst("^RENAME TO .*", "FORCE");
    };
  }

  private boolean tryExecute(String sql, FollowedDatabase database) throws Exception {
    try {
      database.execute(sql);
    } catch (SQLException _) {
      return false;
    }
    executed.add(sql);
    database.follow(Integer.MAX_VALUE);
    return true;
  }

  /** Returns the values by column id, without the zeros that a wider type adds to their text. */
  private static Map<Integer, String> readValues(FollowedDatabase database) throws SQLException {
    Map<Integer, String> values = new TreeMap<>();
    for (Column column : database.history.catalog().find("t0").columns()) {
      String expression =
          switch (column.type().family()) {
            case INTEGER, DECIMAL ->
                "REGEXP_REPLACE(CONCAT(`%s`), '^0+|[.]0*$|(?<=[.][0-9]{1,30})0+$', '')";
            case FLOAT, DOUBLE -> "CAST(`%s` AS DOUBLE)";
            case BIT -> "CAST(`%s` AS UNSIGNED)";
            case DATE, TIME, DATETIME -> "REGEXP_REPLACE(CONCAT(`%s`), '[0:. ]*$', '')";
            case BYTES -> "HEX(`%s`)";
            case STRING, ENUM, SET, JSON, YEAR -> "CONVERT(`%s` USING utf8mb4)";
          };
      values.put(
          column.id(),
          database
              .session
              .queryRows(
                  ("SELECT " + expression + ", `%1$s` IS NULL FROM t0").formatted(column.name()))
              .toString());
    }
    return values;
  }
}
