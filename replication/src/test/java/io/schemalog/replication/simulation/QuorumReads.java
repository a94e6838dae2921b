package io.schemalog.replication.simulation;

import io.schemalog.replication.LogEntry;
import io.schemalog.replication.LogTail;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * A router that reads one key from two members by the rule of {@link LogTail}. Each entry writes
 * one key, whose value is then the entry's index.
 */
final class QuorumReads implements Invariant {
  /** A condition of the rule that is left out. */
  enum PlantedFault {
    NONE,
    ONE_MEMBER_SUFFICES,
    TAIL_IS_IGNORED,
    MEMBERSHIPS_MAY_DIFFER
  }

  private static final int KEY_COUNT = 6;

  private record Response(long membership, long value, long term) {}

  private final Simulation simulation;
  private final LinearizableReads primaryReads;

  /** The key of each committed entry, by index. */
  private final List<Integer> keys = new ArrayList<>(List.of(-1));

  private PlantedFault fault = PlantedFault.NONE;

  QuorumReads(Simulation simulation, LinearizableReads primaryReads) {
    this.simulation = simulation;
    this.primaryReads = primaryReads;
  }

  void plantFault(PlantedFault plantedFault) {
    fault = plantedFault;
  }

  @Override
  public void onApplied(SimulatedProcess process, LogEntry entry) {
    if (entry.index() == keys.size()) {
      keys.add(getKey(entry));
    }
  }

  void scheduleReads() {
    issueRead();
    simulation.scheduler().schedule(1 + simulation.random().nextInt(8), this::scheduleReads);
  }

  /** Asks any two members, which may lead, be delayed, recover or have been replaced. */
  private void issueRead() {
    List<SimulatedProcess> processes = simulation.processes();
    if (processes.isEmpty()) {
      return;
    }
    SimulatedProcess first = processes.get(simulation.random().nextInt(processes.size()));
    SimulatedProcess second = processes.get(simulation.random().nextInt(processes.size()));
    if (first.memberIndex() == second.memberIndex() && fault != PlantedFault.ONE_MEMBER_SUFFICES) {
      return;
    }
    int key = simulation.random().nextInt(KEY_COUNT);
    long requiredValue = getValue(key, primaryReads.getAcknowledgedIndex());
    List<Response> responses = new ArrayList<>();
    Consumer<Response> receiver =
        response -> {
          responses.add(response);
          if (responses.size() == 2) {
            acceptIfEqual(responses.getFirst(), response, requiredValue);
          }
        };
    for (SimulatedProcess process : List.of(first, second)) {
      int maxDelayMillis = Conditions.drawOne(simulation.random(), 1, 10, 300);
      process.schedule(
          simulation.random().nextInt(maxDelayMillis), () -> readKey(process, key, receiver));
    }
  }

  private void readKey(SimulatedProcess process, int key, Consumer<Response> receiver) {
    LogTail tail = process.member().findTail();
    if (tail != null
        && (fault == PlantedFault.TAIL_IS_IGNORED
            || tail.entries().stream().noneMatch(entry -> getKey(entry) == key))) {
      receiver.accept(
          new Response(
              tail.membership(),
              getValue(key, process.member().appliedIndex()),
              process.member().term()));
    }
  }

  private void acceptIfEqual(Response first, Response second, long requiredValue) {
    if (first.value() == second.value()
        && (first.membership() == second.membership()
            || fault == PlantedFault.MEMBERSHIPS_MAY_DIFFER)) {
      primaryReads.requireFresh(
          first.term() == second.term() ? "quorum" : "quorum of two terms",
          first.value(),
          requiredValue);
      primaryReads.onObserved(first.value());
    }
  }

  private long getValue(int key, long appliedIndex) {
    return Math.max(0, keys.subList(0, (int) appliedIndex + 1).lastIndexOf(key));
  }

  private static int getKey(LogEntry entry) {
    return entry.payload().length == 0
        ? -1
        : Math.floorMod(Arrays.hashCode(entry.payload()), KEY_COUNT);
  }
}
