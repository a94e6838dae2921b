package io.schemalog.acceptance.routing;

import static io.schemalog.acceptance.TestCluster.queryRows;
import static io.schemalog.acceptance.routing.SessionPair.executeText;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.CommandResult;
import io.schemalog.acceptance.ExternalTool;
import io.schemalog.acceptance.RequiresTool;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code --keep-old-names} and {@code --require-unused-for} on MySQL. */
@RequiresTool(ExternalTool.MYSQL_SERVER)
class RoutedRenameTest {
  /**
   * Each has {@code <key>} and {@code <name>} for the renamed columns, and leaves the rows equal.
   */
  private static final List<String> STATEMENTS =
      """
      SELECT <name>, i.<key>, UPPER(<name>), (<name>), `<name>` AS other FROM invoice i WHERE <key> = 1 ORDER BY id
      SELECT <key>, <name> FROM orders.invoice WHERE orders.invoice.<key> = 2 ORDER BY <name> DESC
      SELECT <name>, COUNT(*), SUM(total) FROM invoice GROUP BY <name> ORDER BY <name>
      SELECT DISTINCT <name> FROM invoice ORDER BY 1 LIMIT 2
      SELECT id FROM invoice ORDER BY CONCAT(<name>, id) LIMIT 1, 2
      SELECT MAX(<name>) AS <name> FROM invoice WHERE <key> = 1 GROUP BY id HAVING <name> > 'a' AND MIN(<name>) < 'z' ORDER BY <name>
      SELECT <name> FROM invoice WHERE <key> = 1 GROUP BY <name> HAVING <name> > 'a' ORDER BY 1
      SELECT <name>, amount FROM invoice i JOIN payment p ON i.<key> = p.seller_id AND i.id = p.id ORDER BY amount
      SELECT d.<name> FROM (SELECT <name>, id FROM invoice WHERE <key> = 1) d WHERE <name> > 'a' ORDER BY id
      WITH c AS (SELECT <name> FROM invoice WHERE <key> = 2) SELECT * FROM c UNION SELECT <name> FROM invoice WHERE <key> = 2 ORDER BY <name>
      SELECT d.<name>, UPPER(<name>) FROM (SELECT * FROM invoice WHERE <key> = 1) d WHERE <name> > 'a' ORDER BY id
      WITH c AS (SELECT i.* FROM invoice i WHERE <key> = 2) SELECT <name>, COUNT(*) FROM (SELECT * FROM c) d GROUP BY <name> ORDER BY <name>
      SELECT id FROM (SELECT * FROM invoice WHERE <key> = 1 UNION SELECT * FROM invoice WHERE <key> = 1 ORDER BY <name> DESC LIMIT 1) d
      SELECT amount FROM payment p WHERE seller_id = 1 AND EXISTS (SELECT * FROM invoice WHERE invoice.<key> = 1 AND <name> = 'ann' AND id = p.id)
      SELECT id, RANK() OVER (PARTITION BY <name> ORDER BY id) AS place FROM invoice WHERE <key> = 1 ORDER BY id FOR UPDATE
      SELECT <name>, SUM(total) OVER w AS sum FROM invoice WHERE <key> = 1 WINDOW w AS (PARTITION BY <name>) ORDER BY id
      SELECT IF(<name> = 'ann', 2, 1) AS <name> FROM invoice WHERE <key> = 1 ORDER BY +<name>
      SELECT amount FROM payment WHERE seller_id = 1 AND 'ann' IN (SELECT <name> FROM (SELECT {x <name>} FROM invoice WHERE <key> = 1) d)
      WITH RECURSIVE c AS (SELECT *, 0 AS n FROM invoice WHERE <key> = 1 UNION ALL SELECT <key>, id, c.<name>, total, 1 FROM c WHERE n = 0) SELECT <name> FROM c ORDER BY 1
      SELECT id, (SELECT COUNT(*) FROM invoice b WHERE b.<key> = 1 HAVING <name> = 'ann') AS n FROM invoice a WHERE <key> = 1 ORDER BY id
      SELECT <name> AS buyer FROM invoice WHERE <key> = 1 GROUP BY buyer HAVING buyer > 'a' ORDER BY buyer
      SELECT +<name> FROM invoice WHERE <key> = 1 ORDER BY id
      SELECT '<name>', _binary 'é<name>' /* <name> */ FROM invoice WHERE <key> = 1 AND <name> <> 'é' ORDER BY id
      INSERT INTO invoice (<key>, id, <name>) VALUES (3, 1, 'new'), (4, 1, 'new')
      INSERT INTO invoice SET <key> = 3, id = 1, <name> = 'x' ON DUPLICATE KEY UPDATE <name> = CONCAT(<name>, VALUES(<name>))
      INSERT INTO invoice (<key>, id, <name>) VALUES (4, 1, 'y') AS n ON DUPLICATE KEY UPDATE <name> = CONCAT(invoice.<name>, n.<name>)
      INSERT INTO invoice (<key>, id, <name>) SELECT <key>, 2, <name> FROM invoice WHERE <key> = 3
      UPDATE invoice SET <name> = UPPER(<name>) WHERE <name> LIKE 'new%'
      SELECT <key>, id, <name> FROM invoice WHERE <key> > 2 ORDER BY <key>, id
      DELETE FROM invoice WHERE <key> IN (3, 4) AND <name> IS NOT NULL\
      """
          .lines()
          .toList();

