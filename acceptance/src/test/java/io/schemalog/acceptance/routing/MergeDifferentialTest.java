package io.schemalog.acceptance.routing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.ExternalTool;
import io.schemalog.acceptance.ReferenceMySql;
import io.schemalog.acceptance.RequiresTool;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A query of three shards has the columns, values and order that one unsharded database gives. */
@RequiresTool(ExternalTool.MYSQL_SERVER)
final class MergeDifferentialTest {
  private static final int SHARD_COUNT = 3;
  private static final int STATEMENT_COUNT = Integer.getInteger("merge.statements", 1000);
  private static final long SEED = Long.getLong("merge.seed", 1);

  private record Result(List<String> columns, List<String> rows) {}

  @TempDir private static Path directory;
  private static RoutedFleet fleet;
  private static ReferenceMySql olderRelease;

  @BeforeAll
  static void startFleet() throws Exception {
    fleet = new RoutedFleet(directory, SHARD_COUNT);
    List<String> tables = List.of("a", "b", "currency");
    fleet.start(tables.stream().map(MergeStatements::formatTable).toArray(String[]::new));
    List<String> whole =
        new ArrayList<>(
            List.of(
                "SET sql_log_bin = 0",
                "CREATE DATABASE whole",
                "GRANT SELECT ON whole.* TO shop",
                "USE whole"));
    MergeStatements generator = new MergeStatements(SEED);
    List<List<String>> inserts = new ArrayList<>();
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      inserts.add(new ArrayList<>());
    }
    for (String table : tables) {
      whole.add(MergeStatements.formatTable(table));
      for (int id = 0; id < Map.of("a", 70, "b", 20).getOrDefault(table, 4); id++) {
        int seller = generator.generateSeller();
        whole.add(generator.generateInsert(table, id, seller));
        for (int shard = 0; shard < SHARD_COUNT; shard++) {
          if (table.equals("currency") || seller % SHARD_COUNT == shard) {
            inserts.get(shard).add(whole.getLast());
          }
        }
      }
    }
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      fleet.executeOnShard(shard, inserts.get(shard).toArray(String[]::new));
    }
    fleet.executeOnShard(0, whole.toArray(String[]::new));
    if (splitsNullTimes()) {
      olderRelease = ReferenceMySql.start(Files.createDirectory(directory.resolve("reference")));
      try (Connection connection = olderRelease.connect("", "");
          Statement statement = connection.createStatement()) {
        statement.execute("CREATE USER shop");
        statement.execute("SET character_set_server = utf8mb4");
        for (String sql : whole) {
          statement.execute(sql);
        }
      }
    }
  }

  /** MySQL 9.6.0 makes a group of each NULL time, so it is no reference for such a query. */
  private static boolean splitsNullTimes() throws SQLException {
    String sql = "SELECT tm, COUNT(DISTINCT id) FROM a WHERE IFNULL(tm, 'x') = 'x' GROUP BY tm";
    try (Connection whole = connectToWhole()) {
      return query(whole, sql, false).rows.size() > 1;
    }
  }

  @AfterAll
  static void stopFleet() {
    fleet.close();
    if (olderRelease != null) {
      olderRelease.close();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void generatedQueriesAgreeWithOneDatabase(boolean isPrepared) throws SQLException {
    MergeStatements generator = new MergeStatements(SEED + (isPrepared ? 1_000_000 : 0));
    List<String> differences = new ArrayList<>();
    Map<String, Integer> outcomes = new TreeMap<>();
    try (Connection whole = connectToWhole();
        Connection timeReference = connectToTimeReference();
        Connection routed = connectToRouter()) {
      for (int index = 0; index < STATEMENT_COUNT; index++) {
        String sql = generator.generateQuery();
        Connection reference =
            sql.contains(".tm AS c") && sql.contains("GROUP BY") ? timeReference : whole;
        outcomes.merge(compare(reference, routed, sql, isPrepared, differences), 1, Integer::sum);
      }
    }
    System.out.println(outcomes);
    assertThat(differences).isEmpty();
    assertThat(outcomes.get("")).as("%s", outcomes).isGreaterThan(STATEMENT_COUNT / 2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void everydayQueriesAreMerged(boolean isPrepared) throws SQLException {
    List<String> differences = new ArrayList<>();
    try (Connection whole = connectToWhole();
        Connection routed = connectToRouter()) {
      for (String sql :
          """
          SELECT * FROM a
          SELECT /*!40001 SQL_NO_CACHE */ * FROM `a` ORDER BY 1 DESC LIMIT 5 -- comment
          SELECT /*+ MAX_EXECUTION_TIME(99000) */ id, 'é😀' FROM a WHERE ci <> 'é' ORDER BY pad, id
          SELECT ci, COUNT(*) FROM a GROUP BY ci ORDER BY ci
          SELECT bin, COUNT(*) FROM a GROUP BY bin ORDER BY bin DESC
          SELECT e, COUNT(*), MIN(e), MAX(st) FROM a GROUP BY e ORDER BY e
          SELECT e, AVG(n), AVG(d), AVG(d5), AVG(r) FROM a GROUP BY e ORDER BY e
          SELECT e, COUNT(DISTINCT ci), COUNT(DISTINCT seller_id) FROM a GROUP BY e ORDER BY e LIMIT 3
          SELECT pad, SUM(id) AS total FROM a GROUP BY pad ORDER BY total DESC, pad LIMIT 2
          SELECT SUM(d) / SUM(id), COUNT(*), SUM(n) FROM a WHERE id = 5
          SELECT SUM(d) / SUM(id), COUNT(*), SUM(n), MIN(ci) FROM a WHERE id < 0
          SELECT COUNT(DISTINCT n), 'none', BIT_AND(n), SUM(DISTINCT d) + 1 FROM a WHERE id < 0
          SELECT id, COUNT(*) FROM a WHERE id = 6
          SELECT SUM(n / 7), AVG(n / 7), SUM(id / 7) * 7000, MIN(id / 7) * 7000 FROM a WHERE id > 0
          SELECT SUM(n) AS n FROM a GROUP BY e HAVING n > 0 AND SUM(n) < 1e30 ORDER BY n
          SELECT -n AS n, COUNT(*) FROM a GROUP BY a.n ORDER BY n
          SELECT -n AS n, id FROM a ORDER BY n + 0, id
          SELECT e, COUNT(*) FROM a GROUP BY e HAVING e = 'small' OR COUNT(*) > 99
          SELECT DISTINCT COUNT(*) FROM a GROUP BY y, e ORDER BY 1
          SELECT DISTINCT a.* FROM a JOIN b ON b.seller_id = a.seller_id ORDER BY a.ci, a.id LIMIT 9
          SELECT c.*, COUNT(*) AS uses FROM currency c JOIN a ON a.id % 4 = c.id GROUP BY c.id ORDER BY uses, c.id
          SELECT seller_id, GROUP_CONCAT(id ORDER BY id) FROM a GROUP BY seller_id HAVING STD(id) > 0 ORDER BY 2
          SELECT count(*) AS count_1 FROM (SELECT a.id AS a_id FROM a WHERE n > 0) AS anon_1
          WITH totals AS (SELECT seller_id, SUM(d) s FROM a GROUP BY 1) SELECT MAX(s), AVG(s) FROM totals
          SELECT id, (SELECT COUNT(*) FROM b WHERE b.seller_id = a.seller_id) k FROM a ORDER BY k, id
          SELECT id FROM a WHERE n = 1 UNION ALL SELECT id FROM b
          SELECT a.id, m FROM a, LATERAL (SELECT id m FROM b WHERE b.seller_id = a.seller_id ORDER BY id LIMIT 1) d
          SELECT YEAR(dt) y, COUNT(*) FROM a GROUP BY YEAR(dt) HAVING y > 2021 ORDER BY -YEAR(MAX(dt))
          SELECT YEAR(dt) k, COUNT(*) FROM a GROUP BY k HAVING k > 2021 ORDER BY -k
          SELECT id, ROW_NUMBER() OVER (PARTITION BY seller_id ORDER BY id) k FROM a ORDER BY k, id
          SELECT id FROM (SELECT id, RANK() OVER (PARTITION BY n, seller_id ORDER BY id) k FROM a) t WHERE k = 1 ORDER BY id
          SELECT COUNT(*) FROM (SELECT DISTINCT ci AS col1, e AS col2 FROM a) subquery
          SELECT COUNT(k) AS total FROM (SELECT n AS k FROM a ORDER BY id LIMIT 3, 40) subquery_for_count
          SELECT count(1) FROM (SELECT n, COUNT(*) FROM a GROUP BY n HAVING COUNT(*) > 8) AS anon_1
          SELECT EXISTS (SELECT 1 FROM a WHERE id = 17) AS anon_1
          SELECT EXISTS(SELECT * FROM a WHERE id < 0)
          SELECT EXISTS (SELECT n FROM a GROUP BY n HAVING COUNT(*) > 8 LIMIT 1) found
          (SELECT n, ci AS name FROM a WHERE id < 30) UNION (SELECT n, ci FROM b) ORDER BY name DESC, 1 LIMIT 9;
          SELECT e, dt FROM a UNION ALL SELECT e, dt FROM b UNION SELECT 'none', dm FROM b
          SELECT id, d FROM a WHERE ci = 'é' OR n = 1 UNION ALL SELECT -id, n FROM b ORDER BY d, id
          SELECT id, MAX(tm) > '20:00:00' FROM a GROUP BY id
          SELECT MAX(tm) > '20:00:00', MAX(tm) > MIN(tm), TIME_TO_SEC(MIN(tm)) FROM a
          SELECT 1 AS one FROM a WHERE id = 17 LIMIT 1
          SELECT n, COUNT(*) FROM a GROUP BY n ORDER BY NULL
          SELECT 1 FROM a ORDER BY RAND() LIMIT 3
          TABLE b\
          """
              .lines()
              .toList()) {
        assertThat(compare(whole, routed, sql, isPrepared, differences)).as(sql).isEmpty();
      }
    }
    assertThat(differences).isEmpty();
  }

  @Test
  void argumentsFollowTheirPlaceholders() throws SQLException {
    String sql =
        "SELECT n + ? AS k, SUM(id * ?) DIV ? FROM a WHERE ci <> ? OR vb = ? GROUP BY k HAVING COUNT(*) > ? OR ? IS NULL ORDER BY MAX(id) - ? DESC LIMIT ?, ?";
    Object[] arguments = {1, 2, 3L, "pear", new byte[] {-128}, 1, "x", 4, 1, 4};
    try (Connection whole = connectToWhole();
        Connection routed = connectToRouter()) {
      Result expected = query(whole, sql, true, arguments);
      assertThat(expected.rows).hasSize(4);
      assertThat(query(routed, sql, true, arguments)).isEqualTo(expected);
    }
  }

  /** Returns nothing if both have answered, and otherwise the reason. */
  private static String compare(
      Connection whole,
      Connection routed,
      String sql,
      boolean isPrepared,
      List<String> differences) {
    Result expected;
    try {
      expected = query(whole, sql, isPrepared);
    } catch (SQLException invalid) {
      return "invalid " + invalid.getErrorCode();
    }
    try {
      Result actual = query(routed, sql, isPrepared);
      if (!actual.equals(expected)) {
        differences.add("\n" + sql + "\n expected " + expected + "\n actual   " + actual);
      }
      return "";
    } catch (SQLException error) {
      if (error.getErrorCode() != 9006) {
        differences.add("\n" + sql + "\n " + error.getErrorCode() + " " + error.getMessage());
      }
      return String.valueOf(error.getMessage()).replaceAll(".*cannot merge|;.*", "");
    }
  }

  private static Result query(
      Connection connection, String sql, boolean isPrepared, Object... arguments)
      throws SQLException {
    try (Statement text = connection.createStatement();
        PreparedStatement prepared = isPrepared ? connection.prepareStatement(sql) : null) {
      for (int index = 0; prepared != null && index < arguments.length; index++) {
        prepared.setObject(index + 1, arguments[index]);
      }
      ResultSet result = prepared == null ? text.executeQuery(sql) : prepared.executeQuery();
      ResultSetMetaData metadata = result.getMetaData();
      List<String> columns = new ArrayList<>();
      for (int column = 1; column <= metadata.getColumnCount(); column++) {
        columns.add(metadata.getColumnLabel(column) + " " + formatType(metadata, column));
      }
      List<String> rows = new ArrayList<>();
      while (result.next()) {
        List<String> values = new ArrayList<>();
        for (int column = 1; column <= columns.size(); column++) {
          values.add(formatValue(result, column, sql));
        }
        rows.add(String.join("|", values));
      }
      if (!sql.matches(".*ORDER BY (?!NULL|id LIMIT).*")) {
        rows.sort(null);
      }
      return new Result(columns, rows);
    }
  }

  /** A temporary table, which one plan has and another has not, changes the widths of types. */
  private static String formatType(ResultSetMetaData metadata, int column) throws SQLException {
    String name = metadata.getColumnTypeName(column);
    return switch (metadata.getColumnType(column)) {
      case Types.TINYINT, Types.SMALLINT, Types.INTEGER, Types.BIGINT, Types.BIT -> "integer";
      case Types.CHAR, Types.VARCHAR, Types.LONGVARCHAR -> "text";
      case Types.DECIMAL -> name + " " + metadata.getScale(column);
      default -> name.equals("YEAR") ? "integer" : name;
    };
  }

  /** A group or an extremum can have any text that a collation finds equal. */
  private static String formatValue(ResultSet result, int column, String sql) throws SQLException {
    int type = result.getMetaData().getColumnType(column);
    boolean isBytes = type == Types.VARBINARY || type == Types.LONGVARBINARY;
    byte[] bytes = result.getBytes(column);
    if (bytes == null) {
      return "NULL";
    } else if (type == Types.BIT) {
      return String.valueOf(result.getLong(column));
    } else if (isBytes) {
      return HexFormat.of().formatHex(bytes);
    } else if (type == Types.TIME || type == Types.DOUBLE || type == Types.REAL) {
      return HexFormat.of().formatHex(bytes)
          + " "
          + new String(bytes, UTF_8).replaceAll("\\P{Print}", "");
    }
    String text = result.getString(column);
    if (type == Types.DECIMAL && sql.contains("CASE")) {
      // Only a temporary table gives the integer branch the scale of the result.
      return new BigDecimal(text).stripTrailingZeros().toPlainString();
    }
    if (!sql.matches(".*(GROUP BY|DISTINCT|UNION|MIN|MAX).*")) {
      return text;
    }
    String folded = text.toLowerCase(Locale.ROOT).replace("ß", "ss").replace("ae", "a");
    return Normalizer.normalize(folded, Normalizer.Form.NFD).replaceAll("\\p{M}| +(?=$|:)", "");
  }

  private static Connection connectToRouter() throws SQLException {
    return fleet.connect(
        "orders",
        "useServerPrepStmts=true",
        "yearIsDateType=false",
        "emulateUnsupportedPstmts=false");
  }

  private static Connection connectToTimeReference() throws SQLException {
    return olderRelease == null
        ? connectToWhole()
        : olderRelease.connect("whole", "useServerPrepStmts=true&yearIsDateType=false");
  }

  private static Connection connectToWhole() throws SQLException {
    return DriverManager.getConnection(
        "jdbc:mysql://127.0.0.1:%d/whole?useServerPrepStmts=true&yearIsDateType=false&allowPublicKeyRetrieval=true"
            .formatted(fleet.shards.getFirst().getPrimary().getPort()),
        "shop",
        RoutedFleet.PASSWORD);
  }
}
