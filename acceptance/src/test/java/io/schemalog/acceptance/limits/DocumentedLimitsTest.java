package io.schemalog.acceptance.limits;

import static io.schemalog.acceptance.limits.ExtremeStatements.repeatTerm;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.schemalog.acceptance.TestCluster;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.function.IntFunction;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Tries the limits of docs/limits.md at or just under their values, just over and far over. */
class DocumentedLimitsTest {
  private static final int MIB = 1 << 20;

  private static TestCluster cluster;
  private static int tableCount;

  /** A statement of size {@code accepted} succeeds, and those of the other sizes get the error. */
  record Limit(
      String name, int accepted, int justOver, int farOver, int error, IntFunction<String> sql) {
    @Override
    public String toString() {
      return name;
    }
  }

  @BeforeAll
  static void startCluster() throws SQLException {
    cluster = TestCluster.start(1, 1, "query_timeout=60s");
    cluster.execute(
        "orders",
        "CREATE TABLE one (id INT PRIMARY KEY, n INT, body LONGTEXT, document JSON)",
        "INSERT INTO one VALUES (1, 1, '" + "a".repeat(MIB) + "', NULL)",
        "CREATE TABLE tiny (id INT PRIMARY KEY, n INT, document JSON)",
        "INSERT INTO tiny VALUES (1, 1, NULL)",
        "CREATE TABLE large (id INT PRIMARY KEY, n INT, body LONGTEXT)");
    for (int id = 0; id < 100; id++) {
      cluster.execute(
          "orders", "INSERT INTO large VALUES (" + id + ", 0, '" + id + "a".repeat(MIB) + "')");
    }
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @AfterEach
  void checkServersRun() {
    cluster.getNodes().requireRunning(ShardMonitor.SERVERS);
  }

  static List<Limit> listStatementLimits() {
    String where = "SELECT id FROM tiny WHERE ";
    return List.of(
        new Limit(
            "literals",
            500_000,
            500_002,
            3_000_000,
            9008,
            n ->
                "INSERT INTO tiny (id, n) VALUES "
                    + repeatTerm(n / 2, ",", _ -> "(1,1)")
                    + " ON DUPLICATE KEY UPDATE n = n"),
        new Limit(
            "tokens",
            99_990,
            100_001,
            490_000,
            9008,
            n -> where + "id IN (" + "1,".repeat(n) + "1)"),
        new Limit(
            "text",
            250 << 10,
            257 << 10,
            8 * MIB,
            9008,
            n ->
                "SELECT id FROM tiny AS "
                    + "t".repeat(60)
                    + " WHERE "
                    + ("t".repeat(60) + ".n OR ").repeat(n / 66)
                    + "n"),
        new Limit(
            "parentheses", 99, 101, 50_000, 1064, n -> where + "(".repeat(n) + "n" + ")".repeat(n)),
        new Limit("expression depth", 250, 257, 50_000, 1436, n -> where + "n + ".repeat(n) + "n"),
        new Limit(
            "result columns",
            4096,
            4097,
            50_000,
            1117,
            n -> "SELECT " + repeatTerm(n, ",", _ -> "n") + " FROM tiny"),
        new Limit("result", 31, 32, 100, 1104, n -> "SELECT body FROM large LIMIT " + n),
        new Limit("sort", 31, 32, 100, 1104, n -> "SELECT id FROM large ORDER BY n LIMIT " + n),
        new Limit(
            "aggregates",
            31,
            33,
            900,
            1104,
            n -> "SELECT " + repeatTerm(n, ",", _ -> "MAX(body) IS NULL") + " FROM one"),
        new Limit("number", 400, 401, MIB, 9008, n -> where + "n = 0." + "0".repeat(n - 2)),
        new Limit(
            "CONCAT",
            16,
            17,
            5000,
            9008,
            n ->
                "SELECT id FROM one WHERE CONCAT(" + repeatTerm(n, ",", _ -> "body") + ") IS NULL"),
        new Limit(
            "computed strings",
            31,
            33,
            4000,
            9008,
            n -> "SELECT " + repeatTerm(n, ",", _ -> "COUNT(CONCAT(body, 'a'))") + " FROM one"),
        new Limit(
            "work for one row",
            1000,
            1030,
            20_000,
            9008,
            n -> "SELECT id FROM one WHERE " + repeatTerm(n, " OR ", _ -> "body IS NULL")),
        new Limit(
            "JSON nesting", 100, 101, MIB, 3157, n -> setDocument("[".repeat(n) + "]".repeat(n))),
        new Limit(
            "JSON values",
            499_999,
            500_001,
            5_000_000,
            9008,
            n -> setDocument("[" + repeatTerm(n, ",", _ -> "1") + "]")),
        new Limit(
            "JSON members",
            100_000,
            100_001,
            450_000,
            9008,
            n -> setDocument("{" + repeatTerm(n, ",", key -> "\"" + key + "\":1") + "}")),
        new Limit(
            "row images", 15, 16, 100, 1197, n -> "UPDATE large SET n = n + 1 WHERE id < " + n));
  }

  static List<Limit> listTableLimits() {
    return List.of(
        new Limit(
            "DDL clauses",
            10_000,
            10_001,
            30_000,
            9008,
            n -> "ALTER TABLE tiny " + repeatTerm(n, ",", _ -> "COMMENT ''")),
        new Limit("name", 64, 65, 100_000, 1059, n -> createTable("c".repeat(n) + " INT")),
        new Limit(
            "columns",
            1017,
            1018,
            9000,
            1117,
            n -> createTable(repeatTerm(n - 1, ",", c -> "c" + c + " INT"))),
        new Limit(
            "declared row size",
            65_520,
            65_535,
            6_000_000,
            1118,
            n ->
                createTable(
                    repeatTerm(
                        Math.ceilDiv(n, 65_535),
                        ",",
                        c -> "c" + c + " VARBINARY(" + Math.min(n, 65_535) + ")"))),
        new Limit(
            "indexes",
            64,
            65,
            5000,
            1069,
            n -> createTable("c INT, " + repeatTerm(n - 1, ",", _ -> "KEY (c)"))),
        new Limit(
            "key parts",
            16,
            17,
            1000,
            1070,
            n ->
                createTable(
                    repeatTerm(n, ",", c -> "c" + c + " INT")
                        + ", KEY ("
                        + repeatTerm(n, ",", c -> "c" + c)
                        + ")")),
        new Limit(
            "key bytes",
            3072,
            3073,
            60_000,
            1071,
            n -> createTable("c VARBINARY(" + n + "), UNIQUE (c)")));
  }

  @ParameterizedTest
  @MethodSource({"listStatementLimits", "listTableLimits"})
  void acceptsUpToLimitAndRefusesBeyond(Limit limit) throws SQLException {
    cluster.execute("orders", limit.sql().apply(limit.accepted()));
    for (int size : List.of(limit.justOver(), limit.farOver())) {
      assertRefused(limit.error(), () -> cluster.execute("orders", limit.sql().apply(size)));
    }
  }

  @Test
  void limitsPlaceholders() throws SQLException {
    IntFunction<String> sql =
        n -> "SELECT id FROM tiny WHERE id IN (" + repeatTerm(n, ",", _ -> "?") + ")";
    try (Connection connection =
        cluster.connect("orders", "useServerPrepStmts=true", "emulateUnsupportedPstmts=false")) {
      connection.prepareStatement(sql.apply(65_535)).close();
      assertRefused(1390, () -> connection.prepareStatement(sql.apply(65_536)));
      assertRefused(1390, () -> connection.prepareStatement(sql.apply(99_000)));
    }
  }

  @Test
  void acceptsStatementOfAlmostMaxAllowedPacket() throws SQLException {
    String sql = "SELECT id FROM one WHERE body = '" + "a".repeat(16 * MIB - 100) + "'";
    assertThat(cluster.queryRows("orders", sql)).isEmpty();
  }

  private static String setDocument(String json) {
    return "UPDATE tiny SET document = '" + json + "'";
  }

  private static String createTable(String elements) {
    return "CREATE TABLE created" + ++tableCount + " (id INT PRIMARY KEY, " + elements + ")";
  }

  private static void assertRefused(int expectedErrorNumber, ThrowingCallable statement) {
    assertThatExceptionOfType(SQLException.class)
        .isThrownBy(statement)
        .satisfies(error ->
            assertThat(error.getErrorCode()).as(error.getMessage()).isEqualTo(expectedErrorNumber));
  }
}
