package io.schemalog.replication.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.codec.ByteWriter;
import io.schemalog.replication.LogTail;
import io.schemalog.replication.Role;
import io.schemalog.replication.message.PeerMessage;
import org.junit.jupiter.api.Test;

/** When a shard gets a new primary, in simulated time on a reliable network. */
final class ElectionTest extends ScriptedScenario {
  /** A member that has just started gives its leader the whole election timeout. */
  private static final int WARM_UP_MILLIS = 7 * TIMEOUT;

  @Test
  void closedConnectionsStartAnElectionWithoutTheTimeout() {
    runScenario(() -> {
      simulation.removeProcess(primary);
      // As with TCP, the close arrives after the messages in flight.
      replicas.forEach(replica ->
          replica.schedule(
              Conditions.RELIABLE.maxDelayMillis() + simulation.random().nextInt(3),
              () -> replica.member().onPeerDisconnected(primary.memberIndex())));
      assertThat(measureMillisUntilCommit()).isLessThan(TIMEOUT / 2);
    });
  }

  /** The first to campaign may be refused because the other has yet to see its own close. */
  @Test
  void electionAfterClosedConnectionsWaitsForNoTimer() {
    runScenario(() -> {
      int delayMillis = Conditions.RELIABLE.maxDelayMillis();
      long term = primary.member().term();
      simulation.removeProcess(primary);
      runFor(3L * delayMillis);
      SimulatedProcess last = replicas.getLast();
      long closeMillis = simulation.scheduler().nowMillis() + delayMillis + 1;
      replicas.getFirst().member().onPeerDisconnected(primary.memberIndex());
      last.schedule(delayMillis + 1, () -> last.member().onPeerDisconnected(primary.memberIndex()));
      simulation.runUntil(
          "a new term",
          () -> replicas.stream().anyMatch(replica -> replica.member().term() > term));
      // A refused pre-vote, the pre-vote of the member with the longer log, and its reply.
      assertThat(simulation.scheduler().nowMillis() - closeMillis)
          .isLessThanOrEqualTo(3L * delayMillis);
    });
  }

  /** On a busy machine, a step can take longer than the interval between two pre-votes. */
  @Test
  void slowReplicasDoNotSplitTheVote() {
    runScenario(() -> {
      long term = primary.member().term();
      simulation.removeProcess(primary);
      runFor(3L * Conditions.RELIABLE.maxDelayMillis());
      int intervalMillis = simulation.settings().pingIntervalMillis();
      for (SimulatedProcess replica : replicas) {
        replica.member().onPeerDisconnected(primary.memberIndex());
        replica.schedule(
            simulation.random().nextInt(3),
            () -> replica.pause(simulation.random().nextInt(3 * intervalMillis), false));
      }
      measureMillisUntilCommit();
      assertThat(replicas).allMatch(replica -> replica.member().term() == term + 1);
    });
  }

  @Test
  void replicasAnswerQuorumReadsThroughoutAnElection() {
    runScenario(() -> {
      setIsolated(primary, true);
      simulation.runUntil(
          "a new primary",
          () -> {
            assertThat(replicas.getFirst().member().findTail())
                .extracting(LogTail::membership)
                .isEqualTo(requireNonNull(replicas.getLast().member().findTail()).membership());
            return replicas.stream().anyMatch(replica -> replica.member().role() == Role.PRIMARY);
          });
    });
  }

  @Test
  void silentPrimaryIsReplacedAndStepsDown() {
    runScenario(() -> {
      setIsolated(primary, true);
      assertThat(measureMillisUntilCommit()).isLessThan(2 * TIMEOUT);
      runFor(TIMEOUT);
      assertThat(primary.member().role()).isEqualTo(Role.REPLICA);
    });
  }

  @Test
  void silentPrimaryIsReplacedSoonerWhileAClientWaits() {
    runScenario(() -> {
      runFor(WARM_UP_MILLIS);
      setIsolated(primary, true);
      replicas.forEach(replica -> replica.member().checkLeader());
      assertThat(measureMillisUntilCommit()).isLessThan(TIMEOUT / 2);
    });
  }

  @Test
  void clientThatReachesOneReplicaSufficesForAnEarlyElection() {
    runScenario(() -> {
      runFor(WARM_UP_MILLIS);
      setIsolated(primary, true);
      replicas.get(simulation.random().nextInt(2)).member().checkLeader();
      assertThat(measureMillisUntilCommit()).isLessThan(TIMEOUT * 3 / 4);
    });
  }