  /** These show the old names. */
  private static final List<String> WILDCARD_STATEMENTS =
      """
      SELECT * FROM invoice ORDER BY seller_id, id
      SELECT p.*, i.* FROM invoice i, payment p WHERE i.seller_id = 1 AND p.seller_id = 1 ORDER BY i.id
      SELECT * FROM payment p RIGHT JOIN invoice i USING (id) WHERE i.seller_id = 1 AND p.seller_id = 1
      SELECT customer FROM (SELECT * FROM invoice WHERE seller_id = 2) d ORDER BY 1\
      """
          .lines()
          .toList();

  @TempDir private static Path directory;
  private static RoutedFleet fleet;

  @BeforeAll
  static void startFleet() throws Exception {
    fleet =
        new RoutedFleet(directory)
            .withOptions("--transaction-mode=multi")
            .withRules("{tables: [remote_note], shard: 1}");
    SessionPair.startFleet(
        fleet,
        "GRANT ALL ON orders.* TO schemalog",
        "GRANT ALL ON schemalog_scratch.* TO schemalog",
        "GRANT SESSION_VARIABLES_ADMIN ON *.* TO schemalog",
        "CREATE TABLE invoice (seller_id INT, id INT, customer VARCHAR(20), total INT, PRIMARY KEY (seller_id, id))",
        "CREATE TABLE payment (seller_id INT, id INT, amount INT, PRIMARY KEY (seller_id, id))",
        "CREATE PROCEDURE echo(a INT, b INT) SELECT a, b",
        "CREATE TABLE local_person (id INT PRIMARY KEY, buyer TEXT)");
    try (SessionPair pair = new SessionPair(fleet, "orders")) {
      pair.compareScript(
          """
          INSERT INTO invoice VALUES (1, 1, 'ann', 5), (1, 2, 'bob', 6), (2, 1, 'ann', 7), (2, 2, 'cy', 8)
          INSERT INTO payment VALUES (1, 1, 50), (2, 2, 80)
          """);
    }
    fleet.executeOnShard(
        1,
        "CREATE DATABASE renamed",
        "GRANT ALL ON renamed.* TO shop",
        "CREATE TABLE renamed.payment AS TABLE twin.payment",
        "CREATE TABLE renamed.invoice (vendor_id INT, id INT, buyer VARCHAR(20), total INT, PRIMARY KEY (vendor_id, id))",
        "INSERT INTO renamed.invoice TABLE twin.invoice");
  }

  @AfterAll
  static void stopFleet() {
    fleet.close();
  }

