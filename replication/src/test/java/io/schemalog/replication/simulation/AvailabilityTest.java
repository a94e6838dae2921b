package io.schemalog.replication.simulation;

import static io.schemalog.replication.ReplicatedLog.MEMBER_COUNT;
import static io.schemalog.replication.ReplicatedLog.NO_MEMBER;
import static io.schemalog.replication.ReplicatedLog.NO_TERM;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.codec.ByteWriter;
import io.schemalog.replication.LogReadException;
import io.schemalog.replication.LogTail;
import io.schemalog.replication.Role;
import io.schemalog.replication.member.Member;
import io.schemalog.replication.message.Envelope;
import io.schemalog.replication.message.Generations;
import io.schemalog.replication.message.PeerMessage;
import io.schemalog.replication.message.PeerMessage.CheckpointRequest;
import io.schemalog.replication.message.PeerMessage.RepairReply;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** When a shard makes progress and when it waits, in simulated time on a reliable network. */
final class AvailabilityTest {
  private static final int TIMEOUT = Simulation.ELECTION_TIMEOUT_MILLIS;
  private static final int SEED_COUNT = 100;

  /** A member that has just started gives its leader the whole election timeout. */
  private static final int WARM_UP_MILLIS = 7 * TIMEOUT;

  private Simulation simulation;
  private SimulatedProcess primary;
  private List<SimulatedProcess> replicas;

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

  @Test
  void losingEitherReplicaDelaysCommitsOnlyByTheHedge() {
    runScenario(() -> {
      setIsolated(replicas.get(simulation.random().nextInt(2)), true);
      assertThat(measureMillisUntilCommit()).isLessThan(TIMEOUT / 2);
    });
  }

  @Test
  void losingEitherReplicaDelaysReadsOnlyByTheHedge() {
    runScenario(() -> {
      setIsolated(replicas.get(simulation.random().nextInt(2)), true);
      List<PeerMessage> messages = recordMessages();
      List<Boolean> outcomes = new ArrayList<>();
      long startMillis = simulation.scheduler().nowMillis();
      primary.member().confirmLeadership(outcomes::add);
      simulation.runUntil("the read", () -> !outcomes.isEmpty());
      assertThat(outcomes).containsExactly(true);
      // A message that overtakes an entry is rejected, which costs another round trip.
      long roundTripCount =
          1 + messages.stream().filter(PeerMessage.AppendRejected.class::isInstance).count();
      assertThat(simulation.scheduler().nowMillis() - startMillis)
          .isLessThanOrEqualTo(
              getReadHedgeMillis() + roundTripCount * 2 * Conditions.RELIABLE.maxDelayMillis());
    });
  }

  @Test
  void readRoundStartsWhileThePreviousOneIsUnanswered() {
    runScenario(() -> {
      replicas.forEach(replica ->
          simulation.network().setBlocked(replica.memberIndex(), primary.memberIndex(), true));
      List<PeerMessage> messages = recordMessages();
      simulation.runUntil("an append", () -> findLastReadRound(messages) >= 0);
      for (int readCount = 0; readCount < 3; readCount++) {
        long previousRound = findLastReadRound(messages);
        long startMillis = simulation.scheduler().nowMillis();
        primary.member().confirmLeadership(confirmed -> assertThat(confirmed).isFalse());
        simulation.runUntil("a new round", () -> findLastReadRound(messages) > previousRound);
        assertThat(simulation.scheduler().nowMillis() - startMillis)
            .isLessThanOrEqualTo(getReadHedgeMillis());
      }
    });
  }

  @Test
  void returningReplicaDoesNotDisturbThePrimary() {
    runScenario(() -> {
      long term = primary.member().term();
      setIsolated(replicas.getFirst(), true);
      runFor(5 * TIMEOUT);
      setIsolated(replicas.getFirst(), false);
      runFor(3 * TIMEOUT);
      assertThat(replicas.getFirst().member().leader()).isEqualTo(primary.memberIndex());
      assertThat(primary.member().term()).isEqualTo(term);
    });
  }

  @Test
  void restartWhileAnotherMemberIsDownWaitsForThatMember() {
    runScenario(() -> {
      replicas.forEach(simulation::removeProcess);
      SimulatedProcess restarted = startAgain(replicas.getFirst());
      runFor(TIMEOUT);
      long committedIndex = simulation.committedIndex();
      runFor(10 * TIMEOUT);
      assertThat(restarted.member().role()).isEqualTo(Role.RECOVERING);
      assertThat(simulation.committedIndex()).isEqualTo(committedIndex);
      startAgain(replicas.getLast());
      assertThat(measureMillisUntilCommit()).isLessThan(2 * TIMEOUT);
    });
  }

  /** A restarted leader may be unable to write a later checkpoint until this member follows it. */
  @Test
  void emptyMemberAcceptsAnyCheckpointThatCoversTheLeadersBase() {
    runScenario(() -> {
      SimulatedProcess replica = replicas.getFirst();
      simulation.removeProcess(replica);
      simulation.faults().getMachine(replica.memberIndex()).disk = new SimulatedDisk();
      simulation.runUntil("a long log", () -> simulation.committedIndex() > 100);
      ByteWriter pruneFloor = new ByteWriter();
      pruneFloor.writeVarLong(60);
      primary.member().propose(pruneFloor.toByteArray());
      simulation.runUntil("pruning", () -> primary.member().reader().baseIndex() > 0);
      long baseIndex = primary.member().reader().baseIndex();
      simulation.rewriteMessages(message ->
          message instanceof CheckpointRequest request
                  && request.minimumIndex() > primary.member().reader().baseIndex()
              ? new PeerMessage.Hello()
              : message);
      Member restarted = startAgain(replica).member();
      simulation.runUntil("the recovery", () -> restarted.role() == Role.REPLICA);
      assertThat(restarted.appliedIndex()).isGreaterThan(baseIndex);
    });
  }

