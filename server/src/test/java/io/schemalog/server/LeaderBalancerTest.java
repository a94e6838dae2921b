package io.schemalog.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.agent.replica.LeaderBalancer;
import io.schemalog.agent.replica.LeaderRanking;
import io.schemalog.protocol.cluster.Address;
import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.cluster.NodeConfig;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.cluster.Settings;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.ControlResponse;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The server under test is a replica of member 1. */
final class LeaderBalancerTest {
  private static final Duration DELAY = Duration.ofSeconds(30);

  private final ServerFixture server = ServerFixture.startPrimary();
  private int requestCount;
  private boolean firstChoiceAnswers = true;

  @Test
  void firstChoiceAsksOnceItHasFollowedOneTermForTheDelay() {
    startBalancer(0, List.of(0, 1, 2));
    server.loop.runFor(DELAY.minusSeconds(1));
    server.log.becomeReplica();
    server.loop.runFor(DELAY.minusSeconds(1));
    assertThat(requestCount).isZero();
    server.loop.runFor(Duration.ofSeconds(3));
    assertThat(requestCount).isOne();
  }

  @Test
  void repeatedRequestsBackOff() {
    startBalancer(0, List.of(0, 1, 2));
    server.loop.runFor(DELAY.multipliedBy(15));
    assertThat(requestCount).isEqualTo(4);
  }

  @Test
  void secondChoiceAsksOnlyWhileTheFirstIsDown() {
    startBalancer(2, List.of(0, 2, 1));
    server.loop.runFor(DELAY.multipliedBy(3));
    assertThat(requestCount).isZero();
    firstChoiceAnswers = false;
    server.loop.runFor(DELAY);
    assertThat(requestCount).isOne();
  }

  @Test
  void serverDoesNotUndoAPromotion() {
    server.machine.handOver(1, _ -> {});
    server.log.completeTransfer();
    startBalancer(0, List.of(0, 1, 2));
    server.loop.runFor(DELAY.multipliedBy(3));
    assertThat(requestCount).isZero();
  }

  @Test
  void delayedReplicaDoesNotAsk() {
    server.machine.setApplyDelay(Duration.ofSeconds(90));
    startBalancer(0, List.of(0, 1, 2));
    server.loop.runFor(DELAY.multipliedBy(3));
    assertThat(requestCount).isZero();
  }

  @Test
  void replicaWithASlowDiskAsksOnlyOnceThatHasRecovered() {
    server.log.meanSyncMillis = 500;
    startBalancer(0, List.of(0, 1, 2));
    server.loop.runFor(DELAY.multipliedBy(3));
    assertThat(requestCount).isZero();

    server.log.meanSyncMillis = 5;
    server.loop.runFor(DELAY.plusSeconds(2));
    assertThat(requestCount).isOne();
  }

  @Test
  void shardsOfOneHostAlternateTheirSecondChoice() {
    ClusterConfig config = createConfig(6);
    assertThat(
            IntStream.of(1, 7, 13, 19)
                .map(shard -> LeaderRanking.rankMembers(config, shard).get(1)))
        .containsExactly(1, 2, 1, 2);
    assertThat(LeaderRanking.rankMembers(createConfig(1), 0)).isEmpty();
  }

  private static ClusterConfig createConfig(int hostCount) {
    List<NodeConfig> nodes =
        new ArrayList<>(List.of(new NodeConfig(NodeName.router(0), new Address("app", 1), 0)));
    for (int shard = 0; shard < 24; shard++) {
      for (NodeName name : NodeName.serversOf(shard)) {
        String host = "db" + (shard + 2 * name.member()) % hostCount;
        nodes.add(new NodeConfig(name, new Address(host, 2 * nodes.size()), 0));
      }
    }
    return new ClusterConfig("id", Settings.DEFAULTS, nodes);
  }

  private void startBalancer(int member, List<Integer> ranking) {
    for (int count = 0; count < 10; count++) {
      server.log.entries.add(server.log.entries.getFirst());
    }
    server.log.becomeReplica();
    new LeaderBalancer(
            server.loop,
            server.log,
            NodeName.server(0, member),
            ranking,
            DELAY,
            server.machine::mayRequestLeaderRole,
            (peer, request) -> answerRequest(member, peer, request))
        .start();
  }

  private CompletableFuture<ControlResponse> answerRequest(
      int member, NodeName peer, ControlRequest request) {
    if (peer.member() == 1) {
      assertThat(request).isEqualTo(new ControlRequest.TransferLeadership(member));
      requestCount++;
    }
    return firstChoiceAnswers || peer.member() != 0
        ? CompletableFuture.completedFuture(new ControlResponse.Done())
        : CompletableFuture.failedFuture(new IOException("connection refused"));
  }
}
