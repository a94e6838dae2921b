package io.schemalog.acceptance.routing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.acceptance.ExternalTool;
import io.schemalog.acceptance.ReferenceMySql;
import io.schemalog.acceptance.RequiresTool;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.placement.Placement;
import io.schemalog.catalog.placement.PlacementRule;
import io.schemalog.catalog.placement.ShardFunction;
import io.schemalog.mysql.server.CharacterSet;
import io.schemalog.router.forwarding.StatementShape;
import io.schemalog.sql.ddl.DdlResolver;
import io.schemalog.sql.ddl.DdlRules;
import io.schemalog.sql.ddl.InMemorySchema;
import io.schemalog.sql.dml.DmlParser;
import io.schemalog.sql.dml.DmlStatement;
import io.schemalog.sql.dml.Functions;
import io.schemalog.sql.merge.MergePlan;
import io.schemalog.sql.merge.MergePlanner;
import io.schemalog.sql.parser.SqlDialect;
import io.schemalog.sql.routing.Destination;
import io.schemalog.sql.routing.RoutingPlan;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A statement that is routed to one shard has there the result and the effect that it has on one
 * unsharded database. The shards and that database are schemas of one MySQL server.
 */
@RequiresTool(ExternalTool.MYSQL_SERVER)
final class RoutingDifferentialTest {
  private static final int SHARD_COUNT = 3;
  private static final int STATEMENT_COUNT = Integer.getInteger("routing.statements", 30_000);
  private static final long SEED = Long.getLong("routing.seed", 1);
  private static final List<String> TABLES =
      List.of("a", "b", "ranged", "hashed", "copied", "fixed");
  private static final Placement PLACEMENT =
      new Placement(
          List.of(
              createEntry("copied", new PlacementRule.Reference()),
              createEntry("fixed", new PlacementRule.OnShard(1)),
              createEntry("hashed", new PlacementRule.ByColumn("k", new ShardFunction.Hash(null))),
              createEntry(
                  "ranged",
                  new PlacementRule.ByColumn(
                      "k",
                      new ShardFunction.Range(List.of(BigDecimal.TWO, BigDecimal.valueOf(4))))),
              createEntry("*", new PlacementRule.ByColumn("k", new ShardFunction.Modulo()))),
          SHARD_COUNT);

  private static final InMemorySchema schema = new InMemorySchema(Map.of());
  private static final List<Connection> shards = new ArrayList<>();
  private static ReferenceMySql server;
  private static Connection whole;
  private static int concatenatedCount;

