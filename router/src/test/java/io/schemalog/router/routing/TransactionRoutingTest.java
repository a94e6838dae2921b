package io.schemalog.router.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.protocol.query.QueryRequest;
import io.schemalog.protocol.query.QueryResponse;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class TransactionRoutingTest {
  private final RoutingFixture fixture = new RoutingFixture();
  private final Transaction transaction =
      fixture.router.beginTransaction(/* isReadCommitted= */ false);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT a FROM item WHERE id = NULL",
        "SELECT a FROM item WHERE id = 1.5 FOR UPDATE",
        "DELETE FROM item WHERE id IN (NULL)",
        "INSERT INTO item VALUES (NULL, 1)"
      })
  void statementWithoutAKeyChoosesNoShard(String sql) {
    fixture.execute(Target.DEFAULT, transaction, sql);
    int shard = fixture.getServer(0, 0).requests.isEmpty() ? 1 : 0;
    ScriptedQueryServer server = fixture.getServer(shard, 0);
    long id = server.takeExecute().correlationId();
    server.respond(
        switch (fixture.parseQuery(sql).getKind()) {
          case INSERT ->
              new QueryResponse.Failed(id, new SqlException(SqlError.NULL_NOT_ALLOWED, "id"));
          case DELETE -> new QueryResponse.Written(id, 0, 0);
          default -> new QueryResponse.Rows(id, 1, 0, new byte[0]);
        });

    fixture.execute(new Target(1 - shard, false), transaction, "UPDATE item SET a = 1");

    assertThat(fixture.getServer(1 - shard, 0).takeExecute().beginsTransaction()).isTrue();
    server.takeRequest(QueryRequest.Rollback.class);
  }

  @Test
  void sendsKeepAlivesWhileATransactionCanBeOpen() {
    ScriptedQueryServer server = fixture.getServer(0, 0);
    fixture.execute(RoutingFixture.PRIMARY, transaction, "UPDATE item SET a = 1");
    server.respondWithWritten(1);

    fixture.loop.runFor(Duration.ofMinutes(5));

    assertThat(server.keepAliveCount).isBetween(30, 45);
  }
}
