package io.schemalog.router.routing;

import static io.schemalog.router.routing.RoutingFixture.REPLICA;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.catalog.history.SchemaHistory;
import io.schemalog.protocol.query.QueryRequest.Execute;
import io.schemalog.protocol.query.QueryResponse;
import io.schemalog.tracker.ClusterView;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A router that runs while all servers of a shard restart, perhaps from earlier data. */
class RestoredShardTest {
  private final RoutingFixture fixture = new RoutingFixture();
  private final ClusterView view = fixture.router.getContext().view();
  private final List<ScriptedQueryServer> servers =
      IntStream.range(0, 3).mapToObj(member -> fixture.getServer(0, member)).toList();

  @ParameterizedTest
  @ValueSource(longs = {2, 1L << 40})
  void neverReadsARestoredServerAsALaggingReplica(long restoredTerm) {
    fixture.apply(0, "ALTER TABLE item ADD b INT");
    SchemaHistory backup = servers.getFirst().history;
    fixture.apply(0, "ALTER TABLE item RENAME COLUMN a TO b, RENAME COLUMN b TO a");
    servers.forEach(server -> server.history = backup);
    restartServers(restoredTerm);

    fixture.execute(REPLICA, "SELECT a FROM item");
    ScriptedQueryServer reader =
        servers.stream().filter(server -> !server.requests.isEmpty()).findFirst().orElseThrow();
    Execute read = reader.takeExecute();
    reader.respond(
        new QueryResponse.ServerBehind(
            read.correlationId(), 0, backup.findCurrent("item").fingerprint()));

    assertThat(reader.requests).isEmpty();
    assertThat(view.isConnected(0)).isFalse();
    assertThat(view.getRestoreNotice().getNow(null)).contains("shard 0 was restored");
  }

  @Test
  void noticesAnotherEntryAtItsPosition() {
    servers.forEach(server -> server.lostTerm = server.term);
    restartServers(2);

    assertThat(view.getRestoreNotice().getNow(null)).contains("lacks position 0:1:");
    assertThat(view.isConnected(0)).isFalse();
  }

  @Test
  void followsAShardWhoseLogHasItsPositionWhateverItsTermIs() {
    restartServers(1L << 50);
    fixture.apply(0, "ALTER TABLE item ADD b INT");

    assertThat(view.getRestoreNotice()).isNotDone();
    assertThat(view.isConnected(0)).isTrue();
    assertThat(view.getShardView(0).position())
        .isEqualTo(servers.getFirst().history.schemaPosition());
  }

  @Test
  void replicaThatIsBehindProvesNothing() {
    ScriptedQueryServer replica = servers.getLast();
    SchemaHistory earlier = replica.history;
    fixture.apply(0, "ALTER TABLE item ADD b INT");
    replica.history = earlier;
    restartServers(2);

    assertThat(view.getRestoreNotice()).isNotDone();
    assertThat(view.isConnected(0)).isTrue();
    assertThat(view.getShardStatus(0).servers().getLast().isServing()).isFalse();
  }

  private void restartServers(long term) {
    for (ScriptedQueryServer server : servers) {
      server.term = term;
      server.publisher.close();
      server.publisher.start();
    }
    fixture.loop.runFor(Duration.ofSeconds(5));
  }
}