  @Test
  void bothNamesWorkInEveryStageOfARename() throws Exception {
    String id =
        startRename(
            "ALTER TABLE invoice RENAME COLUMN customer TO buyer, RENAME COLUMN seller_id TO vendor_id",
            "--pause-after=1");
    assertThat(listStoredNames("invoice", 3)).containsExactly("buyer", "customer");
    compareBothNames();
    try (Connection connection = fleet.connect("orders:0")) {
      assertThat(
              List.of(
                  "SELECT buyer FROM invoice JOIN local_person USING (id)",
                  "SELECT id FROM local_person WHERE EXISTS (SELECT 1 FROM invoice WHERE buyer = 'ann')",
                  "SELECT id FROM local_person WHERE EXISTS (SELECT 1 FROM (SELECT * FROM invoice) d WHERE buyer = 'ann')",
                  "SELECT total + 1 AS buyer FROM invoice GROUP BY buyer",
                  "SELECT amount FROM invoice JOIN payment USING (seller_id)",
                  "SELECT amount FROM invoice NATURAL JOIN payment",
                  "INSERT INTO invoice (seller_id, id, customer) VALUES (2, 1, 'x') AS n (a, b, buyer) ON DUPLICATE KEY UPDATE customer = buyer",
                  "SELECT SUM(total) AS buyer FROM invoice GROUP BY customer HAVING buyer > 7",
                  "SELECT SUM(total) AS customer FROM invoice GROUP BY buyer HAVING customer > 7",
                  "SELECT MAX(total) AS buyer, customer FROM invoice GROUP BY 2 HAVING buyer > 7",
                  "SET @n = (SELECT total AS customer FROM invoice ORDER BY customer + 0 LIMIT 1)",
                  "SET @n = (SELECT total AS buyer FROM invoice ORDER BY buyer + 0 LIMIT 1)",
                  "CREATE TEMPORARY TABLE copy LIKE invoice",
                  "CREATE TABLE copy LIKE invoice",
                  "CALL echo(0, (SELECT COUNT(*) FROM payment WHERE seller_id IN (SELECT seller_id FROM invoice)))",
                  "CREATE TEMPORARY TABLE copy SELECT d.* FROM (SELECT * FROM invoice) d",
                  "TABLE invoice"))
          .allSatisfy(
              sql -> assertThat(executeText(connection, sql)).as(sql).startsWith("error 1235"));
      assertThat(
              executeText(connection, "SELECT p.buyer, customer FROM invoice JOIN local_person p"))
          .isEqualTo("[buyer, customer]");
    }

    requireNoOuterColumnIsUsed();

    runRollout("resume", id, "--wait").requireSuccess();
    assertThat(listStoredNames("invoice", 3)).containsOnly("buyer");
    compareBothNames();
    CommandResult refused = runRollout("complete", id, "--require-unused-for=1h");
    assertThat(refused.errors()).contains("column invoice.customer was used at");

    String completionId = runRollout("complete", id).requireSuccess().strip();
    try (Connection connection = fleet.connect("orders")) {
      SharedConnectionTest.waitUntil(
          () -> executeText(connection, "SELECT customer FROM invoice").equals("error 1054"));
    }
    compareNewNames();

    runRollout("revert", completionId, "--wait", "--allow-breaking").requireSuccess();
    try (Connection connection = fleet.connect("orders")) {
      SharedConnectionTest.waitUntil(
          () -> executeText(connection, "SELECT customer FROM invoice").startsWith("["));
    }
    compareBothNames();
    assertThat(fleet.runCommand("schema", "diff").exitStatus()).isZero();
  }

