package io.schemalog.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.sql.script.MigrationScript;
import io.schemalog.sql.script.ScriptStatement;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code schema diff --repair} on a filled table, with the values that the script leaves. */
final class SchemaRepairTest {
  private static final String CREATE =
      "CREATE TABLE item (id INT PRIMARY KEY, price INT, price_new INT)";
  private static final String DROP_PRICE = "ALTER TABLE item DROP price";
  private static final String RENAME_PRICE = "ALTER TABLE item RENAME COLUMN price_new TO price";

  private static TestCluster cluster;

  @TempDir private Path directory;

  @BeforeAll
  static void startCluster() {
    cluster = TestCluster.start(3, 1);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @BeforeEach
  void createTable() throws SQLException {
    cluster.execute("orders", CREATE);
    for (int id = 1; id <= 12; id++) {
      cluster.execute("orders", "INSERT INTO item VALUES (" + id + ", 1, 100)");
    }
  }

  @AfterEach
  void dropTables() throws SQLException {
    cluster.execute("orders", "DROP TABLE IF EXISTS item, items");
  }

  @Test
  void cancelledTableRenameIsRenamedBack() throws SQLException {
    run("rollout", "cancel", startCanary("RENAME TABLE item TO items"));

    assertThat(repair()).contains("RENAME TABLE `items` TO `item`").doesNotContain("CREATE");

    assertThat(cluster.queryRows("orders", "SELECT COUNT(*) FROM item")).containsExactly("12");
    run("schema", "diff", "--exit-code");
  }

  @Test
  void swapOfEqualTablesIsDrift() throws Exception {
    String copy = "CREATE TABLE items LIKE item";
    String swap = "RENAME TABLE item TO spare, items TO item, spare TO items";
    cluster.execute("orders", copy);
    assertThat(run("schema", "diff", "--file", writeFile(CREATE, copy, swap)))
        .contains("may mean another table");

    run("rollout", "cancel", startCanary(swap));
    assertThat(cluster.runCommand("schema", "diff", "--exit-code").exitStatus()).isOne();

    repair();
    assertThat(cluster.queryRows("orders", "SELECT COUNT(*) FROM item")).containsExactly("12");
    run("schema", "diff", "--exit-code");
  }

  @Test
  void tablesOfUnfinishedRolloutAreLeftAlone() throws SQLException {
    String id = startCanary("ALTER TABLE item ADD note TEXT");

    assertThat(repair("--allow-breaking"))
        .contains("rollout " + id + " is unfinished")
        .doesNotContain("ALTER");

    run("rollout", "resume", id, "--wait");
    assertThat(cluster.queryRows("orders", "SELECT note FROM item")).hasSize(12);
  }

  @Test
  void partialCutOverStaysRefusedUntilDiscardingIsAllowed() throws SQLException {
    cluster.execute("orders:0", DROP_PRICE, RENAME_PRICE);
    cluster.execute("orders:1", DROP_PRICE, RENAME_PRICE);

    assertThat(repair()).contains("needs --allow-breaking");
    assertThat(cluster.queryRows("orders:2", "SELECT price, price_new FROM item"))
        .containsOnly("1|100");
    assertThatThrownBy(() -> cluster.queryRows("orders", "SELECT price FROM item"))
        .hasFieldOrPropertyWithValue("errorCode", 9001);

    assertThat(repair("--allow-breaking"))
        .contains("-- discards the data of column `item`.`price`\n");
    assertThat(cluster.queryRows("orders", "SELECT price FROM item"))
        .hasSize(12)
        .containsOnly("100");
  }

  @Test
  void cutOverOfFileMovesTheValues() throws Exception {
    repair("--allow-breaking", "--file", writeFile(CREATE, DROP_PRICE, RENAME_PRICE));
    assertThat(cluster.queryRows("orders", "SELECT price FROM item"))
        .hasSize(12)
        .containsOnly("100");
  }

  @Test
  void swapAndTableRenameOfFileMoveTheValues() throws Exception {
    String file =
        writeFile(
            CREATE,
            "ALTER TABLE item RENAME COLUMN price TO price_new, RENAME COLUMN price_new TO price",
            "RENAME TABLE item TO items");

    repair("--file", file);

    assertThat(cluster.queryRows("orders", "SELECT price, price_new FROM items"))
        .hasSize(12)
        .containsOnly("100|1");
    run("schema", "diff", "--exit-code", "--file", file);
  }

  @Test
  void definitionIsExactOrNotRepaired() throws Exception {
    String json = "ALTER TABLE item ADD options JSON DEFAULT ('{}')";
    String weight = "ALTER TABLE item ADD weight FLOAT DEFAULT 12345.67";
    cluster.execute("orders", json);
    run("schema", "diff", "--exit-code", "--file", writeFile(CREATE, json));

    cluster.execute("orders:0", weight);
    assertThat(repair("--file", writeFile(CREATE, json, weight))).contains("12345.67");
    run("schema", "diff", "--exit-code");

    String file =
        writeFile(CREATE, json, weight, "ALTER TABLE item ADD gross INT AS (price*2) STORED");
    assertThat(repair("--file", file)).contains("not repaired").doesNotContain("ALTER");
  }

  private static String startCanary(String sql) {
    return run("rollout", "start", "--sql", sql, "--allow-breaking", "--pause-after", "1", "--wait")
        .strip();
  }

  private String writeFile(String... statements) throws IOException {
    return Files.writeString(directory.resolve("schema.sql"), String.join(";\n", statements))
        .toString();
  }

  /** Prints a script, runs it and returns it. */
  private static String repair(String... options) throws SQLException {
    List<String> arguments = new ArrayList<>(List.of("schema", "diff", "--repair"));
    arguments.addAll(List.of(options));
    String script = run(arguments.toArray(String[]::new));
    cluster.execute(
        "orders",
        MigrationScript.parse(script).statements().stream()
            .map(ScriptStatement::sql)
            .toArray(String[]::new));
    return script;
  }

  private static String run(String... arguments) {
    return cluster.runCommand(arguments).requireSuccess();
  }
}
