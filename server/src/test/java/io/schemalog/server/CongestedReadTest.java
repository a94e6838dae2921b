package io.schemalog.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Reads that already wait for the worker thread when their connection becomes congested. */
final class CongestedReadTest {
  private static final String READ = "SELECT body FROM document";
  private static final String BODY = "x".repeat(4 << 20);

  private final ServerFixture server =
      ServerFixture.startPrimary("CREATE TABLE document (id INT PRIMARY KEY, body LONGTEXT)");
  private final RouterFixture router = new RouterFixture(server);

  @Test
  void queuedReadsBuildNoResultUntilTheirConnectionIsWritable() {
    router.write("INSERT INTO document VALUES (1, '" + BODY + "')");
    router.setSendCapacity(1);
    server.heldWorkerTasks = new ArrayDeque<>();
    var reads = Stream.generate(() -> router.submit(READ)).limit(5).toList();
    server.runUntilIdle();
    assertThat(reads).noneMatch(CompletableFuture::isDone);

    server.releaseWorker();
    for (int expectedCount = 1; expectedCount <= reads.size(); expectedCount++) {
      assertThat(new RouterFixture(server).queryRows(READ)).containsExactly(BODY);
      assertThat(reads.stream().filter(CompletableFuture::isDone).count()).isEqualTo(expectedCount);
      router.setSendCapacity(1);
    }
    for (var read : reads) {
      assertThat(router.decodeRows(read.join())).containsExactly(BODY);
    }
  }
}