  @Test
  void noClientFailsDuringRenamesAndTheirReverts() throws Exception {
    fleet.migrate(
        "CREATE TABLE counter (seller_id INT PRIMARY KEY, hits INT)",
        "INSERT INTO counter VALUES (0, 0), (1, 0)");
    AtomicBoolean isFinished = new AtomicBoolean();
    List<CompletableFuture<Integer>> clients =
        Stream.of(0, 1).map(seller -> startCounting(seller, isFinished)).toList();
    try {
      for (String pace : List.of("--pause-after=1", "--duration=0s")) {
        String id = startRename("ALTER TABLE counter RENAME COLUMN hits TO visits", pace);
        runRollout("revert", id, "--wait", "--allow-breaking").requireSuccess();
        assertThat(listStoredNames("counter", 2)).containsOnly("hits");
      }
    } finally {
      isFinished.set(true);
    }
    for (int shard = 0; shard < clients.size(); shard++) {
      int count = clients.get(shard).get();
      assertThat(count).isPositive();
      assertThat(fleet.queryDirectly(shard, "SELECT hits FROM counter"))
          .containsExactly("" + count);
    }
    assertThat(runRollout("list").requireSuccess()).doesNotContain("failed");
  }

  @Test
  void directDdlThatTakesTheOldNameEndsTheAlias() throws Exception {
    fleet.migrate(
        "CREATE TABLE remote_note (id INT PRIMARY KEY, memo TEXT)",
        "INSERT INTO remote_note VALUES (1, 'kept')");
    startRename("ALTER TABLE remote_note CHANGE memo note TEXT", "--duration=0s");
    try (Connection connection = fleet.connect("orders")) {
      assertThat(executeText(connection, "SELECT *, note FROM remote_note"))
          .isEqualTo("[id, memo, note][1, kept, kept]");
      fleet.executeOnShard(1, "ALTER TABLE remote_note ADD memo INT DEFAULT 7");
      SharedConnectionTest.waitUntil(() -> {
        String outcome = executeText(connection, "SELECT memo, note FROM remote_note");
        assertThat(outcome).matches("error 9001.*|\\[memo, note]\\[7, kept]");
        return outcome.startsWith("[");
      });
    }
  }

  @Test
  void changeIsRefusedWhileAClientOrAViewUsesItsColumn() throws Exception {
    fleet.migrate(
        "CREATE TABLE contact (seller_id INT, phone TEXT, fax TEXT, telex TEXT, pager TEXT)");
    fleet.executeDirectly("CREATE VIEW pagers AS SELECT pager FROM contact");
    try (Connection connection = fleet.connect("orders", "connectionAttributes=program_name:crm")) {
      for (int seller = 0; seller < 2; seller++) {
        assertThat(queryRows(connection, "SELECT phone FROM contact WHERE seller_id = " + seller))
            .isEmpty();
      }
      executeText(connection, "SET @n = (SELECT MAX(c.fax) FROM contact c WHERE seller_id = 1)");
    }
    for (String column : List.of("phone", "fax")) {
      CommandResult result = dropIfUnused(column, "1h");
      assertThat(result.errors())
          .contains("column contact." + column + " was used at", "program_name=crm");
      assertThat(result.exitStatus()).isOne();
    }
    assertThat(dropIfUnused("pager", "1ms").errors())
        .contains("--require-unused-for is not met", "pagers");
    assertThat(dropIfUnused("telex", "1h").errors())
        .contains("contact.telex: last used never", "has complete records only since");
    dropIfUnused("telex", "1ms").requireSuccess();
    assertThat(listStoredNames("contact", 4)).containsOnly("pager");
  }

  /** Shard 0 has renamed {@code customer}, and gets these statements as they are. */
  private static void requireNoOuterColumnIsUsed() throws SQLException {
    try (Connection connection = fleet.connect("orders:0")) {
      SqlAssertions.execute(
          connection, "CREATE TEMPORARY TABLE visitor AS SELECT 'nobody' AS customer");
      assertThat(
              List.of(
                  "DELETE FROM visitor WHERE customer IN (SELECT customer FROM invoice)",
                  "SELECT * FROM visitor NATURAL JOIN invoice",
                  "SET @n = (SELECT COUNT(*) FROM payment WHERE seller_id IN (SELECT seller_id FROM invoice))"))
          .allSatisfy(
              sql -> assertThat(executeText(connection, sql)).as(sql).startsWith("error 1235"));
      assertThat(
              executeText(
                  connection,
                  "DELETE FROM visitor WHERE customer IN (SELECT i.buyer FROM invoice i)"))
          .isEqualTo("count 0");
    }
  }

