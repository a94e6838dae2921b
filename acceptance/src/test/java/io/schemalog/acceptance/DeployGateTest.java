package io.schemalog.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class DeployGateTest {
  @Test
  void waitSucceedsOnlyWhenEveryReplicaHasTheChange() throws Exception {
    try (TestCluster cluster = TestCluster.start(2, 1, "servers_per_process=2")) {
      cluster.execute("orders", "CREATE TABLE invoice (id INT PRIMARY KEY)");
      String[] start = {
        "rollout",
        "start",
        "--name=042",
        "--duration=0s",
        "--pause-after=1",
        "--wait",
        "--sql=ALTER TABLE invoice ADD note TEXT"
      };
      String id = cluster.runCommand(start).requireSuccess().strip();
      assertThat(waitBriefly(cluster)).contains("paused");

      String replica = cluster.findReplicas(1).getFirst().toString();
      cluster.runCommand("replica", "delay", replica, "1h").requireSuccess();
      cluster.runCommand("rollout", "resume", id, "--wait").requireSuccess();
      assertThat(waitBriefly(cluster)).contains("have yet to apply it", replica);

      cluster.runCommand("replica", "delay", replica, "0s").requireSuccess();
      assertThat(cluster.runCommand(start).requireSuccess().strip()).isEqualTo(id);
      cluster.runCommand("rollout", "wait", "042").requireSuccess();

      cluster.runCommand("rollout", "revert", id, "--wait", "--allow-breaking").requireSuccess();
      assertThat(waitBriefly(cluster)).contains("reverted");
    }
  }

  /** Returns the errors of a wait that must fail. */
  private static String waitBriefly(TestCluster cluster) {
    CommandResult result = cluster.runCommand("rollout", "wait", "042", "--timeout=0s");
    assertThat(result.exitStatus()).isOne();
    return result.errors();
  }
}
