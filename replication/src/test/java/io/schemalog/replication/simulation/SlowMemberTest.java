package io.schemalog.replication.simulation;

import static io.schemalog.replication.ReplicatedLog.NO_MEMBER;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.replication.ReplicatedLog;
import io.schemalog.replication.Role;
import io.schemalog.replication.member.Member;
import io.schemalog.replication.message.PeerMessage;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Elections and handovers among members whose disks or state machines are slow. */
final class SlowMemberTest extends ScriptedScenario {
  @ParameterizedTest
  @CsvSource({"140, 140", "400, 400", "0, 400", "400, 0"})
  void failoverEndsWithSlowSyncs(int firstSyncMillis, int secondSyncMillis) {
    runScenario(() -> {
      delaySyncs(replicas.getFirst(), firstSyncMillis);
      delaySyncs(replicas.getLast(), secondSyncMillis);
      simulation.removeProcess(primary);
      assertThat(measureMillisUntilCommit()).isLessThan(60L * TIMEOUT);
    });
  }

  @ParameterizedTest
  @ValueSource(ints = {140, 400})
  void electionAmongThreeEndsWithSlowSyncs(int syncMillis) {
    runScenario(() -> {
      // Entries still arrive: a long catch-up through tiny segments would outlast the election.
      for (SimulatedProcess replica : replicas) {
        setIsolated(replica, true);
        simulation.network().setBlocked(primary.memberIndex(), replica.memberIndex(), false);
      }
      runFor(4 * TIMEOUT);
      simulation.processes().forEach(process -> delaySyncs(process, syncMillis));
      simulation.network().heal();
      long startMillis = simulation.scheduler().nowMillis();
      simulation.runUntil(
          "a primary",
          () ->
              simulation.processes().stream()
                  .anyMatch(process -> process.member().role() == Role.PRIMARY));
      assertThat(simulation.scheduler().nowMillis() - startMillis).isLessThan(60L * TIMEOUT);
    });
  }

  @ParameterizedTest
  @ValueSource(ints = {140, 400})
  void unanimousElectionEndsWithSlowSyncs(int syncMillis) {
    runScenario(() -> {
      for (SimulatedProcess process : simulation.processes()) {
        simulation.removeProcess(process);
        delaySyncs(startAgain(process), syncMillis);
      }
      assertThat(measureMillisUntilCommit()).isLessThan(100L * TIMEOUT);
    });
  }

  @Test
  void oneLongSyncDoesNotDelayTheElectionAfterAFailedCandidate() {
    runScenario(() -> {
      SimulatedProcess candidate = replicas.getFirst();
      List<SimulatedProcess> voters = List.of(primary, replicas.getLast());
      long term = primary.member().term();
      primary.member().transferLeadership(candidate.memberIndex(), _ -> {});
      simulation.runUntil("the campaign", () -> candidate.member().term() > term);
      for (SimulatedProcess voter : voters) {
        delaySyncs(voter, 10 * TIMEOUT);
        simulation.network().setBlocked(voter.memberIndex(), candidate.memberIndex(), true);
      }
      simulation.runUntil(
          "the votes", () -> voters.stream().allMatch(voter -> voter.member().term() > term));
      simulation.removeProcess(candidate);
      for (SimulatedProcess voter : voters) {
        delaySyncs(voter, 0);
        voter.member().onPeerDisconnected(candidate.memberIndex());
      }

      assertThat(measureMillisUntilCommit()).isLessThan(10L * TIMEOUT);
    });
  }

  @Test
  void candidateRepeatsItsRequestOnANewConnection() {
    runScenario(() -> {
      SimulatedProcess candidate = replicas.getFirst();
      long term = primary.member().term();
      primary.member().transferLeadership(candidate.memberIndex(), _ -> {});
      simulation.runUntil("the campaign", () -> candidate.member().term() > term);
      setIsolated(candidate, true);
      runFor(TIMEOUT / 4);
      setIsolated(candidate, false);
      candidate.member().onPeerConnected(primary.memberIndex());

      simulation.runUntil("a leader", () -> candidate.member().leader() != NO_MEMBER);
      assertThat(candidate.member().term()).isEqualTo(term + 1);
    });
  }

  @Test
  void handoverPrefersTheReplicaWithoutABacklog() {
    runScenario(() -> {
      Member current = delayOneReplica();
      primary.member().transferLeadership(NO_MEMBER, _ -> {});
      runFor(2 * TIMEOUT);
      assertThat(current.role()).isEqualTo(Role.PRIMARY);
    });
  }

  @Test
  void roleFollowsTheFirstReplicaToCatchUpIfBothHadABacklogAtTheHandover() {
    runScenario(() -> {
      Member member = delayOneReplica();
      SimulatedProcess lagging =
          replicas.stream()
              .filter(replica -> replica.member().equals(member))
              .findFirst()
              .orElseThrow();
      application.blockApply(lagging);
      runFor(3 * TIMEOUT);
      primary.member().transferLeadership(NO_MEMBER, _ -> {});
      runFor(TIMEOUT / 2);
      simulation.removeProcess(primary);
      application.unblockApply(lagging);
      runFor(10 * TIMEOUT);
      assertThat(member.role()).isEqualTo(Role.PRIMARY);
    });
  }