  @Test
  void pausedReplicasDoNotBlameTheirPrimary() {
    runScenario(() -> {
      runFor(WARM_UP_MILLIS);
      long term = primary.member().term();
      replicas.forEach(replica -> replica.member().checkLeader());
      simulation.processes().forEach(process -> process.pause(3 * TIMEOUT, false));
      runFor(5 * TIMEOUT);
      assertThat(simulation.processes()).allMatch(process -> process.member().term() == term);
    });
  }

  @Test
  void primaryThatAnnouncesItsPauseStays() {
    runScenario(() -> {
      runFor(WARM_UP_MILLIS);
      long term = primary.member().term();
      primary.member().announcePause();
      runFor(simulation.settings().pingIntervalMillis());
      replicas.forEach(replica -> replica.member().checkLeader());
      primary.pause(TIMEOUT / 2, false);
      runFor(2 * TIMEOUT);
      assertThat(simulation.processes()).allMatch(process -> process.member().term() == term);
    });
  }

  @Test
  void primaryThatHasBeenSlowGetsMoreTime() {
    runScenario(() -> {
      runFor(WARM_UP_MILLIS);
      long term = primary.member().term();
      int intervalMillis = simulation.settings().pingIntervalMillis();
      for (int intervalCount : new int[] {4, 5, 6, 7, 8, 10}) {
        replicas.forEach(replica -> replica.member().checkLeader());
        runFor(4L * intervalMillis);
        primary.pause((long) intervalCount * intervalMillis - 4, false);
        runFor((long) intervalCount * intervalMillis);
      }
      runFor(TIMEOUT);
      assertThat(simulation.processes()).allMatch(process -> process.member().term() == term);
    });
  }

  /** The recovering member has the longest log, but needs a vote that it cannot get. */
  @Test
  void recoveringMemberThatCannotWinDoesNotPreventAnElection() {
    runScenario(() -> {
      SimulatedProcess longer = replicas.getFirst();
      SimulatedProcess shorter = replicas.getLast();
      simulation.network().setBlocked(primary.memberIndex(), shorter.memberIndex(), true);
      runUntilLogIsLonger(longer, shorter);
      simulation.network().setBlocked(primary.memberIndex(), longer.memberIndex(), true);
      runUntilLogIsLonger(primary, longer);
      runFor(2L * Conditions.RELIABLE.maxSyncMillis());
      simulation.removeProcess(primary);
      simulation.network().heal();
      simulation
          .network()
          .setAddedDelay(shorter.memberIndex(), 2 * Conditions.RELIABLE.maxDelayMillis());
      simulation.rewriteMessages(message ->
          message instanceof PeerMessage.VoteRequest ? new PeerMessage.Hello() : message);
      SimulatedProcess restarted = startAgain(primary);
      runFor(TIMEOUT / 4);
      simulation.network().setBlocked(shorter.memberIndex(), restarted.memberIndex(), true);
      simulation.rewriteMessages(message -> message);
      assertThat(measureMillisUntilCommit()).isLessThan(4 * TIMEOUT);
    });
  }

  @Test
  void replicaThatNeedsACheckpointDoesNotWaitForTheFailedPrimary() {
    runScenario(() -> {
      SimulatedProcess lagging = replicas.getFirst();
      SimulatedProcess current = replicas.getLast();
      setIsolated(lagging, true);
      simulation.runUntil("a long log", () -> simulation.committedIndex() > 100);
      ByteWriter pruneFloor = new ByteWriter();
      pruneFloor.writeVarLong(90);
      primary.member().propose(pruneFloor.toByteArray());
      simulation.runUntil(
          "pruning", () -> current.member().reader().baseIndex() > lagging.member().lastIndex());
      simulation.removeProcess(primary);
      setIsolated(lagging, false);
      simulation.runUntil("a leader", () -> lagging.member().leader() == current.memberIndex());
      assertThat(measureMillisUntilCommit()).isLessThan(TIMEOUT);
    });
  }

  private void runUntilLogIsLonger(SimulatedProcess longer, SimulatedProcess shorter) {
    runFor(Conditions.RELIABLE.maxDelayMillis() + 1);
    simulation.runUntil(
        "a longer log", () -> longer.member().lastIndex() > shorter.member().lastIndex());
  }
}
