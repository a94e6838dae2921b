package io.schemalog.binlog.translate;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.binlog.change.RenameCheck;
import io.schemalog.binlog.source.UnfollowableException;
import io.schemalog.catalog.Column;
import io.schemalog.catalog.SchemaChange;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableChange;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TableVersion;
import io.schemalog.catalog.TypeKind;
import io.schemalog.catalog.history.SchemaHistory;
import io.schemalog.sql.ddl.DdlResolver;
import io.schemalog.sql.ddl.DdlRules;
import io.schemalog.sql.revert.Revert;
import java.sql.SQLException;
import java.sql.SQLNonTransientConnectionException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Reverting seeded DDL on a real server restores {@code SHOW CREATE TABLE} and keeps the values of
 * the remaining columns, or is refused before its first statement. {@code -Dbinlog.seeds=N} and
 * {@code -Dbinlog.firstSeed=N} select the seeds.
 */
@ExtendWith(MysqlExtension.class)
final class SeededRevertTest {
  private interface Executor {
    void execute(String sql) throws Exception;
  }

  private static final int ROUND_COUNT = 25;

  /** The trial has refused an inexact plan. Every plan for the fixed seeds must be exact. */
  private static final String INEXACT_OUTCOME = "would be inexact";

  /** By seed, the one statement after which MySQL 8.4.2 corrupts a table or crashes. */
  private static final Map<Integer, String> CRASHING_STATEMENTS =
      Map.of(
          242, "ALTER TABLE t1 RENAME COLUMN `id` TO c8, ADD c6 TIMESTAMP(2) AFTER `n`",
          276, "ALTER TABLE `t0` DROP COLUMN `c8`, RENAME COLUMN `é 1` TO `id`",
          506, "ALTER TABLE orders.t0 RENAME COLUMN `é 0` TO c0, RENAME COLUMN `id` TO `é 0`",
          1023, "ALTER TABLE orders.t3 DROP COLUMN `c5`, RENAME COLUMN `é 1` TO `é 0`");

  /** The seeds that have the check of {@link #mysqlExpandsATwoDigitYearToAnEquivalentCheck}. */
  private static final Set<Integer> TWO_DIGIT_YEAR_SEEDS = Set.of(146, 169);

  /** The seed that restores a numeric index on the text 'true'. */
  private static final int FOUR_BYTE_TEXT_SEED = 178;

  private final Map<String, Integer> outcomeCounts = new TreeMap<>();
  private final List<String> executed = new ArrayList<>();
  private int currentSeed;

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true"})
  void revertRestoresDefinitionsAndKeepsValues(
      boolean usesUncommonText, boolean allowBreaking, FollowedDatabase database) throws Exception {
    int firstSeed = Integer.getInteger("binlog.firstSeed", 0);
    runSeeds(
        firstSeed,
        Integer.getInteger("binlog.seeds", 3),
        usesUncommonText,
        allowBreaking,
        database);
    assertThat(outcomeCounts.get("restored")).isGreaterThan(ROUND_COUNT);
    if (firstSeed == 0 && Integer.getInteger("binlog.seeds") == null) {
      assertThat(outcomeCounts).doesNotContainKey(INEXACT_OUTCOME);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "146, false, true",
    "156, false, false",
    "169, false, false",
    "178, false, false",
    "242, false, false",
    "276, false, false",
    "498, false, false",
    "506, false, false",
    "574, false, false",
    "1023, false, true"
  })
  void revertIsExactForSeedsThatOnceFailed(
      int seed, boolean usesUncommonText, boolean allowBreaking, FollowedDatabase database)
      throws Exception {
    runSeeds(seed, 1, usesUncommonText, allowBreaking, database);
    assertThat(outcomeCounts).containsKey("restored").doesNotContainKey(INEXACT_OUTCOME);
  }

  @Test
  void mysqlExpandsATwoDigitYearToAnEquivalentCheck(FollowedDatabase database) throws Exception {
    String allYears =
        IntStream.rangeClosed(1901, 2155).mapToObj(year -> ", (" + year + ")").collect(joining());
    database.execute("CREATE TABLE t (n YEAR, CHECK (n <> 77))");
    for (String literal : List.of("77", "1977")) {
      assertThat(database.session.queryRows("SHOW CREATE TABLE t").getFirst().getLast())
          .contains("CHECK ((`n` <> " + literal + "))");
      database.execute("INSERT IGNORE t VALUES (0)" + allYears);
      assertThat(database.session.queryRows("SELECT COUNT(*), SUM(n + 0 = 1977) FROM t"))
          .containsExactly(List.of("255", "0"));
      database.execute("DELETE FROM t", "ALTER TABLE t COMMENT ''");
    }
  }

