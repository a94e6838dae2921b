package io.schemalog.acceptance.ddl;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.acceptance.CommandResult;
import io.schemalog.acceptance.ExternalTool;
import io.schemalog.acceptance.ReferenceMySql;
import io.schemalog.acceptance.RequiresTool;
import io.schemalog.acceptance.TestCluster;
import io.schemalog.acceptance.ddl.DdlDifferentialRun.Outcome;
import io.schemalog.sql.script.MigrationScript;
import io.schemalog.sql.script.ScriptStatement;
import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Compares DDL with a real MySQL 8.4: replayed files, the resolver alone, and a cluster with rows.
 */
@RequiresTool(ExternalTool.MYSQL_8_4)
class DdlDifferentialTest {
  private static final String COLUMNS_QUERY =
      """
      SELECT table_name, ordinal_position, column_name, column_type, is_nullable, column_default
      FROM information_schema.columns JOIN information_schema.tables USING (table_schema, table_name)
      WHERE table_schema = 'orders' AND table_type = 'BASE TABLE'
      ORDER BY CAST(table_name AS BINARY), ordinal_position
      """;

  private static ReferenceMySql mysql;

  @BeforeAll
  static void startMySql(@TempDir Path directory) throws Exception {
    mysql = ReferenceMySql.start(directory);
  }

  @AfterAll
  static void stopMySql() {
    if (mysql != null) {
      mysql.close();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"rails.sql", "django.sql", "wordpress.sql", "flyway.sql", "types.sql"})
  void replayPrintsTheColumnsOfMySql(String resource)
      throws IOException, SQLException, URISyntaxException {
    Path file = Path.of(getClass().getResource(resource).toURI());
    String output =
        CommandResult.runSchemalog("schema", "replay", file.toString()).requireSuccess();
    try (Connection connection = mysql.connectToEmptyDatabase()) {
      JdbcTarget expected = new JdbcTarget(connection);
      for (ScriptStatement statement : MigrationScript.readFile(file).statements()) {
        expected.execute(statement.sql());
      }
      assertThat(output.lines().skip(1).map(DdlDifferentialTest::parseBatchLine))
          .containsExactlyElementsOf(expected.queryRows(COLUMNS_QUERY));
    }
  }

  @Test
  void resolverAgreesWithMySql() throws SQLException {
    Map<Outcome, Integer> counts = new EnumMap<>(Outcome.class);
    for (long seed : DdlDifferentialRun.listSeeds(6).toArray()) {
      runSeed(new ResolverTarget(), seed, false, counts);
    }
    checkCoverage(counts);
  }

  /** One shard, because a change that only some shards' rows violate has no equivalent in MySQL. */
  @Test
  void clusterAgreesWithMySql() throws IOException, SQLException {
    Map<Outcome, Integer> counts = new EnumMap<>(Outcome.class);
    try (TestCluster cluster = TestCluster.start(1, 1);
        Connection connection = cluster.connect("orders:0")) {
      JdbcTarget actual = new JdbcTarget(connection);
      for (long seed : DdlDifferentialRun.listSeeds(4).toArray()) {
        actual.execute("DROP TABLE IF EXISTS " + String.join(", ", RandomStatements.TABLES));
        runSeed(actual, seed, true, counts);
      }
    }
    checkCoverage(counts);
  }

  @Test
  void comparisonDetectsAnIgnoredColumnPosition() {
    ResolverTarget resolver = new ResolverTarget();
    DdlTarget faulty =
        new DdlTarget() {
          @Override
          public void execute(String sql) throws SQLException {
            resolver.execute(sql.replaceAll(" FIRST| AFTER \\w+", ""));
          }

          @Override
          public Map<String, TableState> readTables() {
            return resolver.readTables();
          }
        };
    assertThatThrownBy(() -> runSeed(faulty, 1, false, new EnumMap<>(Outcome.class)))
        .isInstanceOf(AssertionError.class)
        .hasMessageStartingWith("seed 1: ALTER TABLE");
  }

  private static void runSeed(
      DdlTarget actual, long seed, boolean includesWrites, Map<Outcome, Integer> counts)
      throws SQLException {
    try (Connection connection = mysql.connectToEmptyDatabase()) {
      new DdlDifferentialRun(actual, new JdbcTarget(connection), seed, counts)
          .runStatements(includesWrites);
    }
  }

  /** Refusing everything as unsupported, or with arbitrary numbers, must not pass. */
  private static void checkCoverage(Map<Outcome, Integer> counts) {
    System.out.println("DDL outcomes: " + counts);
    int total = counts.values().stream().mapToInt(Integer::intValue).sum();
    assertThat(counts.get(Outcome.BOTH_ACCEPTED)).isGreaterThan(total / 3);
    assertThat(counts.get(Outcome.BOTH_REFUSED)).isGreaterThan(total / 5);
    assertThat(counts.getOrDefault(Outcome.UNSUPPORTED, 0)).isLessThan(total / 20);
  }

  private static List<String> parseBatchLine(String line) {
    return Stream.of(line.split("\t", -1))
        .map(field -> field.equals("\\N") ? null : field.translateEscapes())
        .toList();
  }
}
