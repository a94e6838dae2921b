package io.schemalog.rollout;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.protocol.admin.RolloutStatus;
import io.schemalog.protocol.admin.RouterRequest;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Other DDL that changes a shard between a rollout's check, its steps and its end. */
class ConcurrentDdlTest {
  private final SimulatedCluster cluster = new SimulatedCluster(1, SimulatedShard.Defect.NONE);
  private final SimulatedShard canary = cluster.shards.getFirst();
  private final SimulatedShard last = cluster.shards.getLast();

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ALTER TABLE blue MODIFY b BIGINT | ALTER TABLE blue MODIFY b DECIMAL(30,4) | narrows column blue.b
          ALTER TABLE blue MODIFY b BIGINT | ALTER TABLE blue ALTER b SET DEFAULT 7 | changes the default
          DROP TABLE IF EXISTS red; ALTER TABLE green ADD h INT | CREATE TABLE red LIKE blue | drops table red
          """)
  void stepThatHasBecomeBreakingFailsItsShard(String script, String otherDdl, String reason) {
    cluster.run(() -> {
      RolloutCommands commands = startCanary(script, false);
      last.execute(otherDdl);

      assertThat(resumeRollout(commands)).isEqualTo(RolloutStatus.FAILED);
      assertThat(cluster.getRollout("r1").error())
          .hasMessageContainingAll("shard 2", reason, "--allow-breaking");
      assertThat(last.listSavedIds("r1")).isEmpty();
    });
  }

  @Test
  void resumedStepMayChangeWhatItsScriptHasAdded() {
    cluster.run(() -> {
      RolloutCommands commands =
          startCanary(
              "ALTER TABLE blue ADD code INT; ALTER TABLE green ADD h INT; CREATE UNIQUE INDEX u ON blue (id, code)",
              false);
      last.execute("ALTER TABLE green ADD h INT");
      assertThat(resumeRollout(commands)).isEqualTo(RolloutStatus.FAILED);
      last.execute("ALTER TABLE green DROP h");
      last.prune();

      assertThat(resumeRollout(commands)).isEqualTo(RolloutStatus.DONE);
    });
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          MODIFY b INT FIRST                              | MODIFY b INT AFTER id         | the column order of
          ADD c INT AFTER id                              | MODIFY c INT AFTER b          | the column order of
          ADD KEY k (b) COMMENT 'new'                     | DROP KEY k, ADD KEY k (b)     | index k of
          MODIFY b INT                                    | MODIFY b SMALLINT             | changed
          """)
  void auditCoversTheWholeDefinition(String clauses, String undo, String part) {
    cluster.run(() -> {
      RolloutCommands commands = startCanary("ALTER TABLE blue " + clauses, true);
      canary.execute("ALTER TABLE blue " + undo);

      assertThat(resumeRollout(commands)).isEqualTo(RolloutStatus.FAILED);
      assertThat(cluster.getRollout("r1").error()).hasMessageContaining(part + " table blue");
    });
  }

  @ParameterizedTest
  @CsvSource({"DROP note, FAILED", "ADD unrelated INT FIRST, FAILED"})
  void unpacedRolloutAuditsDdlBetweenItsStatements(String otherClause, RolloutStatus expected) {
    cluster.run(() -> {
      cluster.requestHook =
          _ -> {
            if (!canary.listSavedIds("r1").isEmpty()) {
              cluster.requestHook = _ -> {};
              canary.execute("ALTER TABLE blue " + otherClause);
            }
          };
      cluster
          .startRouter()
          .startRollout(
              "ALTER TABLE blue ADD note TEXT; ALTER TABLE blue ADD c INT", Duration.ZERO, 0);

      assertThat(cluster.waitUntilStopped("r1")).isEqualTo(expected);
    });
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          MODIFY b INT, ADD c INT                        | blue MODIFY b SMALLINT | FAILED
          MODIFY b INT; ALTER TABLE blue ADD c INT       | blue DROP b            | FAILED
          MODIFY b INT; RENAME TABLE blue TO red         | red MODIFY b SMALLINT  | FAILED
          COMMENT '', ADD c INT                          | blue COMMENT 'other'   | FAILED
          MODIFY b INT AFTER id, ADD c INT               | blue ADD d INT AFTER id | FAILED
          MODIFY b INT AFTER id, ADD c INT               | blue MODIFY b INT FIRST | FAILED
          MODIFY b INT; ALTER TABLE blue MODIFY b BIGINT | blue ADD d INT         | FAILED
          MODIFY b INT; ALTER TABLE blue MODIFY b BIGINT | green ADD d INT        | DONE
          MODIFY b INT; ALTER TABLE blue DROP b          | blue ADD d INT         | FAILED
          MODIFY b INT; ALTER TABLE blue DROP b          | green ADD d INT        | DONE
          """)
  void auditCoversClausesWithoutEffect(String clauses, String otherDdl, RolloutStatus expected) {
    cluster.run(() -> {
      RolloutCommands commands = startCanary("ALTER TABLE blue " + clauses, true);
      canary.execute("ALTER TABLE " + otherDdl);

      assertThat(resumeRollout(commands)).isEqualTo(expected);
    });
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          MODIFY b BIGINT    | MODIFY b INT          | ALTER b SET DEFAULT 7 | MODIFY b BIGINT DEFAULT 7
          MODIFY b BIGINT    | MODIFY b INT          | RENAME COLUMN b TO c  | MODIFY c BIGINT
          MODIFY b INT FIRST | MODIFY b INT AFTER id | ADD c INT FIRST       | MODIFY b INT AFTER c
          """)
  void auditFindsAnUndoThatALaterStatementOnTheSamePartHides(
      String first, String undo, String second, String repair) {
    cluster.run(() -> {
      cluster.requestHook =
          _ -> {
            if (!canary.listSavedIds("r1").isEmpty()) {
              cluster.requestHook = _ -> {};
              canary.execute("ALTER TABLE blue " + undo);
            }
          };
      RolloutCommands commands =
          startCanary("ALTER TABLE blue " + first + "; ALTER TABLE blue " + second, true);
      assertThat(resumeRollout(commands)).isEqualTo(RolloutStatus.FAILED);

      canary.execute("ALTER TABLE blue " + repair);
      assertThat(resumeRollout(commands)).isEqualTo(RolloutStatus.DONE);
    });
  }

  @Test
  void otherDdlFailsItsShardUntilAllShardsHaveIt() {
    cluster.run(() -> {
      RolloutCommands commands = startCanary("ALTER TABLE blue ADD c INT", false);
      canary.execute("ALTER TABLE blue ADD KEY k (b)");
      assertThat(resumeRollout(commands)).isEqualTo(RolloutStatus.FAILED);
      assertThat(cluster.getRollout("r1").error())
          .hasMessageContainingAll("shard 0", "differs from that of shard 1", "+ KEY `k`");

      cluster.shards.stream()
          .skip(1)
          .forEach(shard -> shard.execute("ALTER TABLE blue ADD KEY k (b)"));
      assertThat(resumeRollout(commands)).isEqualTo(RolloutStatus.DONE);
    });
  }

  @Test
  void shardsThatDifferedAtTheStartMayDifferAtTheEnd() {
    cluster.run(() -> {
      last.execute("ALTER TABLE blue ADD KEY k (b)");
      assertThat(resumeRollout(startCanary("ALTER TABLE blue ADD c INT", false)))
          .isEqualTo(RolloutStatus.DONE);
    });
  }

  @Test
  void shardWithoutAnEffectIsSavedAgainAfterAFailedAudit() {
    cluster.run(() -> {
      String sql = "ALTER TABLE blue MODIFY b BIGINT";
      canary.execute(sql);
      RolloutCommands commands = startCanary(sql, false);
      canary.execute("ALTER TABLE blue MODIFY b INT");
      assertThat(resumeRollout(commands)).isEqualTo(RolloutStatus.FAILED);
      assertThat(resumeRollout(commands)).isEqualTo(RolloutStatus.FAILED);

      canary.execute(sql);
      assertThat(resumeRollout(commands)).isEqualTo(RolloutStatus.DONE);
    });
  }

  private RolloutCommands startCanary(String script, boolean allowBreaking) {
    RolloutCommands commands = cluster.startRouter().commands();
    commands.start(
        new RouterRequest.StartRollout(script, Duration.ZERO, 1, allowBreaking, false, false));
    assertThat(cluster.waitUntilStopped("r1")).isEqualTo(RolloutStatus.PAUSED);
    return commands;
  }

  private RolloutStatus resumeRollout(RolloutCommands commands) {
    commands.resume(new RouterRequest.ResumeRollout("r1", null, null));
    return cluster.waitUntilStopped("r1");
  }
}
