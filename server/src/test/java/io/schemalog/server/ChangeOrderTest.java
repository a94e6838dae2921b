package io.schemalog.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.protocol.control.ChangeOutcome;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.ControlResponse;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The changes of one request take effect in order, up to the first that is refused. */
class ChangeOrderTest {
  private static final String ADD_KEY = "ALTER TABLE account ADD UNIQUE (email)";

  private final ServerFixture server =
      ServerFixture.startPrimary(
          "CREATE TABLE account (id INT PRIMARY KEY, email INT)",
          "CREATE TABLE backup (id INT PRIMARY KEY)");
  private final RouterFixture router = new RouterFixture(server);
  private final ControlRequest request =
      ControlRequest.ApplySchemaChanges.of(
          0, List.of(server.resolveDdl(ADD_KEY), server.resolveDdl("TRUNCATE backup")));

  @BeforeEach
  void insertRows() {
    router.insertRows("account", 2_000, "%1$d, %1$d");
    router.write("INSERT INTO backup VALUES (1)");
  }

  @Test
  void rejectedChangeStopsLaterOnes() {
    router.write("UPDATE account SET email = 1 WHERE id = 2000");
    assertThat(sendRequest())
        .hasExactlyElementsOfTypes(ChangeOutcome.Rejected.class, ChangeOutcome.Absent.class);
    assertThat(router.queryRows("SELECT id FROM backup")).containsExactly("1");
  }

  @Test
  void staleChangeStopsLaterOnes() {
    server.applyDdl("ALTER TABLE account DROP email");
    assertThat(sendRequest())
        .containsExactly(new ChangeOutcome.Stale("account"), new ChangeOutcome.Absent());
    assertThat(router.queryRows("SELECT id FROM backup")).containsExactly("1");
  }

  @Test
  void quickChangeIsLoggedAfterAnEarlierSlowOne() {
    assertThat(sendRequest())
        .extracting(outcome -> ((ChangeOutcome.Saved) outcome).position().index())
        .isSorted();
  }

  private List<ChangeOutcome> sendRequest() {
    while (server.context.slices().isBusy()) {
      server.loop.advanceClock(Duration.ofMillis(100));
    }
    return ((ControlResponse.ChangeOutcomes) server.call(request)).outcomes();
  }
}
