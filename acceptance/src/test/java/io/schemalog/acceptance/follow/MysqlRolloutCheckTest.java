package io.schemalog.acceptance.follow;

import static io.schemalog.acceptance.follow.FollowedShard.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.CommandResult;
import io.schemalog.acceptance.ExternalTool;
import io.schemalog.acceptance.RequiresTool;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A rollout's checks hold for the tables as MySQL has them, here with case-insensitive names. */
@RequiresTool(ExternalTool.MYSQL_SERVER)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class MysqlRolloutCheckTest {
  private FollowedShard shard;

  @BeforeAll
  void startShard(@TempDir Path directory) throws Exception {
    shard = new FollowedShard(directory, "--lower-case-table-names=1");
    FollowedShard.grantRollouts(shard.mysql);
    shard.startCluster();
  }

  @AfterAll
  void stopShard() {
    shard.close();
  }

  @Test
  void tableIsFoundInAnyCase() throws Exception {
    String id =
        runRollout("CREATE TABLE Customer (id INT PRIMARY KEY); ALTER TABLE CUSTOMER ADD n INT")
            .requireSuccess()
            .strip();
    shard.run("rollout", "revert", id, "--wait").requireSuccess();
    assertThat(readDefinitions()).doesNotContainKey("customer");
  }

  @ParameterizedTest
  @CsvSource({"İller", "ΠΕΛΑΤΕΣ"})
  void nameIsFoldedByCharacter(String written, @TempDir Path directory) throws Exception {
    shard.execute("CREATE TABLE " + written + " (id INT PRIMARY KEY)");
    shard.waitUntilSaved();
    Path file =
        Files.writeString(directory.resolve("drop.sql"), "DROP TABLE IF EXISTS " + written + ";");

    assertThat(shard.run("rollout", "start", "--wait", "--file", file.toString()).errors())
        .contains("breaking: drops table");
  }

  @Test
  void dropInAnotherCaseIsBreaking() throws Exception {
    assertThat(runRollout("DROP TABLE IF EXISTS Item").errors())
        .contains("breaking: drops table item");
    assertThat(readDefinitions()).containsKey("item");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          t1 | ALTER TABLE t1 MODIFY price DECIMAL(12,2) | ALTER TABLE t1 MODIFY price DECIMAL(14,4)
          t2 | ALTER TABLE t2 MODIFY price DECIMAL(10,2) | ALTER TABLE t2 MODIFY price DECIMAL(14,4)
          t3 | DROP TABLE IF EXISTS renamed              | RENAME TABLE t3 TO renamed
          """)
  void statementIsCheckedAgainstDdlThatTheReplicasLack(String table, String sql, String otherDdl)
      throws Exception {
    shard.execute("CREATE TABLE " + table + " (price DECIMAL(10,2))");
    shard.waitUntilSaved();
    shard.executeOnReplicas("STOP REPLICA SQL_THREAD");
    String insertion = shard.execute("INSERT INTO " + table + " VALUES (1)");
    String id = shard.run("rollout", "start", "--sql", sql).requireSuccess().strip();
    waitUntil(() -> showRollout(id).contains("no MySQL replica has executed"));
    shard.execute(otherDdl);
    Map<String, String> expected = readDefinitions();

    // The step has waited only for the transactions that preceded it.
    shard.executeOnReplicas("START REPLICA SQL_THREAD UNTIL SQL_AFTER_GTIDS = '" + insertion + "'");
    waitUntil(() ->
        showRollout(id).contains("waiting for other DDL") || !readDefinitions().equals(expected));
    shard.executeOnReplicas("STOP REPLICA SQL_THREAD", "START REPLICA SQL_THREAD");

    assertThat(readDefinitions()).isEqualTo(expected);
    waitUntil(() -> !showRollout(id).contains(id + " running"));
    assertThat(showRollout(id)).contains(id + " failed", "--allow-breaking");
    assertThat(readDefinitions()).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          a1 | ADD CONSTRAINT c CHECK (n > 0)                      | DROP CHECK c       | check c
          a2 | ADD CONSTRAINT f FOREIGN KEY (n) REFERENCES a2 (id) | DROP FOREIGN KEY f | foreign key f
          """)
  void rolloutIsNotDoneWithoutItsConstraint(String table, String clause, String undo, String part)
      throws Exception {
    String alter = "ALTER TABLE " + table + " ";
    shard.execute(
        "CREATE TABLE " + table + " (id INT PRIMARY KEY, n INT, code INT, KEY (n))",
        "INSERT INTO " + table + " VALUES (1, 1, 1), (2, 1, 1)");
    shard.waitUntilSaved();
    String id =
        runRollout(alter + clause + ";" + alter + "ADD UNIQUE (code)", "--allow-breaking")
            .output()
            .strip();
    shard.execute(alter + undo, "UPDATE " + table + " SET code = id");
    shard.waitUntilSaved();

    assertThat(shard.run("rollout", "resume", id, "--wait").errors())
        .contains(id + " failed", "other DDL has changed " + part);
  }

  @Test
  void viewIsNamedAsTheCauseOfAMissingTable() throws Exception {
    shard.execute("CREATE VIEW report AS SELECT 1 AS id");
    shard.waitUntilSaved();
    CommandResult result = runRollout("CREATE TABLE IF NOT EXISTS report (id INT PRIMARY KEY)");
    shard.execute("DROP VIEW report");

    assertThat(result.errors()).contains("a view has its name").doesNotContain("other DDL");
  }

  @Test
  void repairFindsTheTableOfAFileInAnyCase(@TempDir Path directory) throws Exception {
    Path file =
        Files.writeString(
            directory.resolve("schema.sql"), "CREATE TABLE Vendor (id INT PRIMARY KEY);");
    runRollout(Files.readString(file)).requireSuccess();

    assertThat(
            shard
                .run("schema", "diff", "--file", file.toString(), "--repair", "--allow-breaking")
                .requireSuccess())
        .doesNotContainIgnoringCase("vendor");
  }

  private CommandResult runRollout(String... sqlAndOptions) {
    return shard.run(
        Stream.concat(Stream.of("rollout", "start", "--wait", "--sql"), Stream.of(sqlAndOptions))
            .toArray(String[]::new));
  }

  private String showRollout(String id) {
    return shard.run("rollout", "show", id).requireSuccess();
  }

  private Map<String, String> readDefinitions() throws SQLException {
    return FollowedShard.readDefinitions(shard.mysql.getPrimary());
  }
}