  @Test
  void electedReplicaWithABacklogHandsItsRoleOver() {
    runScenario(() -> {
      Member current = delayOneReplica();
      simulation.removeProcess(primary);
      runFor(5 * TIMEOUT);
      assertThat(current.role()).isEqualTo(Role.PRIMARY);
    });
  }

  @ParameterizedTest
  @CsvSource({"true, true, false", "true, false, true", "false, true, true"})
  void primaryHandsItsRoleOverIfAHungDiskKeepsItFromApplying(
      boolean hangsSyncs, boolean blocksApply, boolean keepsRole) {
    runScenario(() -> {
      application.stopPruning();
      runFor(3 * TIMEOUT);
      primary.delayBackgroundSyncs(hangsSyncs ? 100 * TIMEOUT : 0);
      if (blocksApply) {
        application.blockApply(primary);
      }
      runFor(10 * TIMEOUT);
      assertThat(primary.member().role() == Role.PRIMARY).isEqualTo(keepsRole);
    });
  }

  @Test
  void failedTransferDoesNotPreventTheHandoverAfterADiskHangs() {
    runScenario(() -> {
      application.stopPruning();
      runFor(3 * TIMEOUT);
      SimulatedProcess target = replicas.getFirst();
      primary.dropMessages(message -> message instanceof PeerMessage.TimeoutNow);
      primary.member().transferLeadership(target.memberIndex(), _ -> {});
      runFor(2 * TIMEOUT);
      assertThat(primary.member().role()).isEqualTo(Role.PRIMARY);
      primary.dropMessages(_ -> false);

      primary.delayBackgroundSyncs(100 * TIMEOUT);
      application.blockApply(primary);
      runFor(10 * TIMEOUT);
      assertThat(primary.member().role()).isNotEqualTo(Role.PRIMARY);
    });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void primaryHandsItsRoleOverIfAHungCheckpointKeepsItFromApplying(boolean blocksApply) {
    runScenario(() -> {
      application.stopPruning();
      runFor(3 * TIMEOUT);
      primary.delayBackgroundTasks(100 * TIMEOUT);
      runFor(10 * TIMEOUT);
      if (blocksApply) {
        application.blockApply(primary);
      }
      runFor(10 * TIMEOUT);
      assertThat(primary.member().role() == Role.PRIMARY).isEqualTo(!blocksApply);
    });
  }

  @ParameterizedTest
  @EnumSource(PrimaryLoss.class)
  void healthyReplicaSucceedsThePrimaryBesideOneWithASlowDisk(PrimaryLoss loss) {
    runScenario(() -> {
      int slowIndex = simulation.random().nextInt(2);
      Member slow = slowDownDisk(replicas.get(slowIndex));
      Member healthy = replicas.get(1 - slowIndex).member();
      assertThat(slow.lastIndex()).isEqualTo(healthy.lastIndex());

      switch (loss) {
        case CRASH -> simulation.removeProcess(primary);
        case ISOLATION -> setIsolated(primary, true);
        case HANDOVER -> primary.member().transferLeadership(NO_MEMBER, _ -> {});
      }
      simulation.runUntil(
          "a primary", () -> slow.role() == Role.PRIMARY || healthy.role() == Role.PRIMARY);

      assertThat(healthy.role()).isEqualTo(Role.PRIMARY);
    });
  }

  @Test
  void replicaWithASlowDiskLeadsIfTheOtherLacksEntries() {
    runScenario(() -> {
      Member slow = slowDownDisk(replicas.getFirst());
      setIsolated(replicas.getLast(), true);
      replicateEntry(slow);
      assertThat(slow.lastIndex()).isGreaterThan(replicas.getLast().member().lastIndex());
      simulation.removeProcess(primary);
      simulation.network().heal();

      simulation.runUntil("a primary", () -> slow.role() == Role.PRIMARY);
    });
  }

  enum PrimaryLoss {
    CRASH,
    ISOLATION,
    HANDOVER
  }

  private void replicateEntry(Member replica) {
    primary.execute(() -> application.propose(primary));
    runFor(TIMEOUT);
    simulation.runUntil(
        "the replica has synced the primary's log",
        () ->
            replica.appliedIndex() == primary.member().lastIndex()
                && replica.getSyncStallMillis() == 0);
    runFor(TIMEOUT);
  }

  private Member slowDownDisk(SimulatedProcess replica) {
    application.stopPruning();
    simulation.stopProposing();
    runFor(TIMEOUT);
    replica.delayBackgroundSyncs(2 * (int) ReplicatedLog.SLOW_SYNC_MILLIS);
    for (int count = 0; count < 10; count++) {
      replicateEntry(replica.member());
    }
    assertThat(replica.member().getMeanSyncMillis()).isGreaterThan(ReplicatedLog.SLOW_SYNC_MILLIS);
    return replica.member();
  }

  /** Returns the other replica. */
  private Member delayOneReplica() {
    int index = simulation.random().nextInt(2);
    application.stopPruning();
    runFor(3 * TIMEOUT);
    application.blockApply(replicas.get(index));
    runFor(3 * TIMEOUT);
    return replicas.get(1 - index).member();
  }

  private void delaySyncs(SimulatedProcess process, int syncMillis) {
    simulation
        .faults()
        .getMachine(process.memberIndex())
        .disk
        .setSyncListener(() -> process.prolongFileOperation(syncMillis));
  }
}
