package io.schemalog.acceptance.kafka;

import static io.schemalog.acceptance.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.TestCluster;
import io.schemalog.stream.StartPoint;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes of the connector's properties, and offsets of release 0.4.0, which record none. */
final class OffsetMigrationTest {
  @AutoClose private static final TestCluster CLUSTER = TestCluster.start(1, 1);
  @AutoClose private final ConnectorFixture connector = new ConnectorFixture(CLUSTER);

  @Test
  void offsetWithoutGlobsIsComparedWithTheShardsRecordOfTheReader() throws Exception {
    connector.execute(
        "CREATE TABLE $ (id INT PRIMARY KEY); CREATE TABLE $b LIKE $;"
            + "INSERT INTO $ VALUES (1); INSERT INTO $b VALUES (2)");
    Map<String, Object> stored = recordReader();

    assertThat(resumeAt(stored)).isEmpty();
    connector.globs = List.of(connector.table, connector.table + "b");
    assertThat(resumeAt(stored)).containsExactly("SNAPSHOT 2");
    connector.topicPrefix = "unknown";
    assertThat(resumeAt(stored)).containsExactlyInAnyOrder("SNAPSHOT 1", "SNAPSHOT 2");
  }

  @Test
  void changeFromALongListOfGlobsSendsAllTables() throws Exception {
    connector.execute("CREATE TABLE $ (id INT PRIMARY KEY); INSERT INTO $ VALUES (1)");
    connector.globs =
        Stream.concat(
                connector.globs.stream(), IntStream.range(0, 200).mapToObj("invoice%d"::formatted))
            .toList();
    Map<String, Object> stored = recordReader();

    connector.globs = List.of(connector.table);
    assertThat(resumeAt(stored)).containsExactly("SNAPSHOT 1");
  }

  @Test
  void switchToNewNamesSendsRenamedColumnsAndRefusesARenamedKey() throws Exception {
    connector.execute(
        "CREATE TABLE $a (id INT PRIMARY KEY, amount INT); CREATE TABLE $b LIKE $a;"
            + "CREATE TABLE $c LIKE $a; INSERT INTO $a VALUES (1, 0); INSERT INTO $b VALUES (2, 0)");
    String sql =
        "ALTER TABLE $a RENAME COLUMN amount TO total; ALTER TABLE $c RENAME COLUMN id TO code";
    CLUSTER
        .runCommand(
            "rollout",
            "start",
            "--keep-old-names",
            "--duration=0s",
            "--wait",
            "--sql=" + sql.replace("$", connector.table))
        .requireSuccess();
    connector.globs = List.of(connector.table + "?");
    connector.startTasks();
    connector.catchUp();

    connector.takesNewNames = true;
    connector.startTasks();
    assertThat(connector.waitUntilFailed())
        .contains("changes the record keys of [" + connector.table + "c]");
    connector.globs = List.of(connector.table + "a", connector.table + "b");
    assertThat(resumeAt(connector.committedOffsets.get(0))).containsExactly("SNAPSHOT 1");
  }

  @Test
  void switchToNewNamesSendsARenamedKeyThatIsAccepted() throws Exception {
    connector.execute("CREATE TABLE $ (id INT PRIMARY KEY); INSERT INTO $ VALUES (1)");
    String sql = "--sql=ALTER TABLE " + connector.table + " RENAME COLUMN id TO code";
    CLUSTER
        .runCommand("rollout", "start", "--keep-old-names", "--duration=0s", "--wait", sql)
        .requireSuccess();
    connector.startTasks();
    connector.catchUp();

    connector.takesNewNames = true;
    connector.acceptances.add("key");
    assertThat(resumeAt(connector.committedOffsets.get(0))).containsExactly("SNAPSHOT 1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyTheNamesThatWereRemovedAfterTheReadersStartHaveHadRecords(boolean startsAtTime)
      throws Exception {
    connector.globs = List.of(connector.table + "*");
    connector.execute(
        "CREATE TABLE $ (id INT PRIMARY KEY, early INT, late INT); CREATE TABLE $b LIKE $;"
            + "CREATE TABLE $c LIKE $; INSERT INTO $ VALUES (1, 2, 3);"
            + "ALTER TABLE $ DROP early; DROP TABLE $b");
    Instant time = Instant.now().plusSeconds(1);
    waitUntil("the recording delay has passed", () -> Instant.now().isAfter(time));
    connector.start = startsAtTime ? new StartPoint.Time(time) : StartPoint.SNAPSHOT;
    var _ = recordReader();
    connector.execute("ALTER TABLE $ DROP late; DROP TABLE $c");
    Map<String, Object> stored = recordReader();

    connector.execute("ALTER TABLE $ ADD early INT; CREATE TABLE $b LIKE $");
    assertThat(resumeAt(stored)).containsExactly("DDL", "DDL");
    connector.execute("ALTER TABLE $ ADD late INT");
    assertThat(resumeAt(stored)).containsExactly("DDL", "DDL", "DDL", "SNAPSHOT 1");
    connector.execute("CREATE TABLE $c LIKE $");
    assertThat(connector.waitUntilFailed()).contains("replaces the rows");
  }

  /** Reads to the end, and returns the offset as release 0.4.0 writes it. */
  private Map<String, Object> recordReader() throws Exception {
    connector.startTasks();
    connector.catchUp();
    waitUntil("the reader is recorded", connector::isReaderRecorded);
    connector.catchUp();
    connector.stopTasks();
    String checkpoint = connector.writtenOffsets.get(0).checkpoint().toJson();
    return Map.of("checkpoint", checkpoint, "snapshot", false);
  }

  private List<String> resumeAt(Map<String, Object> stored) throws Exception {
    connector.committedOffsets.put(0, stored);
    connector.events.clear();
    connector.startTasks();
    connector.catchUp();
    return connector.events;
  }
}
