package io.schemalog.rollout;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.protocol.admin.RouterRequest;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the check says about changes that need no {@code --allow-breaking}. */
class RolloutCheckTest {
  private final SimulatedCluster cluster = new SimulatedCluster(1, SimulatedShard.Defect.NONE);

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          MODIFY day DATETIME                        | true
          ADD UNIQUE (id, day, due)                  | true
          ADD code INT; CREATE UNIQUE INDEX u ON event (id, code) | true
          MODIFY due DATETIME                        | false
          MODIFY id BIGINT                           | false
          ADD note TEXT AFTER id, ADD INDEX (due)    | false
          """)
  void namesTheChangesThatRollBackTransactions(String clauses, boolean rollsBack) {
    cluster.run(() -> {
      cluster.shards.forEach(shard ->
          shard.execute("CREATE TABLE event (id INT, day DATE, due DATE, PRIMARY KEY (id, day))"));
      RolloutCommands commands = cluster.startRouter().commands();
      List<String> expected =
          rollsBack
              ? List.of(
                  "incompatible: rolls back the open transactions that have used table event, with error 9001")
              : List.of();

      for (boolean dryRun : List.of(true, false)) {
        RouterRequest.StartRollout request =
            new RouterRequest.StartRollout(
                "ALTER TABLE event " + clauses, Duration.ZERO, 0, false, dryRun, false);
        assertThat(commands.start(request).notes())
            .filteredOn(note -> !note.endsWith("nothing was changed"))
            .isEqualTo(expected);
      }
    });
  }
}
