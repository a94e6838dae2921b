package io.schemalog.acceptance.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.TestCluster;
import io.schemalog.kafka.shard.ShardOffset;
import io.schemalog.stream.StartPoint;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** After a cut-over, a swap or TRUNCATE, sinks equal the table or the task has failed. */
final class ReplacementTest {
  private static final String CREATE_COPY = "CREATE TABLE _$_new LIKE $;";
  private static final String FILL_COPY = "INSERT INTO _$_new (id, a) VALUES (1, 10), (2, 20);";
  private static final String FILL_PARTLY = "INSERT INTO _$_new (id, a) VALUES (2, 20);";
  private static final String CUT_OVER = "RENAME TABLE $ TO _$_old, _$_new TO $; DROP TABLE _$_old";

  @AutoClose private static final TestCluster CLUSTER = TestCluster.start(1, 1);
  @AutoClose private final ConnectorFixture connector = new ConnectorFixture(CLUSTER);

  @BeforeEach
  void mirrorTable() throws Exception {
    connector.execute(
        "CREATE TABLE $ (id INT PRIMARY KEY, a INT, b INT); INSERT INTO $ (id, a) VALUES (1, 10)");
    connector.startTasks();
    connector.waitUntilMirrored();
    connector.execute("INSERT INTO $ (id, a) VALUES (2, 0), (3, 0); UPDATE $ SET a = id * 10");
    connector.execute("DELETE FROM $ WHERE id = 3");
    connector.waitUntilMirrored();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ADD UNIQUE KEY (id, a)                    |                                            | 0
          ADD c INT NOT NULL DEFAULT 5, DROP b      |                                            | 0
          MODIFY a BIGINT NOT NULL AFTER b          |                                            | 0
          ADD c VARCHAR(9) NOT NULL DEFAULT 'due'   |                                            | 0
          ADD c INT DEFAULT 5                       |                                            | 2
          ADD c INT                                 | UPDATE _$_new SET c = 1 WHERE id = 1       | 2
          ADD c INT                                 | UPDATE _$_new SET a = 30 - a               | 2
          ADD c INT NOT NULL DEFAULT 5              | ALTER TABLE _$_new ALTER c SET DEFAULT 7   | 2
          ADD c INT                                 | ALTER TABLE _$_new RENAME COLUMN a TO d    | 2
          ADD c INT                                 | ALTER TABLE _$_new DROP a, ADD a INT FIRST, MODIFY id INT FIRST | 2
          """)
  void completeCopyIsSentAgainOnlyIfAValueDiffers(String clause, String later, int expectedCount)
      throws Exception {
    connector.execute(CREATE_COPY + "ALTER TABLE _$_new " + clause + ";" + FILL_COPY);
    connector.execute(later == null ? CUT_OVER : later + ";" + CUT_OVER);

    assertThat(connector.waitUntilMirrored()).isEqualTo(expectedCount);
  }

  @ParameterizedTest
  @ValueSource(strings = {CUT_OVER, "DROP TABLE $; RENAME TABLE _$_new TO $"})
  void keysAreKnownAfterRestartsAndEarlierCutOvers(String cutOver) throws Exception {
    for (int count = 0; count < 2; count++) {
      connector.startTasks();
      connector.execute(CREATE_COPY + FILL_COPY + cutOver);
      assertThat(connector.waitUntilMirrored()).isZero();
    }
    connector.execute(
        CREATE_COPY + "INSERT INTO _$_new (id, a) VALUES (2, 20), (3, 10);" + cutOver);

    assertThat(connector.waitUntilFailed()).contains("the keys differ", "accept.partial.copies");
  }

  @Test
  void acceptedPartialCopyIsSentAgainAndLaterCopiesAreChecked() throws Exception {
    connector.execute(CREATE_COPY + FILL_PARTLY + CUT_OVER);
    assertThat(connector.waitUntilFailed()).contains("2 rows sent, 1 in the table");
    connector.startTasks();
    assertThat(connector.waitUntilFailed()).contains("2 rows sent, 1 in the table");

    connector.sink.deleteRow(1);
    connector.restartAccepting("partial");
    assertThat(connector.waitUntilMirrored()).isEqualTo(1);
    connector.restartAccepting();
    connector.execute(CREATE_COPY + CUT_OVER);
    assertThat(connector.waitUntilFailed()).contains("1 rows sent, 0 in the table");
  }

  @ParameterizedTest
  @CsvSource({"pruned, true", "pruned, false", "renamed, true", "renamed, false"})
  void copyThatTheLogDoesNotShowIsSentAgainAndCompared(String cause, boolean isComplete)
      throws Exception {
    connector.execute(CREATE_COPY + (isComplete ? FILL_COPY : FILL_PARTLY));
    if (cause.equals("pruned")) {
      connector.catchUp();
      connector.pruneThroughOffsets();
    } else {
      connector.execute("RENAME TABLE _$_new TO $staging; RENAME TABLE $staging TO _$_new");
    }
    connector.execute(CUT_OVER + "; INSERT INTO $ (id) VALUES (4)");

    if (isComplete) {
      assertThat(connector.waitUntilMirrored()).isGreaterThanOrEqualTo(2);
    } else {
      assertThat(connector.waitUntilFailed()).contains("the keys differ");
      connector.startTasks();
      assertThat(connector.waitUntilFailed()).contains("the keys differ");
    }
  }

  @Test
  void partialCopyBetweenTwoAttemptsOfASnapshotFails() throws Exception {
    connector.committedOffsets.clear();
    connector.eventOffsets.clear();
    connector.startTasks();
    connector.catchUp();
    ShardOffset interrupted = connector.eventOffsets.getFirst();
    assertThat(interrupted.needsSnapshot()).isTrue();
    connector.stopTasks();
    connector.execute(CREATE_COPY + FILL_PARTLY + CUT_OVER);

    connector.committedOffsets.put(0, interrupted.toMap());
    connector.startTasks();
    assertThat(connector.waitUntilFailed()).contains("replaces the rows");
  }

  @Test
  void partialCopyFailsIfTheRowsSinceTheLastSaveArePruned() throws Exception {
    connector.stopTasks();
    connector.pruneThroughOffsets();
    connector.execute(CREATE_COPY + "INSERT INTO _$_new (id, a) VALUES (1, 10);" + CUT_OVER);

    connector.startTasks();
    assertThat(connector.waitUntilFailed()).contains("replaces the rows");
  }

  @Test
  void keysOfATableThatWasNotSentAreScanned() throws Exception {
    connector.pruneThroughOffsets();
    connector.committedOffsets.clear();
    connector.start = new StartPoint.Time(Instant.now());
    connector.startTasks();
    // Without a row, only the scan causes a save.
    connector.pollUntil(() ->
        connector.writtenOffsets.values().stream().anyMatch(offset -> offset.generation() > 0));
    connector.execute("UPDATE $ SET b = 1");
    connector.startTasks();

    connector.execute(CREATE_COPY + FILL_COPY + "UPDATE _$_new SET b = 1;" + CUT_OVER);
    assertThat(connector.waitUntilMirrored()).isZero();
  }

  @Test
  void droppedNameIsRememberedAmongOverAThousandOthers() throws Exception {
    connector.globs = List.of(connector.table + "*");
    connector.startTasks();
    connector.catchUp();
    List<String> names = IntStream.range(0, 1100).mapToObj("$%d"::formatted).toList();
    connector.execute("DROP TABLE $");
    connector.execute(
        names.stream()
            .map("CREATE TABLE %s (id INT PRIMARY KEY)"::formatted)
            .collect(Collectors.joining(";")));
    connector.execute("DROP TABLE " + String.join(",", names));
    connector.catchUp();
    connector.startTasks();

    connector.execute("CREATE TABLE $ (id INT PRIMARY KEY, a INT, b INT)");
    assertThat(connector.waitUntilFailed())
        .contains("replaces the rows of table " + connector.table);
  }

  @Test
  void truncateOfATableWithoutRowsPasses() throws Exception {
    connector.execute("DELETE FROM $; TRUNCATE $; INSERT INTO $ (id) VALUES (4); TRUNCATE $");
    connector.catchUp();
    assertThat(connector.events).endsWith("DDL", "INSERT 4", "DELETE 4", "DDL");
    connector.waitUntilMirrored();
  }

  @Test
  void firstAcceptedReplacementDeletesTheRowsSentSinceItsAcceptance() throws Exception {
    connector.stopTasks();
    connector.execute(
        "INSERT INTO $ (id) VALUES (4); TRUNCATE $; INSERT INTO $ (id) VALUES (5); TRUNCATE $;"
            + "INSERT INTO $ (id) VALUES (6)");
    connector.restartAccepting("ddl");
    connector.catchUp();

    assertThat(connector.events)
        .containsExactly("INSERT 4", "DELETE 4", "DDL", "INSERT 5", "DDL", "INSERT 6");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE $ RENAME COLUMN id TO code",
        CREATE_COPY + FILL_COPY + "ALTER TABLE _$_new RENAME COLUMN id TO code;" + CUT_OVER,
        "DELETE FROM $; DROP TABLE $; CREATE TABLE $ (id BIGINT PRIMARY KEY, a INT, b INT)"
      })
  void changeOfTheRecordKeyFailsUnlessAccepted(String statements) throws Exception {
    connector.execute(statements + "; INSERT INTO $ VALUES (4, 0, 0)");
    assertThat(connector.waitUntilFailed())
        .contains("changes the record keys", "accept.key.changes");
    connector.restartAccepting("ddl", "type", "partial");
    assertThat(connector.waitUntilFailed()).contains("changes the record keys");
    assertThat(connector.events).doesNotContain("INSERT 4");

    connector.restartAccepting("key");
    connector.catchUp();
    assertThat(connector.events).containsAnyOf("INSERT 4", "SNAPSHOT 4");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE $ DROP b; ALTER TABLE $ ADD b DECIMAL(12,4)",
        "DELETE FROM $; DROP TABLE $; CREATE TABLE $ (id INT PRIMARY KEY, a INT, b DECIMAL(12,4))"
      })
  void nameThatReturnsWithAFinerTypeFails(String statements) throws Exception {
    connector.execute(statements);

    assertThat(connector.waitUntilFailed()).contains("accept.type.changes");
  }

  /** The events are three rows, a cut-over with a complete copy, and then its rows. */
  @ParameterizedTest
  @ValueSource(ints = {0, 2, 3, 5})
  void onlyThePartialCopyFailsAfterARestartAtAnEarlierOffset(int eventIndex) throws Exception {
    connector.commitsOffsets = false;
    connector.eventOffsets.clear();
    connector.execute("INSERT INTO $ (id) VALUES (3), (4); DELETE FROM $ WHERE id = 1");
    connector.execute(CREATE_COPY + "INSERT INTO _$_new (id) VALUES (2), (3), (4);" + CUT_OVER);
    connector.catchUp();
    connector.execute(CREATE_COPY + "INSERT INTO _$_new (id) VALUES (3), (4);" + CUT_OVER);
    String expected = "3 rows sent, 2 in the table";
    assertThat(connector.waitUntilFailed()).contains(expected);

    connector.committedOffsets.put(0, connector.eventOffsets.get(eventIndex).toMap());
    connector.startTasks();
    assertThat(connector.waitUntilFailed()).contains(expected);
  }

  @Test
  void acceptedSwapSendsItsRows() throws Exception {
    connector.execute(
        "CREATE TABLE $y LIKE $; INSERT INTO $y (id) VALUES (7); RENAME TABLE $ TO $z, $y TO $");
    assertThat(connector.waitUntilFailed()).contains("replaces the rows", "accept.ddl.changes");

    connector.sink.deleteRows();
    connector.restartAccepting("ddl");
    assertThat(connector.waitUntilMirrored()).isEqualTo(1);
  }

  @Test
  void taskOfAnotherConnectClusterWithTheSameNamesFailsTheFirst() throws Exception {
    Map<Integer, Map<String, Object>> offsets = new HashMap<>(connector.committedOffsets);
    try (var other = new ConnectorFixture(CLUSTER)) {
      other.topicPrefix = connector.topicPrefix;
      other.startTasks();
      other.catchUp();
    }
    connector.execute("ALTER TABLE $ DROP b");
    assertThat(connector.waitUntilFailed()).contains("Another task has taken the registry");

    // Its generation is deleted, so the history replaces it.
    connector.committedOffsets.putAll(offsets);
    connector.startTasks();
    connector.execute("ALTER TABLE $ ADD b INT NOT NULL DEFAULT 1");
    connector.waitUntilMirrored();
    connector.execute("TRUNCATE $");
    assertThat(connector.waitUntilFailed()).contains("replaces the rows");
  }
}
