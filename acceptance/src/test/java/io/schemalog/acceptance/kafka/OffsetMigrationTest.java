package io.schemalog.acceptance.kafka;

import static io.schemalog.acceptance.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.acceptance.TestCluster;
import io.schemalog.kafka.shard.OffsetMigration;
import io.schemalog.kafka.shard.ShardOffset;
import io.schemalog.kafka.shard.TableSelection;
import io.schemalog.protocol.cluster.Credential;
import io.schemalog.protocol.transport.NettyEventLoop;
import io.schemalog.stream.ChangeStreamReader;
import io.schemalog.stream.ReaderOptions;
import io.schemalog.stream.StartPoint;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Changes of the connector's properties that need an answer from a real shard. */
final class OffsetMigrationTest {
  @AutoClose private final TestCluster cluster = TestCluster.start(1, 1);

  @AutoClose
  private final NettyEventLoop loop =
      NettyEventLoop.start(cluster.getDirectory(), Credential.STREAM, "test");

  private StartPoint start = StartPoint.EARLIEST;

  @Test
  void offsetWithoutGlobsIsComparedWithTheShardsRecordOfTheReader() throws Exception {
    ShardOffset stored = readToEnd("recorded", "a");

    assertThat(listRefreshGlobs(stored, "unknown", false, "a", "b")).containsExactly("a", "b");
    waitUntil(
        "the reader is recorded", () -> listRefreshGlobs(stored, "recorded", false, "a").isEmpty());
    assertThat(listRefreshGlobs(stored, "recorded", false, "a", "b")).containsExactly("b");
  }

  @Test
  void switchToNewNamesSendsRenamedColumnsAndRefusesARenamedKey() throws Exception {
    for (String table : List.of("a", "b", "c")) {
      cluster.execute("orders", "CREATE TABLE " + table + " (id INT PRIMARY KEY, amount INT)");
    }
    cluster
        .runCommand(
            "rollout",
            "start",
            "--keep-old-names",
            "--duration=0s",
            "--wait",
            "--sql=ALTER TABLE a RENAME COLUMN amount TO total; ALTER TABLE c RENAME COLUMN id TO code")
        .requireSuccess();
    ShardOffset stored = readToEnd("test", "*").withSelection(TableSelection.of(List.of("*")));

    assertThat(listRefreshGlobs(stored, "test", false, "*")).isEmpty();
    assertThat(listRefreshGlobs(stored, "test", true, "a", "b")).containsExactly("a");
    assertThatThrownBy(() -> listRefreshGlobs(stored, "test", true, "*"))
        .hasStackTraceContaining("changes the record keys of [c]");
  }

  @Test
  void changeFromALongListOfGlobsToAllTablesSendsThem() throws Exception {
    readToEnd(
        "long",
        IntStream.range(0, 200).mapToObj(index -> "invoice" + index).toArray(String[]::new));
    ShardOffset stored = readToEnd("all", "*");

    waitUntil(
        "the later reader is recorded",
        () -> listRefreshGlobs(stored, "all", false, "*").isEmpty());
    assertThat(listRefreshGlobs(stored, "long", false, "*")).containsExactly("*");
  }

  @Test
  void offsetWithoutNamesGetsThoseThatWereRemovedBeforeIt() throws Exception {
    cluster.execute(
        "orders",
        "CREATE TABLE a (id INT PRIMARY KEY, dropped INT, restored INT, later INT)",
        "CREATE TABLE b LIKE a",
        "CREATE TABLE unselected LIKE a",
        "ALTER TABLE a DROP dropped, DROP restored",
        "DROP TABLE b, unselected",
        "ALTER TABLE a ADD restored INT");
    ShardOffset stored = readToEnd("test", "?");
    cluster.execute("orders", "ALTER TABLE a DROP later, ADD dropped INT");

    assertThat(migrateOffset(stored, "test", false, "?").listFormerNames())
        .map(name -> name.table() + "." + name.column())
        .containsExactly("a.dropped", "b.null");
  }

  @Test
  void namesThatWereRemovedBeforeTheReadersStartAreOmitted() throws Exception {
    cluster.execute(
        "orders",
        "CREATE TABLE a (id INT PRIMARY KEY, early INT, late INT)",
        "CREATE TABLE b LIKE a",
        "CREATE TABLE c LIKE a");
    recordReader("other");
    cluster.execute("orders", "ALTER TABLE a DROP early", "DROP TABLE b");
    Instant time = Instant.now().plusSeconds(1);
    waitUntil("the recording delay has passed", () -> Instant.now().isAfter(time));
    recordReader("test");
    cluster.execute("orders", "ALTER TABLE a DROP late", "DROP TABLE c");
    ShardOffset stored = readToEnd("test", "?");

    for (StartPoint point : List.of(new StartPoint.Time(time), StartPoint.SNAPSHOT)) {
      start = point;
      assertThat(migrateOffset(stored, "test", false, "?").listFormerNames())
          .map(name -> name.table() + "." + name.column())
          .containsExactly("a.late", "c.null");
    }
    assertThat(migrateOffset(stored, "unknown", false, "?").listFormerNames()).hasSize(4);
  }

  private void recordReader(String name) throws Exception {
    ShardOffset stored = readToEnd(name, "?");
    waitUntil("the reader is recorded", () -> listRefreshGlobs(stored, name, false, "?").isEmpty());
  }

  private ShardOffset readToEnd(String readerName, String... globs) throws Exception {
    ReaderOptions options =
        new ReaderOptions(readerName)
            .from(StartPoint.EARLIEST)
            .tables(List.of(globs))
            .untilNow(true);
    try (var reader = ChangeStreamReader.open(loop, cluster.getDirectory().config(), options)) {
      while (!reader.isFinished()) {
        var _ = reader.poll(Duration.ofSeconds(1));
      }
      return new ShardOffset(reader.getCheckpoint(), false);
    }
  }

  private List<String> listRefreshGlobs(
      ShardOffset stored, String readerName, boolean newNames, String... globs) {
    return migrateOffset(stored, readerName, newNames, globs)
        .pollOffset()
        .topics()
        .selection()
        .listRefreshGlobs();
  }

  private OffsetMigration migrateOffset(
      ShardOffset stored, String readerName, boolean newNames, String... globs) {
    var target =
        new OffsetMigration.Target(
            readerName, start, List.of(globs), List.of(), newNames, _ -> false, _ -> false);
    var migration = new OffsetMigration(loop, stored, target);
    waitUntil("the shard answers", () -> migration.pollOffset() != null);
    return migration;
  }
}
