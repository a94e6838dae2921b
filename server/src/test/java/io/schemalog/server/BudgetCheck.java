package io.schemalog.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/**
 * After every test of this module, disconnects the clients of its servers, and asserts that the
 * servers then hold no memory for them. JUnit loads it as a service.
 */
public final class BudgetCheck implements AfterEachCallback {
  /** A seeded test creates more servers than its heap could retain. */
  private static final int MAX_SERVER_COUNT = 100;

  private static final List<ServerFixture> SERVERS = new ArrayList<>();

  static void register(ServerFixture server) {
    if (SERVERS.size() < MAX_SERVER_COUNT) {
      SERVERS.add(server);
    }
  }

  @Override
  public void afterEach(ExtensionContext context) {
    List<ServerFixture> servers = List.copyOf(SERVERS);
    SERVERS.clear();
    if (context.getExecutionException().isEmpty()) {
      servers.forEach(BudgetCheck::assertEmptyBudget);
    }
  }

  static void assertEmptyBudget(ServerFixture server) {
    server.disconnectActions.forEach(Runnable::run);
    server.releaseWorker();
    server.runUntilIdle();
    server.loop.runFor(Duration.ofSeconds(10));
    server.runUntilIdle();
    assertThat(server.context.memory().getReservedBytes()).as("working bytes").isZero();
    assertThat(server.context.rows().getSnapshotBytes()).as("snapshot bytes").isZero();
    assertThat(server.backend.getQueryService().getCounters().getPendingCount())
        .as("requests")
        .isZero();
  }
}