  @Test
  void outdatedDamageReportDoesNotDiscardAnEntryThatNoPeerHas() {
    runScenario(() -> {
      simulation.rewriteMessages(message ->
          message instanceof RepairReply reply
              ? new RepairReply(reply.index(), reply.term(), List.of())
              : message);
      SimulatedDisk disk = simulation.faults().getMachine(primary.memberIndex()).disk;
      String segmentName =
          disk.listFiles().stream().filter(name -> name.endsWith(".log")).toList().getLast();
      Member member = primary.member();
      long term = member.term();
      long firstIndex = Long.parseLong(segmentName.substring(0, segmentName.indexOf('-')));
      simulation.runUntil("its commit", () -> member.reader().readableIndex() >= firstIndex);
      disk.flipBit(segmentName, 0, 0);
      assertThatThrownBy(
              () -> member.reader().openCursor(firstIndex).scan(firstIndex, 1, (_, _, _, _) -> {}))
          .isInstanceOf(LogReadException.class);
      disk.flipBit(segmentName, 0, 0);
      runFor(TIMEOUT);
      assertThat(member.witnessTerm()).isEqualTo(term);
      assertThat(member.role()).isEqualTo(Role.PRIMARY);
    });
  }

  @Test
  void threeEmptyDisksDoNotStartASecondLog() {
    runScenario(() -> {
      for (SimulatedProcess process : simulation.processes()) {
        simulation.removeProcess(process);
        simulation.faults().getMachine(process.memberIndex()).disk = new SimulatedDisk();
        startAgain(process);
      }
      runFor(10 * TIMEOUT);
      assertThat(simulation.processes())
          .allMatch(process ->
              process.member().role() == Role.RECOVERING && process.member().lastIndex() == 0);
    });
  }

  @Test
  void replicaStopsVouchingForAPrimaryThatItHasFenced() {
    runScenario(() -> {
      Member replica = replicas.getFirst().member();
      assertThat(replica.witnessTerm()).isEqualTo(primary.member().term());
      int replaced = primary.memberIndex();
      replica.receive(
          new Envelope(
              replica.createHello().logId(),
              replaced,
              1,
              SimulatedFaults.incrementGeneration(new Generations(0, 0, 0), replaced),
              new PeerMessage.Hello()));
      assertThat(replica.witnessTerm()).isEqualTo(NO_TERM);
    });
  }

  @Test
  void delayedReplicaStoresEntriesAndAppliesThemWhenPromoted() {
    runScenario(() -> {
      Member delayed = replicas.getFirst().member();
      delayed.setApplyDelay(Duration.ofHours(1));
      long appliedIndex = delayed.appliedIndex();
      simulation.removeProcess(replicas.getLast());
      runFor(3 * TIMEOUT);
      assertThat(delayed.appliedIndex())
          .isEqualTo(appliedIndex)
          .isLessThan(simulation.committedIndex());
      assertThat(delayed.lagMillis()).isGreaterThan(TIMEOUT);
      List<Boolean> outcomes = new ArrayList<>();
      primary.member().transferLeadership(NO_MEMBER, outcomes::add);
      simulation.runUntil("the promotion", () -> delayed.role() == Role.PRIMARY);
      assertThat(outcomes).containsExactly(true);
      assertThat(delayed.appliedIndex()).isEqualTo(simulation.committedIndex());
    });
  }

  private void runScenario(Runnable scenario) {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      simulation = new Simulation(seed);
      simulation.startReliably(new HashChainApplication(simulation));
      primary =
          simulation.processes().stream()
              .filter(process -> process.member().role() == Role.PRIMARY)
              .findFirst()
              .orElseThrow();
      replicas =
          simulation.processes().stream().filter(process -> !process.equals(primary)).toList();
      try {
        scenario.run();
      } catch (AssertionError e) {
        throw new AssertionError("seed " + seed + ": " + e.getMessage(), e);
      }
    }
  }

  /** Returns the time until an entry commits that no member has yet. */
  private long measureMillisUntilCommit() {
    long startMillis = simulation.scheduler().nowMillis();
    long lastIndex = primary.member().lastIndex();
    simulation.runUntil("a commit", () -> simulation.committedIndex() > lastIndex);
    return simulation.scheduler().nowMillis() - startMillis;
  }

  private List<PeerMessage> recordMessages() {
    List<PeerMessage> messages = new ArrayList<>();
    simulation.rewriteMessages(message -> {
      messages.add(message);
      return message;
    });
    return messages;
  }

  private static long findLastReadRound(List<PeerMessage> messages) {
    return messages.stream()
        .mapToLong(
            message -> message instanceof PeerMessage.Append append ? append.readRound() : -1)
        .max()
        .orElse(-1);
  }

  private long getReadHedgeMillis() {
    return simulation.settings().hedgeDelayMillis() * 3L / 2;
  }

  private void runFor(long durationMillis) {
    long endMillis = simulation.scheduler().nowMillis() + durationMillis;
    simulation.runUntil(
        "the end of the wait", () -> simulation.scheduler().nowMillis() >= endMillis);
  }

  private SimulatedProcess startAgain(SimulatedProcess stopped) {
    return simulation.startProcess(simulation.faults().getMachine(stopped.memberIndex()));
  }

  private void setIsolated(SimulatedProcess process, boolean isolated) {
    for (int peer = 0; peer < MEMBER_COUNT; peer++) {
      simulation.network().setBlocked(process.memberIndex(), peer, isolated);
      simulation.network().setBlocked(peer, process.memberIndex(), isolated);
    }
  }
}
