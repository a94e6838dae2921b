package io.schemalog.acceptance.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.ShardKeys;
import io.schemalog.acceptance.TestCluster;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.stream.StartPoint;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Whichever record of two shards a sink creates a column from, it holds the values of both. */
final class SinkFieldTest {
  private static final long[][] KEYS = ShardKeys.findKeysOfAllShards(2, 8);

  @AutoClose private static final TestCluster CLUSTER = TestCluster.start(2, 1);
  @AutoClose private final ConnectorFixture connector = new ConnectorFixture(CLUSTER);

  @Test
  void finerRowAfterACanarysFirstRowFailsBeforeItIsSentWhateverIsCommitted() throws Exception {
    startWithTable("amount DECIMAL(12,4)");
    connector.commitsOffsets = false;
    connector.execute(0, "ALTER TABLE $ MODIFY amount DECIMAL(10,2)");
    insertRow(0, 0, "1.2345");
    connector.waitUntilMirrored();
    connector.startTasks();
    insertRow(1, 0, "1.2345");

    assertThat(connector.waitUntilFailed())
        .contains("is a decimal(12,4)", "as a decimal(10,2)", "accept.type.changes");
    assertThat(connector.events).doesNotContain("INSERT " + KEYS[1][0]);
  }

  @Test
  void upgradedShardSendsNothingUntilEveryShardHasRegisteredItsFormerTypes() throws Exception {
    startWithTable("a INT");
    connector.execute(0, "ALTER TABLE $ ADD amount DECIMAL(10,2)");
    insertRow(0, 0, "1, 1.25");
    connector.catchUp();
    connector.stopTasks();
    connector.writtenOffsets.forEach((shard, offset) ->
        connector.committedOffsets.put(
            shard,
            Map.of(
                "checkpoint",
                offset.checkpoint().toJson(),
                "snapshot",
                false,
                "globs",
                connector.table)));
    connector.topicPrefix += "-upgraded"; // Release 0.4.1 has left no registry.
    connector.execute(1, "ALTER TABLE $ ADD amount DECIMAL(12,4)");
    insertRow(1, 0, "1, 1.2345");
    connector.events.clear();

    connector.pausedShards.add(0);
    connector.startTasks();
    connector.pollUntil(() -> connector.writtenOffsets.containsKey(1));
    int[] pollCount = {0};
    connector.pollUntil(() -> ++pollCount[0] >= 1000);
    assertThat(connector.events).isEmpty();
    connector.pausedShards.clear();

    assertThat(connector.waitUntilFailed()).contains("is a decimal(12,4)", "as a decimal(10,2)");
    assertThat(connector.events).doesNotContain("INSERT " + KEYS[1][0]);
    connector.restartAccepting("type");
    connector.catchUp();
    assertThat(connector.events).contains("INSERT " + KEYS[1][0]);
  }

  @Test
  void checkThatStartsInAnOutageOfTheRegistrysShardIsNotSkipped() throws Exception {
    startWithTable("a INT");
    connector.execute(0, "ALTER TABLE $ ADD amount DECIMAL(10,2)");
    insertRow(0, 0, "1, 1.25");
    connector.catchUp();
    connector.stopTasks();
    connector.execute(1, "ALTER TABLE $ ADD amount DECIMAL(12,4)");
    insertRow(1, 0, "1, 1.2345");

    NodeName.serversOf(0).forEach(CLUSTER.getNodes()::kill);
    try {
      connector.startTasks();
      int[] pollCount = {0};
      connector.pollUntil(() -> ++pollCount[0] >= 100);
    } finally {
      CLUSTER.getNodes().startAll();
      CLUSTER.waitUntilServing();
    }

    assertThat(connector.waitUntilFailed()).contains("accept.type.changes");
    assertThat(connector.events).doesNotContain("INSERT " + KEYS[1][0]);
  }

  @Test
  void narrowedColumnKeepsItsWiderRecordTypeAfterARestart() throws Exception {
    connector.execute("CREATE TABLE $ (id INT PRIMARY KEY, amount DECIMAL(12,4))");
    insertRow(0, 0, "0");
    insertRow(1, 0, "0");
    connector.start = new StartPoint.Time(Instant.now());
    connector.startTasks();
    connector.catchUp();
    updateAmounts("5.5555");
    connector.waitUntilMirrored();
    connector.startTasks();

    connector.execute(0, "ALTER TABLE $ MODIFY amount DECIMAL(10,2)");
    updateAmounts("1.2345");
    connector.waitUntilMirrored();
    assertThat(connector.sink.readCell(KEYS[1][0], "amount")).isEqualTo("1.2345");
  }

