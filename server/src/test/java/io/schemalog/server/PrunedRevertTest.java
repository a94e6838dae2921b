package io.schemalog.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.protocol.control.ChangeOutcome;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.ControlRequest.ApplySchemaChanges;
import io.schemalog.protocol.control.ControlResponse;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Pruning does not change which values of an added column a revert may discard. */
class PrunedRevertTest {
  private final ServerFixture server =
      ServerFixture.startPrimary("CREATE TABLE seller (id INT PRIMARY KEY)");
  private final RouterFixture router = new RouterFixture(server);

  @ParameterizedTest
  @CsvSource({"seller, true", "vendor, true", "vendor, false"})
  void valueThatEqualsALaterDefaultIsKept(String table, boolean prunes) {
    router.write("INSERT INTO seller VALUES (1)");
    rollOut("ALTER TABLE seller ADD trusted TINYINT NOT NULL DEFAULT 1");
    rollOut("ALTER TABLE seller ALTER trusted SET DEFAULT 0, RENAME TO " + table);
    server.applyDdl("ALTER TABLE " + table + " COMMENT 'outside any rollout'");
    router.write("UPDATE " + table + " SET trusted = 0");
    if (prunes) {
      pruneHistory();
    }

    String undo = "ALTER TABLE " + table + " DROP trusted";
    assertThat(applyExactly(undo)).isInstanceOf(ChangeOutcome.Rejected.class);
    router.write("UPDATE " + table + " SET trusted = 1");
    assertThat(applyExactly(undo)).isInstanceOf(ChangeOutcome.Saved.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"INT NOT NULL", "DATETIME DEFAULT NOW()"})
  void fillValueThatNoDefaultShowsIsDiscarded(String type) {
    router.write("INSERT INTO seller VALUES (1)");
    rollOut("ALTER TABLE seller ADD added " + type);
    pruneHistory();

    assertThat(applyExactly("ALTER TABLE seller DROP added"))
        .isInstanceOf(ChangeOutcome.Saved.class);
  }

  private void rollOut(String sql) {
    assertThat(server.await(server.submitChange(server.resolveDdl(sql, "r1"), 1)))
        .isInstanceOf(ChangeOutcome.Saved.class);
  }

  private void pruneHistory() {
    server.call(new ControlRequest.Prune(server.state.getAppliedPosition()));
    server.runUntilIdle();
    assertThat(server.state.getHistory().getChangesAfter(0)).isEmpty();
  }

  private ChangeOutcome applyExactly(String sql) {
    List<byte[]> changes = List.of(ApplySchemaChanges.encodeChange(server.resolveDdl(sql)));
    ControlResponse response = server.call(new ApplySchemaChanges(0, false, true, changes));
    return ((ControlResponse.ChangeOutcomes) response).outcomes().getFirst();
  }
}