  private static CommandResult dropIfUnused(String column, String period) {
    return runRollout(
        "start",
        "--sql=ALTER TABLE contact DROP " + column,
        "--allow-breaking",
        "--require-unused-for=" + period,
        "--duration=0s",
        "--wait");
  }

  /** Returns the number of increments, once {@code isFinished}. Any other outcome fails it. */
  private static CompletableFuture<Integer> startCounting(int seller, AtomicBoolean isFinished) {
    return CompletableFuture.supplyAsync(
        () -> {
          try (Connection placed = fleet.connect("orders");
              Connection named = fleet.connect("orders:" + seller)) {
            int count = 0;
            while (!isFinished.get()) {
              Connection connection = count % 2 == 0 ? placed : named;
              assertThat(
                      executeText(
                          connection,
                          "UPDATE counter SET hits = hits + 1 WHERE seller_id = " + seller))
                  .isEqualTo("count 1");
              count++;
              assertThat(
                      executeText(connection, "SELECT * FROM counter WHERE seller_id = " + seller))
                  .isEqualTo("[seller_id, hits][%d, %d]".formatted(seller, count));
              assertThat(executeText(placed, "SELECT COUNT(hits) AS n FROM counter"))
                  .isEqualTo("[n][2]");
            }
            return count;
          } catch (SQLException failure) {
            throw new IllegalStateException(failure);
          }
        },
        Thread::startVirtualThread);
  }

  private static void compareBothNames() throws SQLException {
    try (SessionPair pair = new SessionPair(fleet, "orders")) {
      for (String statement : STATEMENTS) {
        compareStatement(pair.routed, pair.direct, statement, "twin", "seller_id", "customer");
      }
      WILDCARD_STATEMENTS.forEach(pair::compareScript);
      pair.comparePrepared(
          "SELECT *, CONCAT(customer, ?) FROM invoice WHERE seller_id = ? ORDER BY id", "s", 2);
      pair.comparePrepared("SELECT customer FROM invoice WHERE id = ? ORDER BY total", 1);
    }
    compareNewNames();
  }

  private static void compareNewNames() throws SQLException {
    try (Connection routed = fleet.connect("orders");
        Connection direct = SessionPair.connectDirectly(fleet, 1, "renamed")) {
      for (String statement : STATEMENTS) {
        compareStatement(routed, direct, statement, "renamed", "vendor_id", "buyer");
      }
    }
  }

  private static void compareStatement(
      Connection routed,
      Connection direct,
      String template,
      String database,
      String key,
      String name) {
    String sql = template.replace("<key>", key).replace("<name>", name);
    assertThat(executeText(routed, sql))
        .as(sql)
        .doesNotContain("error")
        .isEqualTo(executeText(direct, sql.replace("orders.", database + ".")));
  }

  private static String startRename(String sql, String pace) {
    return runRollout("start", "--keep-old-names", "--sql=" + sql, pace, "--wait")
        .requireSuccess()
        .strip();
  }

  private static CommandResult runRollout(String... arguments) {
    return fleet.runCommand(
        Stream.concat(Stream.of("rollout"), Stream.of(arguments)).toArray(String[]::new));
  }

  /** Returns the name of a column on each shard's primary. */
  private static List<String> listStoredNames(String table, int position) throws SQLException {
    List<String> names = new ArrayList<>();
    for (int shard = 0; shard < fleet.shards.size(); shard++) {
      names.addAll(
          fleet.queryDirectly(
              shard,
              "SELECT column_name FROM information_schema.columns WHERE table_schema = 'orders' AND table_name = '%s' AND ordinal_position = %d"
                  .formatted(table, position)));
    }
    return names;
  }
}