  private void runSeeds(
      int firstSeed,
      int seedCount,
      boolean usesUncommonText,
      boolean allowBreaking,
      FollowedDatabase database)
      throws Exception {
    List<String> failures = new ArrayList<>();
    for (int seed = firstSeed; seed < firstSeed + seedCount; seed++) {
      database.reset();
      currentSeed = seed;
      RandomStatements statements = new RandomStatements(seed);
      try {
        for (int round = 0; round < ROUND_COUNT; round++) {
          executeStatements(
              database, statements, "(CREATE|ALTER) TABLE|INSERT", 3, database::execute);
          if (usesUncommonText && round % 5 == 0) {
            createUncommonTables(database);
          }
          outcomeCounts.merge(
              runRound(database, statements, 1 + round % 3, allowBreaking), 1, Integer::sum);
        }
      } catch (Exception | AssertionError failure) {
        if (failure instanceof UnfollowableException
            && failure.getMessage().contains("the bytes of the labels")) {
          continue;
        }
        failures.add("Seed %d:\n%s\n%s\n".formatted(seed, String.join(";\n", executed), failure));
        if (!database.session.getConnection().isValid(0)) {
          database.mysql.restart();
        }
      }
    }
    System.out.println(outcomeCounts);
    assertThat(String.join("\n", failures)).isEmpty();
  }

  /** Two tables have what MySQL does not show at an attach, and two what depends on the session. */
  private static void createUncommonTables(FollowedDatabase database) throws Exception {
    database.reset();
    database.execute(
        "CREATE TABLE t0 (n INT, c0 TEXT DEFAULT ('👍'), c1 TEXT AS (CONCAT(n, '👍')))",
        "CREATE TABLE t1 (n INT, c0 TEXT, FULLTEXT (c0) WITH PARSER ngram)");
    database.attach();
    database.execute(
        "SET sql_mode = 'PIPES_AS_CONCAT,HIGH_NOT_PRECEDENCE'",
        "CREATE TABLE t2 (n INT, c0 TEXT AS (n || n))",
        "CREATE TABLE t3 (n INT, c0 INT AS (NOT n BETWEEN 1 AND 5))",
        "SET sql_mode = DEFAULT");
    database.follow(Integer.MAX_VALUE);
  }

  private String runRound(
      FollowedDatabase database, RandomStatements statements, int ddlCount, boolean allowBreaking)
      throws Exception {
    executed.clear();
    Map<String, String> original = readDefinitions(database);
    RecordedRollout rollout = new RecordedRollout(database);
    executeStatements(
        database, statements, "(CREATE|ALTER|RENAME|DROP) TABLE", ddlCount, rollout::execute);
    executeStatements(database, statements, "INSERT|UPDATE", 1, database::execute);
    Revert revert = rollout.planRevert();
    if (!revert.conflicts().isEmpty()) {
      return "conflict";
    }
    Map<String, String> values = readValues(database);
    CheckedRevert checked = new CheckedRevert(database, revert, allowBreaking);
    String refusal = checked.runUnlessRefused(executed::add, this::verifyRefusal);
    if (refusal != null && refusal.contains("cannot be restored exactly")) {

      checked.executeChanges();
      assertThat(readDefinitions(database)).as(refusal).isNotEqualTo(original);
      return INEXACT_OUTCOME;
    } else if (refusal != null) {
      return refusal.endsWith("--allow-breaking") ? "would discard values" : "would fail";
    }
    assertThat(readDefinitions(database)).containsExactlyEntriesOf(original);
    if (!allowBreaking) {
      readValues(database)
          .forEach((column, text) -> assertThat(text).isEqualTo(values.getOrDefault(column, text)));
    }
    return "restored";
  }

  private void verifyRefusal(CheckedRevert revert, String reason) throws SQLException {
    if (revert.changes().stream().map(SchemaChange::ddl).anyMatch(this::crashesMysql)) {
      assertThat(reason).contains("of a foreign key in a statement that adds or drops a column");
      revert.assertBreaksForeignKey(reason);
      return;
    }
    if (currentSeed == FOUR_BYTE_TEXT_SEED
        && reason.endsWith("index functional_index: Truncated incorrect DOUBLE value: 'true'")) {
      // MySQL 8.4.2 omits the error for exactly four non-numeric bytes in a long VARCHAR.
      revert.database().execute("UPDATE IGNORE t2 SET n = 'true!' WHERE n = 'true'");
    }
    revert.assertMysqlRejects(reason);
  }

  private boolean crashesMysql(String sql) {
    return sql.equals(CRASHING_STATEMENTS.get(currentSeed));
  }

  /** Executes {@code count} statements that start with {@code pattern}, and that MySQL accepts. */
  private void executeStatements(
      FollowedDatabase database,
      RandomStatements statements,
      String pattern,
      int count,
      Executor executor)
      throws Exception {
    for (int attempt = 0, remaining = count; remaining > 0 && attempt < 100; attempt++) {
      String sql = statements.createStatement(database.history.catalog());

      if (crashesMysql(sql)) {
        assertRolloutIsRefused(sql, database);
      } else if (sql.matches("(?s)(" + pattern + ") .*")
          && !sql.matches("(?s).*(SELECT|PARTITION p0).*")) {
        long knownIndex = database.history.knownIndex();
        SQLException error = null;
        try {
          executor.execute(sql);
          executed.add(sql);
          remaining--;
        } catch (SQLNonTransientConnectionException crash) {
          throw new AssertionError("mysqld has crashed in " + sql, crash);
        } catch (SQLException rejection) {
          // Another statement replaces it.
          error = rejection;
        }
        database.follow(Integer.MAX_VALUE);
        if (error != null) {
          assertThat(database.history.getChangesAfter(knownIndex))
              .as("mysqld has applied %s despite %s", sql, error)
              .isEmpty();
        }
      }
    }
  }

