package io.schemalog.replication.simulation;

import static io.schemalog.replication.ReplicatedLog.MEMBER_COUNT;

import io.schemalog.replication.Role;
import java.util.List;

/** Runs scripted faults on a reliable network, once for each of a range of seeds. */
abstract class ScriptedScenario {
  static final int TIMEOUT = Simulation.ELECTION_TIMEOUT_MILLIS;
  private static final int SEED_COUNT = 100;

  Simulation simulation;
  HashChainApplication application;
  SimulatedProcess primary;
  List<SimulatedProcess> replicas;

  void runScenario(Runnable scenario) {
    runScenario(SEED_COUNT, scenario);
  }

  void runScenario(int seedCount, Runnable scenario) {
    for (int seed = 0; seed < seedCount; seed++) {
      simulation = new Simulation(seed);
      application = new HashChainApplication(simulation);
      simulation.startReliably(application);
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
  long measureMillisUntilCommit() {
    long startMillis = simulation.scheduler().nowMillis();
    long lastIndex = primary.member().lastIndex();
    simulation.runUntil("a commit", () -> simulation.committedIndex() > lastIndex);
    return simulation.scheduler().nowMillis() - startMillis;
  }

  void runFor(long durationMillis) {
    long endMillis = simulation.scheduler().nowMillis() + durationMillis;
    simulation.runUntil(
        "the end of the wait", () -> simulation.scheduler().nowMillis() >= endMillis);
  }

  SimulatedProcess startAgain(SimulatedProcess stopped) {
    return simulation.startProcess(simulation.faults().getMachine(stopped.memberIndex()));
  }

  void setIsolated(SimulatedProcess process, boolean isolated) {
    for (int peer = 0; peer < MEMBER_COUNT; peer++) {
      simulation.network().setBlocked(process.memberIndex(), peer, isolated);
      simulation.network().setBlocked(peer, process.memberIndex(), isolated);
    }
  }
}
