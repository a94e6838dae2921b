package io.schemalog.acceptance.limits;

import static io.schemalog.acceptance.limits.ExtremeStatements.repeatTerm;

import io.schemalog.acceptance.TestCluster;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Random;

/** Reads that take other paths than text on a connection. Each ends at its first error. */
record ExtremeReads(TestCluster cluster, String table, Random random, ExtremeStatements sizes) {
  /** One of this record's methods. */
  interface Sender {
    void send() throws SQLException;
  }

  /** Key lists on both sides of a datagram's size, of which the first key may exist. */
  void sendLookups() throws SQLException {
    try (Connection connection =
            cluster.connect(random.nextBoolean() ? "orders" : "orders@replica");
        Statement statement = connection.createStatement()) {
      for (int remaining = sizes.generateSize(300); remaining > 0; remaining--) {
        statement.execute(
            "SELECT id, revision FROM %s WHERE id IN (%d, %s)"
                .formatted(
                    table,
                    random.nextInt(100_000),
                    repeatTerm(sizes.generateSize(150), ",", _ -> "" + random.nextLong())));
      }
    }
  }

  /** Prepares many distinct statements, and leaves some of them to the connection's end. */
  void sendPreparedStatements() throws SQLException {
    int statementCount = sizes.generateSize(2000);
    try (Connection connection =
        cluster.connect("orders", "useServerPrepStmts=true", "emulateUnsupportedPstmts=false")) {
      for (int index = 0; index < statementCount; index++) {
        int keyCount = sizes.generateSize(60_000 / statementCount);
        PreparedStatement statement =
            connection.prepareStatement(
                "SELECT *, id AS alias_%d FROM %s WHERE id IN (%s) AND body <> ? LIMIT 2"
                    .formatted(
                        random.nextInt(1 << 30), table, repeatTerm(keyCount, ",", _ -> "?")));
        for (int key = 1; key <= keyCount; key++) {
          statement.setLong(key, -key);
        }
        statement.setString(
            keyCount + 1, "p".repeat(sizes.generateSize((15 << 20) / statementCount)));
        statement.execute();
        if (random.nextBoolean()) {
          statement.close();
        }
      }
    }
  }

  void sendMetadataQuery() throws SQLException {
    cluster.execute("orders", generateMetadataQuery());
  }

  private String generateMetadataQuery() {
    int count = sizes.generateSize(30);
    String columns = "information_schema.columns";
    return switch (random.nextInt(5)) {
      case 0 ->
          "SELECT a FROM ("
              + "(SELECT 1 AS a) UNION (".repeat(count)
              + "SELECT COUNT(*) FROM information_schema.tables"
              + ")".repeat(count)
              + ") t";
      case 1 -> "SELECT *" + ",*".repeat(sizes.generateSize(30_000)) + " FROM " + columns;
      case 2 ->
          "SELECT c0.* FROM " + repeatTerm(sizes.generateSize(5), ",", n -> columns + " c" + n);
      case 3 -> "SHOW TABLES LIKE '" + "%_".repeat(count) + "'";
      default -> "SHOW FULL COLUMNS FROM " + table;
    };
  }
}
