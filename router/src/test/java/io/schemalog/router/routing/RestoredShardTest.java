package io.schemalog.router.routing;

import static io.schemalog.router.routing.RoutingFixture.REPLICA;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.catalog.history.SchemaHistory;
import io.schemalog.protocol.cluster.Settings;
import io.schemalog.protocol.control.ServerRole;
import io.schemalog.protocol.query.QueryRequest.Execute;
import io.schemalog.protocol.query.QueryResponse;
import io.schemalog.tracker.ClusterView;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A router that runs while a shard is restored from a backup. */
class RestoredShardTest {
  private static final long RESTORED_TERM = 1_000_001;

  private final RoutingFixture fixture = new RoutingFixture();
  private final ClusterView view = fixture.router.getContext().view();
  private final List<ScriptedQueryServer> servers =
      IntStream.range(0, 3).mapToObj(member -> fixture.getServer(0, member)).toList();

  @Test
  void neverReadsARestoredServerAsALaggingReplica() {
    fixture.apply(0, "ALTER TABLE item ADD b INT");
    SchemaHistory backup = servers.getFirst().history;
    fixture.apply(0, "ALTER TABLE item RENAME COLUMN a TO b, RENAME COLUMN b TO a");
    for (ScriptedQueryServer server : servers) {
      server.history = backup;
      server.term = RESTORED_TERM;
    }
    fixture.loop.runFor(Duration.ofSeconds(5));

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
  void followsAShardThroughManyElections() {
    servers.forEach(server -> server.term = 5_000);
    fixture.loop.runFor(Duration.ofSeconds(15));

    assertThat(view.isConnected(0)).isTrue();
  }

  @Test
  void followsAShardThroughManyRestartsInWhichNoServerRecovers() {
    for (int restart = 0; restart < 110; restart++) {
      for (ScriptedQueryServer server : servers) {
        server.role = ServerRole.RECOVERING;
        server.term += 1000;
      }
      fixture.loop.runFor(Duration.ofSeconds(3));
    }
    servers.getFirst().role = ServerRole.PRIMARY;
    fixture.loop.runFor(Duration.ofSeconds(15));

    assertThat(view.getRestoreNotice()).isNotDone();
    assertThat(view.isConnected(0)).isTrue();
  }

  @Test
  void routerWithoutAViewIgnoresTheUnrestoredServerThatAnsweredFirst() {
    RoutingFixture started =
        new RoutingFixture(Settings.DEFAULTS, primary -> primary.role = ServerRole.RECOVERING);
    ScriptedQueryServer restored = started.getServer(1, 0);
    SchemaHistory backup = restored.history;
    started.apply(1, "ALTER TABLE item ADD b INT");
    restored.history = backup;
    restored.promote(RESTORED_TERM);
    started.loop.runFor(Duration.ofSeconds(15));

    ClusterView startedView = started.router.getContext().view();
    assertThat(startedView.getRestoreNotice()).isNotDone();
    assertThat(startedView.isConnected(1)).isTrue();
    assertThat(startedView.getShardView(1).schemaIndex())
        .isEqualTo(backup.schemaPosition().index());
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void noticesThatAllServersHaveReturnedToTheirDataFromBeforeAMove(int serverCount) {
    for (ScriptedQueryServer server : servers) {
      server.electedTermCount = 500_000;
      server.term += server.electedTermCount;
    }
    fixture.loop.runFor(Duration.ofSeconds(15));
    for (ScriptedQueryServer server : servers.subList(0, serverCount)) {
      server.term -= server.electedTermCount;
      server.electedTermCount = 0;
    }
    fixture.loop.runFor(Duration.ofSeconds(15));

    assertThat(view.getRestoreNotice().isDone()).isEqualTo(serverCount == servers.size());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void distinguishesUnobservedRestartsFromARestore(boolean isRestored) {
    for (ScriptedQueryServer server : servers) {
      server.electedTermCount = 500_000;
      server.term = (isRestored ? RESTORED_TERM : server.term) + server.electedTermCount;
    }
    fixture.loop.runFor(Duration.ofSeconds(15));

    assertThat(view.getRestoreNotice().isDone()).isEqualTo(isRestored);
    assertThat(view.isConnected(0)).isEqualTo(!isRestored);
  }
}
