package io.schemalog.replication.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.replication.storage.MemberFile;
import io.schemalog.replication.storage.RestoreMarker;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The term that a restore gives a member. */
final class RestoredTermTest extends ScriptedScenario {
  private static final long FIRST_RESTORE_TERM = 2 * RestoreMarker.TERM_GAP;
  private static final long SECOND_RESTORE_TERM = 9 * RestoreMarker.TERM_GAP;

  @Test
  void secondRestoreKeepsItsTermAmongPeersOfTheFirst() {
    runScenario(() -> {
      RestoreMarker marker =
          new RestoreMarker(
              primary.member().lastIndex(),
              primary.member().term(),
              SECOND_RESTORE_TERM,
              0,
              primary.readMachineTime());
      List.copyOf(simulation.processes()).forEach(simulation::removeProcess);
      replicas.forEach(replica -> startInTerm(replica, FIRST_RESTORE_TERM));
      // Between two probes of the peers, so that the restored member gets their terms first.
      runFor(TIMEOUT / 8);
      marker.create(simulation.faults().getMachine(primary.memberIndex()).disk);
      SimulatedProcess restored = startInTerm(primary, SECOND_RESTORE_TERM);
      runFor(TIMEOUT);

      assertThat(restored.member().term()).isGreaterThanOrEqualTo(SECOND_RESTORE_TERM);
    });
  }

  private SimulatedProcess startInTerm(SimulatedProcess stopped, long term) {
    Machine machine = simulation.faults().getMachine(stopped.memberIndex());
    new MemberFile(machine.disk, Simulation.LOG_ID, machine.memberIndex, machine.generations)
        .saveTerm(term);
    return startAgain(stopped);
  }
}
