package io.schemalog.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.protocol.query.QueryRequest;
import io.schemalog.protocol.query.QueryResponse;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class SilentRouterTest {
  @ParameterizedTest
  @CsvSource({"0, false", "1, false", "10, true"})
  void rollsBackOnlyIfKeepAlivesHaveStopped(int keepAliveCount, boolean expectsCommit) {
    ServerFixture server = ServerFixture.startPrimary("CREATE TABLE item (id INT PRIMARY KEY)");
    RouterFixture router = new RouterFixture(server);
    router.begin().write("INSERT INTO item VALUES (1)");

    for (int count = 0; count < 10; count++) {
      if (count < keepAliveCount) {
        router.submit(0, new QueryRequest.KeepAlive());
      }
      server.loop.runFor(QueryRequest.KeepAlive.INTERVAL);
    }

    assertThat(router.commit())
        .isInstanceOf(expectsCommit ? QueryResponse.Written.class : QueryResponse.RolledBack.class);
  }
}
