package io.schemalog.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.protocol.admin.RouterRequest;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** {@code --require-unused-for}, and the readers that keep a rename from being completed. */
final class RemovalGuardTest extends RolloutFixture {
  @Test
  void completionWaitsForUsersAndReadersOfTheOldName() throws Exception {
    cluster.execute("orders", "CREATE TABLE bill (id INT PRIMARY KEY, amount INT, fax INT)");
    String id =
        run(
                "rollout start --keep-old-names --duration 0s --wait --sql",
                "ALTER TABLE bill RENAME COLUMN amount TO total")
            .requireSuccess()
            .strip();
    run("stream --name ledger --from earliest --until now").requireSuccess();
    cluster.queryRows("orders", "SELECT amount FROM bill");
    run("cluster restart").requireSuccess();

    assertThat(run("status").requireSuccess()).contains("schemalog rollout complete " + id);
    assertRefused(
        run("rollout complete --require-unused-for 1h --allow-breaking", id),
        "column bill.amount was used at");
    assertRefused(
        run("rollout revert --require-unused-for 1h", id), "has complete records only since");
    assertRefused(
        run(
            "rollout start --allow-breaking --require-unused-for 1h --sql",
            "ALTER TABLE bill DROP fax"),
        "has complete records only since");
    assertRefused(run("rollout complete", id), "still take the old names: ledger");
    assertThat(listColumns("bill")).containsOnly("id,amount,fax");

    run("stream --name ledger --new-names --from earliest --until now").requireSuccess();
    run("rollout complete --require-unused-for 1s", id).requireSuccess();
    assertThat(listColumns("bill")).containsOnly("id,total,fax");
    assertThat(run("rollout list").requireSuccess()).doesNotContain("schemalog rollout complete");
  }

  @Test
  void resumeRepeatsTheCheck() throws Exception {
    cluster.execute("orders", "CREATE TABLE receipt (id INT PRIMARY KEY, memo INT)");
    String id =
        run(
                "rollout start --allow-breaking --require-unused-for 0s --pause-after 1 --duration 0s --wait --sql",
                "ALTER TABLE receipt DROP memo")
            .requireSuccess()
            .strip();
    cluster.execute("orders:1", "UPDATE receipt SET memo = 1");

    assertRefused(
        run("rollout resume --require-unused-for 1h", id), "column receipt.memo was used at");
    assertThatThrownBy(() -> rollouts.sendCommand(new RouterRequest.ResumeRollout(id, null, null)))
        .hasMessageContaining("does not check again");
    assertThat(listColumns("receipt")).contains("id,memo");

    CommandResult resumed = run("rollout resume --wait", id);
    resumed.requireSuccess();
    assertThat(resumed.errors()).contains("column receipt.memo: last used");
    assertThat(listColumns("receipt")).containsOnly("id");
  }

  private static void assertRefused(CommandResult result, String reason) {
    assertThat(result.exitStatus()).isEqualTo(1);
    assertThat(result.errors()).contains(reason);
  }

  private static CommandResult run(String words, String... arguments) {
    return cluster.runCommand(
        Stream.concat(Stream.of(words.split(" ")), Stream.of(arguments)).toArray(String[]::new));
  }
}
