package io.schemalog.replication.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.replication.ReplicatedLog;
import io.schemalog.replication.Role;
import io.schemalog.replication.member.Member;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** A member knows how outdated it can be, however long its messages have waited. */
final class ContactTest extends ScriptedScenario {
  @Test
  void messagesFromBeforeAPauseDoNotResetTheLag() {
    runScenario(() -> {
      SimulatedProcess process = simulation.random().nextBoolean() ? primary : replicas.getFirst();
      runFor(TIMEOUT);
      assertThat(process.member().lagMillis()).isLessThan(TIMEOUT);
      process.pause(10L * TIMEOUT, false);
      runFor(TIMEOUT / 2);
      setIsolated(process, true);
      runFor(10L * TIMEOUT);

      assertThat(process.member().getLeaseAgeMillis()).isGreaterThanOrEqualTo(9L * TIMEOUT);
      long startMillis = simulation.scheduler().nowMillis();
      simulation.runUntil("the step down", () -> process.member().role() != Role.PRIMARY);
      long waitMillis = simulation.scheduler().nowMillis() - startMillis;
      assertThat(process.member().lagMillis() - waitMillis).isGreaterThanOrEqualTo(9L * TIMEOUT);
    });
  }

  @Test
  void suspensionRevokesALeaseUntilItEnds() {
    runScenario(() -> {
      runFor(TIMEOUT);
      setIsolated(replicas.getLast(), true);
      Member replica = replicas.getFirst().member();
      Duration duration = Duration.ofMillis(4L * TIMEOUT);
      assertThat(replica.getLeaseAgeMillis()).isLessThan(2L * TIMEOUT);

      assertThat(primary.member().suspendQuorumReads(duration)).isFalse();
      simulation.runUntil("the revocation", () -> primary.member().suspendQuorumReads(duration));
      assertThat(replica.getLeaseAgeMillis()).isEqualTo(Long.MAX_VALUE);
      runFor(3L * TIMEOUT);
      assertThat(replica.getLeaseAgeMillis()).isEqualTo(Long.MAX_VALUE);

      runFor(3L * TIMEOUT);
      assertThat(replica.getLeaseAgeMillis()).isLessThan(2L * TIMEOUT);
    });
  }

  @Test
  void leaderLearnsOfARebuildAndExpeditesIt() {
    runScenario(() -> {
      AtomicBoolean isRunning = new AtomicBoolean(true);
      replicas
          .getFirst()
          .member()
          .setRebuild(new ReplicatedLog.Rebuild(isRunning::get, () -> isRunning.set(false)));
      runFor(TIMEOUT);
      assertThat(isRunning).isTrue();

      assertThat(primary.member().expediteFollowerRebuilds()).isTrue();
      simulation.runUntil(
          "the end of the rebuild", () -> !primary.member().expediteFollowerRebuilds());
      assertThat(isRunning).isFalse();
    });
  }

  @Test
  void leaseShorterThanAHeartbeatIntervalNeverLapses() {
    runScenario(() -> {
      Duration lease = Duration.ofMillis(TIMEOUT / 5);
      List<SimulatedProcess> stopped = List.copyOf(simulation.processes());
      stopped.forEach(simulation::removeProcess);
      List<Member> members =
          stopped.stream()
              .map(process -> simulation.faults().getMachine(process.memberIndex()))
              .map(machine ->
                  simulation
                      .startProcess(machine, simulation.settings().withLeaseDuration(lease))
                      .member())
              .toList();
      simulation.runUntil(
          "the recovery",
          () -> members.stream().allMatch(member -> member.role() != Role.RECOVERING));
      runFor(TIMEOUT);

      for (int sample = 0; sample < 50; sample++) {
        runFor(TIMEOUT / 20);
        members.forEach(
            member -> assertThat(member.getLeaseAgeMillis()).isLessThan(lease.toMillis()));
      }
    });
  }
}
