package io.schemalog.rollout;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.catalog.placement.Placement;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.rollout.audit.MysqlBaseline;
import io.schemalog.rollout.audit.ShardAudit;
import io.schemalog.rollout.context.LeaderCaller;
import io.schemalog.rollout.context.RolloutContext;
import io.schemalog.rollout.script.RolloutPlan;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ShardAuditTest {
  @Test
  void undoThatIsSavedDuringTheInspectionIsFound() {
    SimulatedCluster cluster = new SimulatedCluster(1, SimulatedShard.Defect.NONE);
    SimulatedShard shard = cluster.shards.getFirst();
    LeaderCaller laggingShard =
        (_, request) -> {
          if (!(request instanceof ControlRequest.InspectTables inspection)) {
            return shard.handleRequest(request);
          } else if (!inspection.waitsForHistory()) {
            shard.execute("ALTER TABLE blue DROP c");
          }
          return new ControlResponse.Inspection(
              Map.of(), /* isHistoryCurrent= */ false, List.of(), Map.of());
        };
    cluster.run(() -> {
      SimulatedCluster.Router router = cluster.startRouter();
      String id = router.startRollout("ALTER TABLE blue ADD c INT", Duration.ZERO, 1);
      cluster.waitUntilStopped(id);
      RolloutContext context =
          new RolloutContext(
              laggingShard, _ -> Map.of(), _ -> null, cluster.client, 1, "orders", Placement.NONE);
      RolloutPlan plan = RolloutPlan.parse(router.store().getSpec(id), context);

      assertThat(ShardAudit.findUndone(context, id, plan, MysqlBaseline.UNKNOWN, 0).orElseThrow())
          .hasMessageContaining("column c of table blue");
    });
  }
}