  @Test
  void typeIsRememberedAmongThousandsOfOthers() throws Exception {
    connector.globs = List.of(connector.table + "*");
    startWithTable("a INT");
    connector.execute(0, "ALTER TABLE $ ADD amount DECIMAL(10,2)");
    insertRow(0, 0, "1, 1.25");
    String columns =
        IntStream.range(0, 500).mapToObj(", c%d INT"::formatted).collect(Collectors.joining());
    for (int index = 0; index < 4; index++) {
      connector.execute(
          0,
          "CREATE TABLE $%1$d (id INT PRIMARY KEY%2$s); INSERT INTO $%1$d (id) VALUES (%3$d)"
              .formatted(index, columns, KEYS[0][0]));
    }
    connector.waitUntilMirrored();
    connector.startTasks();

    connector.execute(1, "ALTER TABLE $ ADD amount DECIMAL(12,4)");
    assertThat(connector.waitUntilFailed()).contains("accept.type.changes");
  }

  @Test
  void acceptedTypeIsRegisteredSoThatAFinerOneFailsWithoutTheAcceptance() throws Exception {
    connector.acceptances.add("type");
    connector.execute("CREATE TABLE $ (id INT PRIMARY KEY)");
    connector.startTasks();
    connector.execute(0, "ALTER TABLE $ ADD amount DECIMAL(10,2)");
    insertRow(0, 0, "1.25");
    connector.waitUntilMirrored();

    connector.restartAccepting();
    connector.execute(1, "ALTER TABLE $ ADD amount DECIMAL(12,4)");
    assertThat(connector.waitUntilFailed()).contains("accept.type.changes");
    connector.restartAccepting("type");
    connector.catchUp();

    connector.restartAccepting();
    insertRow(1, 0, "1.2345");
    insertRow(0, 1, "1.25");
    connector.catchUp();
    connector.execute(0, "ALTER TABLE $ MODIFY amount DECIMAL(14,6)");
    assertThat(connector.waitUntilFailed()).contains("as a decimal(12,4)");
  }

