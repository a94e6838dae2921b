package io.schemalog.replication.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.replication.Role;
import org.junit.jupiter.api.Test;

/** Restarts while the shard's third member is dead. */
final class CleanStopTest extends ScriptedScenario {
  @Test
  void survivorsRestartInTurn() {
    runScenario(() -> {
      simulation.removeProcess(replicas.getFirst());
      for (SimulatedProcess survivor : new SimulatedProcess[] {primary, replicas.getLast()}) {
        stopCleanly(survivor);
        runFor(3 * TIMEOUT);
        SimulatedProcess restarted = startAgain(survivor);
        runFor(10 * TIMEOUT);

        assertThat(restarted.member().role()).isNotEqualTo(Role.RECOVERING);
        assertThat(countCommitsFor(TIMEOUT)).isPositive();
      }
    });
  }

  @Test
  void copyOfAStoppedDiskIsNotTrustedAfterAnotherStart() {
    runScenario(() -> {
      simulation.removeProcess(replicas.getFirst());
      Machine machine = simulation.faults().getMachine(replicas.getLast().memberIndex());
      stopCleanly(replicas.getLast());
      SimulatedDisk copy = machine.disk.losePower(simulation.random());
      SimulatedProcess restarted = startAgain(replicas.getLast());
      assertThat(countCommitsFor(5 * TIMEOUT)).isPositive();

      simulation.removeProcess(restarted);
      simulation.faults().markDamaged(machine.memberIndex);
      machine.disk = copy;
      runFor(TIMEOUT);
      restarted = startAgain(restarted);

      assertThat(countCommitsFor(10 * TIMEOUT)).isZero();
      assertThat(restarted.member().role()).isEqualTo(Role.RECOVERING);
    });
  }

  private void stopCleanly(SimulatedProcess process) {
    process.execute(() -> process.member().stopCleanly(() -> simulation.removeProcess(process)));
    simulation.runUntil("the stop", () -> !process.isAlive());
  }

  private long countCommitsFor(long durationMillis) {
    long firstIndex = simulation.committedIndex();
    runFor(durationMillis);
    return simulation.committedIndex() - firstIndex;
  }
}