  @BeforeAll
  static void createDatabases(@TempDir Path directory) throws Exception {
    server = ReferenceMySql.start(directory, ExternalTool.MYSQL_SERVER);
    whole = createDatabase("whole");
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      shards.add(createDatabase("shard" + shard));
    }
    SplittableRandom random = new SplittableRandom(SEED);
    for (String table : TABLES) {
      String ddl = "CREATE TABLE " + table + " (id INT PRIMARY KEY, k BIGINT NOT NULL, v INT)";
      schema.applyChanges(
          DdlResolver.parse(ddl, DdlRules.OFFLINE).resolve(schema.getTables(), Instant.EPOCH));
      execute(whole, ddl);
      for (Connection shard : shards) {
        execute(shard, ddl);
      }
      for (int id = 0; id < 9; id++) {
        insertRow(table, id, random.nextInt(RoutingStatements.KEY_COUNT), random.nextInt(5));
      }
    }
    for (long key = (1L << 53); key < (1L << 53) + 3; key++) {
      insertRow("a", 50 + (int) (key % 10), key, 1);
    }
  }

  @AfterAll
  static void stopServer() {
    server.close();
  }

  @Test
  void generatedStatementsAgreeWithOneDatabase() throws SQLException {
    RoutingStatements generator = new RoutingStatements(SEED);
    int comparedCount = 0;
    for (int index = 0; index < STATEMENT_COUNT; index++) {
      comparedCount += compareIfConfined(generator.generateStatement()) ? 1 : 0;
    }
    assertThat(comparedCount).isGreaterThan(STATEMENT_COUNT / 10);
    assertThat(concatenatedCount).isGreaterThan(STATEMENT_COUNT / 20);
  }

  @Test
  void everydayStatementsAreConfined() throws SQLException {
    for (String sql :
        """
        SELECT * FROM a WHERE k = '9007199254740993'
        SELECT * FROM a WHERE k IN (9007199254740993, 3)
        SELECT a.v FROM a JOIN b ON b.k = a.k LEFT JOIN copied c ON c.id = b.v WHERE a.k = 4
        SELECT COUNT(*) FROM a LEFT JOIN b USING (k) WHERE k = 4 FOR UPDATE OF a SKIP LOCKED
        SELECT * FROM a WHERE k = 1 AND NOT EXISTS (SELECT 1 FROM b WHERE b.k = a.k)
        SELECT * FROM b WHERE k IN (SELECT k FROM a WHERE k = 2 AND v > 1)
        WITH t AS (SELECT k, SUM(v) s FROM a WHERE k = 2 GROUP BY k) SELECT * FROM t JOIN b USING (k)
        WITH RECURSIVE n (i) AS (SELECT 1 UNION SELECT i + 1 FROM n WHERE i < 3) TABLE n
        SELECT RANK() OVER (w ROWS 1 PRECEDING) FROM a WHERE k = 1 WINDOW w AS (ORDER BY id DESC)
        SELECT CASE v WHEN 1 THEN DATE '2020-01-01' + INTERVAL v DAY END FROM a WHERE 5 = k
        SELECT TRIM(BOTH 'x' FROM v), CAST(v AS DECIMAL(5, 2)), EXTRACT(DAY FROM v) FROM fixed
        SELECT * FROM a USE INDEX (PRIMARY), LATERAL (SELECT MAX(v) m FROM b WHERE b.k = a.k) d WHERE a.k = 1
        (SELECT id FROM a WHERE k = 1 ORDER BY id LIMIT 1) UNION ALL (SELECT id FROM b WHERE k = 4)
        SELECT 1e3FROM a WHERE k = 1
        INSERT INTO a VALUES (70, 1, 1), (71, '4', 1) AS new ON DUPLICATE KEY UPDATE k = new.k
        INSERT INTO b SELECT id + 100, k, v FROM a WHERE k = 3
        REPLACE hashed SET id = 70, k = 3
        UPDATE a SET k = 2, v = v + 1 WHERE k = 2 ORDER BY id LIMIT 1
        UPDATE a JOIN copied ON copied.id = a.id SET a.v = copied.v WHERE a.k = 2
        DELETE FROM a AS x WHERE (x.k, x.id) IN ((1, 1), (4, 2))\
        """
            .lines()
            .toList()) {
      assertThat(compareIfConfined(sql)).as(sql).isTrue();
    }
    assertThat(findShapeShard("UPDATE a SET v = 7 WHERE k = '4' LIMIT 1"))
        .isEqualTo(new Destination.OneShard(1));
  }

  @Test
  void rangesAgreeWithOneDatabase() throws SQLException {
    int comparedCount = 0;
    for (String table : List.of("a", "ranged")) {
      for (String form :
          List.of(
              "k BETWEEN %d AND %d",
              "k > %d AND k < %d",
              "%d <= k AND %d >= k",
              "(k < %d OR %d < k)",
              "k NOT BETWEEN %d AND %d")) {
        for (int ends = 0; ends < 49; ends++) {
          String condition = form.formatted(ends / 7 - 1, ends % 7 - 1);
          comparedCount +=
              compareIfConfined("SELECT * FROM " + table + " WHERE " + condition) ? 1 : 0;
        }
      }
    }
    assertThat(comparedCount).isGreaterThan(80);
  }

  /** Beside other types, MySQL compares such integers as DOUBLE, which equals their neighbours. */
  @Test
  void integersBeyondDoublePrecisionAgreeWithOneDatabase() throws SQLException {
    List<String> values = List.of("9007199254740993", "'9007199254740993'", "3", "'3'", "NULL");
    int comparedCount = 0;
    for (String form :
        List.of(
            "k IN (%s, %s)",
            "k + 0 = k AND k IN (%s, %s)",
            "(k = %s OR k = %s)",
            "(k, v) IN ((%s, 1), (%s, 1))",
            "(k, v) = (%s, 1) OR (k, v) = (%s, 1)")) {
      for (String first : values) {
        for (String second : values) {
          String sql = "SELECT * FROM a WHERE " + form.formatted(first, second);
          comparedCount += compareIfConfined(sql) ? 1 : 0;
        }
      }
    }
    assertThat(comparedCount).isGreaterThan(50);
  }

  @Test
  void functionsOfTheManualAreBuiltIn() throws SQLException {
    List<String> removedNames =
        ExternalTool.findServerVersion().hasClassicHashes()
            ? List.of()
            : List.of("MD5", "SHA", "SHA1");
    for (String name :
        execute(whole, "SELECT name FROM mysql.help_topic WHERE name RLIKE '^[A-Z0-9_]+$'")) {
      if (Functions.isBuiltIn(name.strip()) && !removedNames.contains(name.strip())) {
        assertThatThrownBy(() -> execute(whole, "SELECT " + name.strip() + "(absent)"))
            .as(name)
            .hasMessageNotContaining("does not exist");
      }
    }
    assertThat(parse("SELECT total(1), orders.abs(1), `COUNT`(1), ABS(1)").listStoredFunctions())
        .containsExactly("ORDERS.ABS", "TOTAL", "`COUNT`");
  }

  /** Returns the one shard that a router's cache of shapes would choose, if there is one. */
  private static Destination findShapeShard(String sql) {
    StatementShape shape = StatementShape.extract(sql.getBytes(UTF_8), CharacterSet.UTF8MB4);
    try {
      return shape != null
              && RoutingPlan.create(
                          parse(shape.text()),
                          "orders",
                          PLACEMENT,
                          RoutingDifferentialTest::findTable)
                      .findDestination(shape.arguments())
                  instanceof Destination.OneShard shard
          ? shard
          : null;
    } catch (SqlException _) {
      return null;
    }
  }

  /** Returns whether {@code sql} was valid and confined, and so was compared. */
  private static boolean compareIfConfined(String sql) throws SQLException {
    DmlStatement statement;
    try {
      statement = parse(sql);
    } catch (SqlException refusal) {
      assertThatThrownBy(() -> runAndRollBack(whole, sql, false), "%s: %s", sql, refusal)
          .isInstanceOf(SQLException.class);
      return false;
    }
    Destination destination;
    try {
      destination =
          RoutingPlan.create(statement, "orders", PLACEMENT, RoutingDifferentialTest::findTable)
              .findDestination(new Object[0]);
    } catch (SqlException refusal) {
      assertThat(statement.isWrite()).as("%s: %s", sql, refusal).isTrue();
      assertThat(findShapeShard(sql)).as(sql).isNull();
      return false;
    }
    if (!(destination instanceof Destination.AnyShard)) {
      assertThat(findShapeShard(sql)).as(sql).isIn(null, destination);
    }
    if (destination instanceof Destination.ManyShards many) {
      concatenatedCount += !statement.isWrite() && compareIfColocated(statement, many) ? 1 : 0;
      return false;
    }
    int shard = destination instanceof Destination.OneShard(int only) ? only : sql.length() % 3;
    List<String> expected;
    try {
      expected = runAndRollBack(whole, sql, statement.isWrite());
    } catch (SQLException invalid) {
      return false;
    }
    List<String> actual = runAndRollBack(shards.get(shard), sql, statement.isWrite());
    if (statement.isWrite()) {
      assertThat(actual).as(sql).allMatch(row -> belongsOn(row, shard));
      expected = expected.stream().filter(row -> belongsOn(row, shard)).toList();
    }
    assertThat(actual).as("%s on shard %d", sql, shard).isEqualTo(expected);
    return true;
  }

  /** If the shards' rows need no combining, they are together those of the whole database. */
  private static boolean compareIfColocated(DmlStatement statement, Destination.ManyShards many)
      throws SQLException {
    String sql = statement.source().sql();
    MergePlan plan;
    List<String> expected;
    try {
      plan =
          new MergePlanner(statement, sql.getBytes(UTF_8), "orders", PLACEMENT)
              .getPlan(
                  TABLES.stream()
                      .collect(Collectors.toMap(name -> name, RoutingDifferentialTest::findTable)));
      expected = runAndRollBack(whole, sql, false);
    } catch (SqlException | SQLException refusedOrInvalid) {
      return false;
    }
    if (plan.grouping() != null) {
      return false;
    }
    List<String> actual = new ArrayList<>();
    for (int shard : many.shards()) {
      actual.addAll(execute(shards.get(shard), plan.shardSql().text()));
    }
    assertThat(actual.stream().sorted().toList()).as(sql).isEqualTo(expected);
    return true;
  }

  /** Returns the sorted result; for a write, its count of rows and then the rows of all tables. */
  private static List<String> runAndRollBack(Connection connection, String sql, boolean isWrite)
      throws SQLException {
    execute(connection, "BEGIN");
    try {
      List<String> rows = execute(connection, sql);
      for (String table : isWrite ? TABLES : List.<String>of()) {
        rows.addAll(execute(connection, "SELECT '%s', k, id, v FROM %<s".formatted(table)));
      }
      return rows.stream().sorted().toList();
    } finally {
      execute(connection, "ROLLBACK");
    }
  }

  private static boolean belongsOn(String row, int shard) {
    String[] fields = row.split(" ", -1);
    return !TABLES.contains(fields[0]) || hasRow(shard, fields[0], Long.parseLong(fields[1]));
  }

  private static boolean hasRow(int shard, String table, long key) {
    return switch (PLACEMENT.findRule(table)) {
      case PlacementRule.Reference _ -> true;
      case PlacementRule.OnShard(int only) -> only == shard;
      case PlacementRule.ByColumn rule ->
          rule.function().computeShard(key, ColumnType.BIGINT, SHARD_COUNT) == shard;
    };
  }

  private static void insertRow(String table, int id, long key, int value) throws SQLException {
    String sql = "INSERT INTO %s VALUES (%d, %d, NULLIF(%d, 4))".formatted(table, id, key, value);
    execute(whole, sql);
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      if (hasRow(shard, table, key)) {
        execute(shards.get(shard), sql);
      }
    }
  }

  private static Connection createDatabase(String name) throws SQLException {
    try (Connection connection = server.connect("", "")) {
      execute(connection, "CREATE DATABASE " + name);
    }
    return server.connect(name, "");
  }

  private static List<String> execute(Connection connection, String sql) throws SQLException {
    List<String> rows = new ArrayList<>();
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      if (!statement.execute(sql)) {
        rows.add(statement.getUpdateCount() + " rows");
        return rows;
      }
      ResultSet result = statement.getResultSet();
      while (result.next()) {
        StringBuilder row = new StringBuilder();
        for (int index = 1; index <= result.getMetaData().getColumnCount(); index++) {
          row.append(result.getString(index)).append(' ');
        }
        rows.add(row.toString());
      }
    }
    return rows;
  }

  private static DmlStatement parse(String sql) {
    return DmlParser.parse(sql, SqlDialect.DEFAULT, false);
  }

  private static TableDefinition findTable(String name) {
    return schema.getTables().get(name).definition();
  }

  private static Placement.Entry createEntry(String glob, PlacementRule rule) {
    return new Placement.Entry(List.of(glob), rule);
  }
}
