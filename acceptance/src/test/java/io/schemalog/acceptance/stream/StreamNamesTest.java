package io.schemalog.acceptance.stream;

import static io.schemalog.acceptance.stream.StreamReads.parseJsonLines;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.schemalog.acceptance.CommandResult;
import io.schemalog.acceptance.TestCluster;
import io.schemalog.examples.BillingLedger;
import io.schemalog.launcher.JavaCommand;
import io.schemalog.protocol.admin.ReaderSurvey;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The column names of events during a rename with {@code --keep-old-names}. */
class StreamNamesTest {
  private static final int ROW_COUNT = 12;

  @Test
  void eventsKeepOneNameOnAllShardsUntilTheRenameIsCompleted(@TempDir Path directory)
      throws Exception {
    try (TestCluster cluster = TestCluster.start(3, 1, "stream_batch_delay=20ms")) {
      cluster.execute(
          "orders", "CREATE TABLE invoice (id INT PRIMARY KEY, account_id INT, amount INT)");
      List<String> ledger =
          List.of(
              JavaCommand.createSchemalogCommand().getFirst(),
              "-cp",
              System.getProperty("java.class.path"),
              BillingLedger.class.getName(),
              cluster.getDirectory().path().toString(),
              directory.resolve("ledger.txt").toString(),
              "--until-now");
      CommandResult.run(ledger).requireSuccess();
      cluster
          .runCommand(
              "rollout",
              "start",
              "--keep-old-names",
              "--pause-after=1",
              "--duration=0s",
              "--wait",
              "--sql=ALTER TABLE invoice RENAME COLUMN amount TO total, RENAME COLUMN id TO number")
          .requireSuccess();
      for (int id = 1; id <= ROW_COUNT; id++) {
        cluster.execute(
            "orders", "INSERT INTO invoice (id, account_id, amount) VALUES (" + id + ", 7, 10)");
      }

      for (String start : List.of("--from=earliest", "--from=snapshot")) {
        checkNames(read(cluster, start, "--name=old"), "id", "amount");
        checkNames(read(cluster, start, "--name=new", "--new-names"), "number", "total");
      }
      assertThat(CommandResult.run(ledger).requireSuccess()).isEqualTo("7\t120\n");
      assertThat(
              ReaderSurvey.collect(cluster.getControl(), cluster.getDirectory().config()).readers())
          .filteredOn(reader -> reader.takesOldNames("invoice"))
          .map(ReaderSurvey.Reader::name)
          .containsExactly("billing-ledger", "old");

      cluster.runCommand("rollout", "resume", "r2", "--wait").requireSuccess();
      CommandResult renamed = read(cluster, "--from=earliest");
      checkNames(renamed, "id", "amount");
      assertThat(renamed.errors()).contains("change r1").doesNotContain("change r2");
      assertThat(read(cluster, "--from=earliest", "--new-names").errors()).contains("change r2");

      for (String reader : List.of("old", "billing-ledger")) {
        cluster.runCommand("reader", "forget", reader).requireSuccess();
      }
      cluster.runCommand("rollout", "complete", "r2").requireSuccess();
      cluster.execute("orders", "UPDATE invoice SET total = 11 WHERE number = 1");
      CommandResult completed = read(cluster, "--from=earliest", "--shards=0");
      List<JsonNode> events = parseJsonLines(completed.output());
      JsonNode completion = events.get(events.size() - 2).at("/tableChanges/0");
      assertThat(completion.at("/previousTable/columns/2/name").asText()).isEqualTo("amount");
      assertThat(completion.at("/table/columns/2/name").asText()).isEqualTo("total");
      assertThat(events.getLast().get("after"))
          .hasToString("{\"number\":1,\"account_id\":7,\"total\":11}");
      assertThat(completed.errors()).contains("change r3");
    }
  }

  /** Checks the rows, and the definitions that have an alias. */
  private static void checkNames(CommandResult result, String keyName, String amountName) {
    List<JsonNode> events = parseJsonLines(result.output());
    assertThat(events.stream().mapToInt(event -> event.at("/after/" + amountName).asInt()).sum())
        .isEqualTo(10 * ROW_COUNT);
    assertThat(events)
        .filteredOn(event -> event.has("op"))
        .allMatch(row -> row.get("key").has(keyName));
    assertThat(
            events.stream()
                .flatMap(event ->
                    Stream.of("table", "previousTable")
                        .map(name -> event.at("/tableChanges/0/" + name)))
                .filter(table -> table.at("/columns/2").has("alias")))
        .hasSizeGreaterThanOrEqualTo(3)
        .allMatch(table -> table.at("/columns/2/name").asText().equals(amountName))
        .allMatch(table -> table.at("/primaryKeyColumnNames/0").asText().equals(keyName));
  }

  private static CommandResult read(TestCluster cluster, String... options) {
    List<String> arguments = new ArrayList<>(List.of("stream", "--until=now"));
    arguments.addAll(List.of(options));
    CommandResult result = cluster.runCommand(arguments.toArray(String[]::new));
    result.requireSuccess();
    return result;
  }
}