  private static void assertRolloutIsRefused(String sql, FollowedDatabase database)
      throws SQLException {
    SchemaHistory history = database.history;
    String executedSet = database.session.queryValue("SELECT @@gtid_executed");
    List<TableChange> changes =
        DdlResolver.parse(sql.replace("orders.", ""), DdlRules.OFFLINE)
            .resolve(history.getVersionsAt(history.knownIndex()), Instant.EPOCH);
    assertThat(changes).as(sql).anyMatch(change -> hasHarmfulRename(change, history));
    assertThatThrownBy(() ->
            RenameCheck.checkChange(
                database.session, history, new SchemaChange("", sql, "r1", changes)))
        .isInstanceOfSatisfying(
            SqlException.class,
            refusal -> assertThat(refusal.error()).isEqualTo(SqlError.ROLLOUT_STOPPED));
    assertThat(database.session.queryValue("SELECT @@gtid_executed")).isEqualTo(executedSet);
  }

  /**
   * Returns whether {@code change} renames a referenced column, or gives a column another's name.
   */
  private static boolean hasHarmfulRename(TableChange change, SchemaHistory history) {
    if (!(change instanceof TableChange.Alter alter)) {
      return false;
    }
    TableDefinition source = history.catalog().find(alter.sourceName());
    String constraints =
        history.catalog().toSortedMap().values().stream()
            .map(table -> table.constraints().toString())
            .collect(joining());
    return source.columns().stream()
        .anyMatch(old -> {
          Column column = alter.definition().findColumnById(old.id());
          return column != null
              && !column.name().equals(old.name())
              && (source.findColumn(column.name()) != null
                  || constraints.contains(
                      "REFERENCES `%s` (`%s`)".formatted(alter.sourceName(), old.name())));
        });
  }

  /**
   * Omits counters, storage options, the order of indexes, and clauses that the history does not
   * keep.
   */
  private Map<String, String> readDefinitions(FollowedDatabase database) throws SQLException {
    Map<String, String> definitions = new TreeMap<>();
    for (List<String> row : database.session.queryRows("SHOW TABLES")) {
      String text =
          database.session.queryRows("SHOW CREATE TABLE " + row.getFirst()).getFirst().get(1);
      if (TWO_DIGIT_YEAR_SEEDS.contains(currentSeed) && text.contains("\n  `n` year")) {
        // Any ALTER TABLE, even one without effect, makes MySQL spell this year in full.
        text = text.replace("CHECK ((`n` <> 77))", "CHECK ((`n` <> 1977))");
      }
      String collations =
          database
              .session
              .queryRows(
                  "SELECT collation_name FROM information_schema.columns WHERE table_schema = 'orders' AND table_name = ? ORDER BY ordinal_position",
                  row.getFirst())
              .toString();
      definitions.put(
          row.getFirst(),
          text.replaceAll(
                      " AUTO_INCREMENT=\\d+| ON DELETE RESTRICT|(?<=point|geometry|\\*/) DEFAULT NULL| (CHARACTER SET|COLLATE) \\w+|/\\*!50100 TABLESPACE \\S+ \\*/ |(?s)\n/\\*!50100 PARTITION.*|(?m),$",
                      "")
                  .lines()
                  .sorted(Comparator.comparing(line -> line.startsWith("  `") ? "" : line))
                  .collect(joining("\n"))
              + collations);
    }
    return definitions;
  }

  /** Returns each stored column's sorted values without insignificant zeros, by the ids. */
  private static Map<String, String> readValues(FollowedDatabase database) throws SQLException {
    Map<String, String> values = new HashMap<>();
    for (Map.Entry<String, TableVersion> table :
        database.history.getVersionsAt(database.history.knownIndex()).entrySet()) {
      for (Column column : table.getValue().definition().columns()) {
        String sql =
            "SELECT CONVERT(`%s`%s USING utf8mb4) FROM %s"
                .formatted(
                    column.name(),
                    column.type().kind() == TypeKind.BIT ? " + 0" : "",
                    table.getKey());
        if (column.generation() == null) {
          values.put(
              table.getValue().tableId() + "." + column.id(),
              database.session.queryRows(sql).stream()
                  .map(row ->
                      row.getFirst()
                          .replaceAll("^0+|( 00:00:00)?(\\.0*)?$|(?<=\\.\\d{1,30})0+$", ""))
                  .sorted()
                  .collect(joining(", ")));
        }
      }
    }
    return values;
  }
}
