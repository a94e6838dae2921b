package io.schemalog.replication.simulation;

import static io.schemalog.replication.ReplicatedLog.NO_MEMBER;
import static io.schemalog.replication.ReplicatedLog.NO_TERM;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.codec.ByteWriter;
import io.schemalog.replication.LogReadException;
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
final class AvailabilityTest extends ScriptedScenario {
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
      waitUntilPrimaryIsIdle();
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
      simulation.runUntil("no file operation", replicas.getFirst()::isIdle);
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

  @Test
  void lagOfADeposedPrimaryIncludesItsPause() {
    runScenario(() -> {
      setIsolated(primary, true);
      runFor(TIMEOUT / 4);
      primary.pause(10L * TIMEOUT, false);
      simulation.runUntil("the step down", () -> primary.member().role() != Role.PRIMARY);
      assertThat(primary.member().lagMillis()).isGreaterThanOrEqualTo(10L * TIMEOUT);
    });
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

  /**
   * A read also waits for the end of an earlier round, and for the committed entries to be applied.
   */
  private void waitUntilPrimaryIsIdle() {
    List<PeerMessage> messages = recordMessages();
    long round;
    do {
      round = findLastReadRound(messages);
      runFor(4L * Conditions.RELIABLE.maxDelayMillis());
    } while (round < 0
        || round != findLastReadRound(messages)
        || primary.member().appliedIndex() < primary.member().commitIndex());
  }

  private long getReadHedgeMillis() {
    return simulation.settings().hedgeDelayMillis() * 3L / 2;
  }
}
