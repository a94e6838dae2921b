package io.schemalog.replication.simulation;

import static io.schemalog.replication.ReplicatedLog.MEMBER_COUNT;
import static io.schemalog.replication.ReplicatedLog.NO_MEMBER;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.replication.LogCursor;
import io.schemalog.replication.LogEntry;
import io.schemalog.replication.LogReadException;
import io.schemalog.replication.LogReader;
import io.schemalog.replication.Role;
import io.schemalog.replication.StateMachine;
import io.schemalog.replication.member.Member;
import io.schemalog.replication.message.Generations;
import java.io.InputStream;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Files that are missing from a disk, or left over on it. */
final class LostFileTest extends ScriptedScenario {
  /** The application's invariant does not allow for a lost segment, so this one never prunes. */
  @Test
  void memberCopiesAnyMissingSegmentFromItsPeers() {
    for (int seed = 0; seed < 100; seed++) {
      simulation = new Simulation(seed);
      simulation.startReliably(new UnprunedApplication());
      for (int term = 1; term <= 3; term++) {
        long index = simulation.committedIndex() + 40;
        simulation.runUntil("more entries", () -> simulation.committedIndex() > index);
        simulation
            .processes()
            .forEach(process -> process.member().transferLeadership(NO_MEMBER, _ -> {}));
      }
      runFor(TIMEOUT);
      SimulatedProcess damaged = simulation.processes().get(seed % MEMBER_COUNT);
      simulation.removeProcess(damaged);
      simulation.faults().markDamaged(damaged.memberIndex());
      SimulatedDisk disk = simulation.faults().getMachine(damaged.memberIndex()).disk;
      List<String> segments =
          disk.listFiles().stream().filter(name -> name.endsWith(".log")).sorted().toList();
      disk.delete(segments.get(seed % 2 == 0 ? 0 : simulation.random().nextInt(segments.size())));

      Member restarted = startAgain(damaged).member();
      simulation.runUntil("the recovery", () -> restarted.role() != Role.RECOVERING);
      if (restarted.role() == Role.REPLICA) {
        assertThat(restarted.reader().baseIndex()).as("seed %d", seed).isZero();
      }
      for (int attempt = 0; attempt < 10 && !isReadable(restarted.reader()); attempt++) {
        runFor(TIMEOUT);
      }
      assertThat(isReadable(restarted.reader())).as("seed %d", seed).isTrue();
    }
  }

  @Test
  void leftoverCreationFlagsOfThreeReplacementsStartNoLog() {
    runScenario(() -> {
      List<SimulatedProcess> lost = simulation.processes();
      lost.forEach(simulation::removeProcess);
      for (SimulatedProcess process : lost) {
        Machine machine = simulation.faults().getMachine(process.memberIndex());
        machine.disk = new Machine(process.memberIndex()).disk;
        machine.generations = new Generations(1, 1, 1);
        startAgain(process);
      }
      runFor(10 * TIMEOUT);
      assertThat(simulation.processes())
          .hasSize(MEMBER_COUNT)
          .allMatch(process -> process.member().lastIndex() == 0);
    });
  }

  private static boolean isReadable(LogReader reader) {
    try {
      LogCursor cursor = reader.openCursor(1);
      while (cursor.nextIndex() <= reader.readableIndex()) {
        cursor.scan(reader.readableIndex(), 1000, (_, _, _, _) -> {});
      }
      return cursor.nextIndex() > 100;
    } catch (LogReadException _) {
      return false;
    }
  }

  private static final class UnprunedApplication implements Application, StateMachine {
    @Override
    public StateMachine createStateMachine(SimulatedProcess process) {
      return this;
    }

    @Override
    public void propose(SimulatedProcess primary) {
      primary.member().propose(Long.toString(primary.member().lastIndex()).getBytes(UTF_8));
    }

    @Override
    public boolean apply(LogEntry entry) {
      return true;
    }

    @Override
    public void onRoleChanged(Role role, long term, int leader) {}

    @Override
    public StateMachine.Snapshot takeSnapshot() {
      return _ -> {};
    }

    @Override
    public Runnable readCheckpoint(long index, long term, InputStream input) {
      return () -> {};
    }

    @Override
    public void onFailure(Exception cause) {}
  }
}