  @Test
  void canarysColumnThatHasHadNoRowLeavesNoType() throws Exception {
    startWithTable("a INT");
    insertRow(0, 0, "1");
    connector.execute(0, "ALTER TABLE $ ADD amount INT; ALTER TABLE $ DROP amount");
    connector.catchUp();
    connector.execute("ALTER TABLE $ ADD amount DECIMAL(12,4)");
    insertRow(1, 0, "1, 1.2345");

    connector.waitUntilMirrored();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          fee INT NOT NULL DEFAULT 5            | fee INT NOT NULL DEFAULT 5            | 0
          fee INT                               | fee INT                               | 0
          fee VARCHAR(9) NOT NULL DEFAULT 'due' | fee VARCHAR(9) NOT NULL DEFAULT 'due' | 0
          fee INT NOT NULL DEFAULT 5            | fee INT                               | 1
          fee INT                               | fee INT NOT NULL DEFAULT 5            | 1
          fee INT NOT NULL DEFAULT 5            | fee INT NOT NULL DEFAULT 7            | 1
          fee TEXT NOT NULL DEFAULT ('due')     | fee VARCHAR(9) NOT NULL DEFAULT 'due' | 1
          fee INT DEFAULT 5                     | fee INT DEFAULT 5                     | 1
          """)
  void addedColumnIsSentOnlyIfAnotherShardHasCreatedItWithAnotherDefault(
      String created, String added, int expectedCount) throws Exception {
    connector.execute(1, "CREATE TABLE $ (id INT PRIMARY KEY)");
    connector.execute(1, "INSERT INTO $ VALUES (" + KEYS[1][0] + ")");
    connector.startTasks();
    connector.catchUp();
    connector.execute(0, "CREATE TABLE $ (id INT PRIMARY KEY, " + created + ")");
    connector.execute(0, "INSERT INTO $ (id) VALUES (" + KEYS[0][0] + ")");
    connector.waitUntilMirrored();

    connector.execute(1, "ALTER TABLE $ ADD " + added);
    assertThat(connector.waitUntilMirrored()).isEqualTo(expectedCount);
  }

  @Test
  void anotherDefaultOnOneShardSendsTheFilledRowsOfBothOnce() throws Exception {
    startWithTable("a INT");
    insertRow(0, 0, "1");
    insertRow(1, 0, "1");
    connector.execute("ALTER TABLE $ ADD fee INT NOT NULL DEFAULT 5");
    assertThat(connector.waitUntilMirrored()).isZero();

    connector.execute(0, "ALTER TABLE $ ALTER fee SET DEFAULT 7");
    insertRow(0, 1, "1, 7");
    assertThat(connector.waitUntilMirrored()).isEqualTo(3);
    connector.catchUp();
    connector.startTasks();
    assertThat(connector.waitUntilMirrored()).isZero();
  }

  @Test
  void widenedTextFailsOnlyAtAValueThatASinkWouldCut() throws Exception {
    startWithTable("code VARCHAR(2) NOT NULL DEFAULT ''");
    insertRow(0, 0, "'a'");
    connector.execute("ALTER TABLE $ MODIFY code VARCHAR(9) NOT NULL DEFAULT ''");
    connector.catchUp();
    insertRow(1, 0, "'abc '");
    connector.waitUntilMirrored();

    insertRow(1, 1, "'ab   '");
    assertThat(connector.waitUntilFailed()).contains("as varchar(2) would cut");
    connector.restartAccepting("type");
    connector.catchUp();
    connector.restartAccepting();
    insertRow(1, 2, "'ab   '");
    connector.catchUp();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void sinksMirrorRandomChangesAcrossRestartsAtEarlierOffsets(int seed) throws Exception {
    startWithTable("amount DECIMAL(12,4)");
    insertRow(0, 0, "1.2345");
    connector.waitUntilMirrored();
    connector.commitsOffsets = false;
    Random random = new Random(seed);
    List<List<String>> columns = List.of(new ArrayList<>(), new ArrayList<>());
    for (int step = 0; step < 150; step++) {
      int shard = random.nextInt(2);
      connector.execute(shard, createStatements(random, shard, columns.get(shard)));
      switch (random.nextInt(12)) {
        case 0 -> connector.startTasks();
        case 1, 2 -> connector.commitOffsets();
        case 3 -> connector.waitUntilMirrored();
        default -> connector.pollTasks();
      }
    }
    connector.waitUntilMirrored();
  }

  private static String createStatements(Random random, int shard, List<String> columns) {
    long id = KEYS[shard][random.nextInt(KEYS[shard].length)];
    String column = "c" + random.nextInt(3);
    String definition =
        Arrays.asList("INT", "INT NOT NULL DEFAULT 5", "BIGINT NOT NULL DEFAULT 7")
            .get(random.nextInt(3));
    int choice = random.nextInt(10);
    if (choice == 0) {
      return "ALTER TABLE $ MODIFY amount DECIMAL(12,%d)".formatted(random.nextInt(5));
    } else if (choice == 1) {
      return "DELETE FROM $ WHERE id = " + id;
    } else if (choice > 4) {
      return "DELETE FROM $ WHERE id = %1$d; INSERT INTO $ (id, amount) VALUES (%1$d, 1.%2$d)"
          .formatted(id, random.nextInt(10_000));
    } else if (!columns.contains(column)) {
      columns.add(column);
      return "ALTER TABLE $ ADD " + column + " " + definition;
    } else if (choice == 2) {
      columns.remove(column);
      return "ALTER TABLE $ DROP " + column;
    }
    return choice == 3
        ? "UPDATE $ SET %s = %d WHERE id = %d".formatted(column, random.nextInt(99), id)
        : "ALTER TABLE $ ALTER %s SET DEFAULT %d".formatted(column, random.nextInt(9));
  }

  private void startWithTable(String columns) throws Exception {
    connector.execute("CREATE TABLE $ (id INT PRIMARY KEY, " + columns + ")");
    connector.startTasks();
    connector.waitUntilMirrored();
  }

  private void updateAmounts(String value) throws Exception {
    for (int shard = 0; shard < 2; shard++) {
      connector.execute(shard, "UPDATE $ SET amount = " + value);
    }
  }

  private void insertRow(int shard, int keyIndex, String values) throws Exception {
    connector.execute(
        shard, "INSERT INTO $ VALUES (%d, %s)".formatted(KEYS[shard][keyIndex], values));
  }
}
