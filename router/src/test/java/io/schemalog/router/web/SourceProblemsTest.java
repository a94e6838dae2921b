package io.schemalog.router.web;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.protocol.control.SourceStatus;
import io.schemalog.router.web.monitor.Problem;
import io.schemalog.router.web.monitor.ShardMonitor;
import io.schemalog.router.web.monitor.Since;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class SourceProblemsTest {
  private static final SourceStatus.Server PRIMARY =
      new SourceStatus.Server("a:1", "primary", "", 0, -1, null, null, "", false);
  private static final ShardMonitor.Shard SHARD =
      new ShardMonitor.Shard(0, true, new Since(0, true), List.of(), null);

  @Test
  void replicaWithStoppedApplierIsAProblem() {
    assertThat(
            findProblems(
                new SourceStatus.Server("b:1", "replica", "", 0, 0, null, null, "", false)))
        .isEmpty();
    assertThat(
            findProblems(
                new SourceStatus.Server("b:1", "replica", "", 0, -1, null, null, "", false)))
        .flatMap(Problem::details)
        .containsExactly("b:1: it does not replicate");
  }

  @Test
  void stoppedShardServesOnlyWhileMysqlAnswers() {
    SourceStatus.Server down =
        new SourceStatus.Server("a:1", "down", "", 0, -1, "refused", null, "", false);
    assertThat(SHARD.applySource(createStatus(SourceStatus.State.STOPPED, PRIMARY)).hasPrimary())
        .isTrue();
    assertThat(SHARD.applySource(createStatus(SourceStatus.State.STOPPED, down)).hasPrimary())
        .isFalse();
    assertThat(SHARD.applySource(createStatus(SourceStatus.State.WAITING, down)).hasPrimary())
        .isFalse();
  }

  private static List<Problem> findProblems(SourceStatus.Server replica) {
    return SourceProblems.findSourceProblems(
        Map.of(0, createStatus(SourceStatus.State.FOLLOWING, PRIMARY, replica)));
  }

  private static SourceStatus createStatus(
      SourceStatus.State state, SourceStatus.Server... servers) {
    return new SourceStatus(state, null, 1, "", "", "", 0, null, List.of(servers));
  }
}
