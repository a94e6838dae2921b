package io.schemalog.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.tracker.TableLineage;
import org.junit.jupiter.api.Test;

class PrunedLineageTest {
  @Test
  void pruningLeavesALineageUnchanged() {
    ServerFixture server =
        ServerFixture.startPrimary(
            "CREATE TABLE item (id INT PRIMARY KEY, a INT)",
            "ALTER TABLE item DROP a",
            "RENAME TABLE item TO retired",
            "RENAME TABLE retired TO item");
    TableLineage item = TableLineage.of(server.state.getHistory(), "item");
    TableLineage retired = TableLineage.of(server.state.getHistory(), "retired");

    server.call(new ControlRequest.Prune(server.state.getAppliedPosition()));

    var history = server.state.getHistory();
    assertThat(history.getVersions("item")).hasSize(1);
    assertThat(server.state.getTimeline().getLineage(history, "item")).isEqualTo(item);
    assertThat(server.state.getTimeline().getLineage(history, "retired")).isEqualTo(retired);
  }
}
