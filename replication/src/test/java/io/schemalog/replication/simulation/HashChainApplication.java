package io.schemalog.replication.simulation;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.replication.LogEntry;
import io.schemalog.replication.Role;
import io.schemalog.replication.StateMachine;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * A state machine whose state is a hash of all entries, so that a skipped, repeated or different
 * entry, or a wrong checkpoint, changes it. Some entries move a prune floor.
 */
final class HashChainApplication implements Application, Invariant {
  private static final int MAX_CHECKPOINT_PADDING_BYTES = 400;

  private final Simulation simulation;
  private final List<Long> hashes = new ArrayList<>(List.of(0L));
  private final Set<SimulatedProcess> blockedProcesses = new HashSet<>();
  private int prunePercent;
  private int extraCheckpointBytes;
  private long highestFloor;

  HashChainApplication(Simulation simulation) {
    this.simulation = simulation;
    prunePercent = Conditions.drawOne(simulation.random(), 0, 3, 15);
    simulation.addInvariant(this);
  }

  /** Makes {@code process} decline every entry, as if its backlog took very long to apply. */
  void blockApply(SimulatedProcess process) {
    blockedProcesses.add(process);
  }

  void unblockApply(SimulatedProcess process) {
    blockedProcesses.remove(process);
    process.execute(process.member()::resumeApply);
  }

  void stopPruning() {
    prunePercent = 0;
  }

  void enlargeCheckpoints(int byteCount) {
    extraCheckpointBytes = byteCount;
  }

  @Override
  public StateMachine createStateMachine(SimulatedProcess process) {
    return new HashChain(process);
  }

  @Override
  public void propose(SimulatedProcess primary) {
    RandomGenerator random = simulation.random();
    long floor = primary.member().appliedIndex() - random.nextInt(30);
    ByteWriter payload = new ByteWriter();
    payload.writeVarLong(random.nextInt(100) < prunePercent ? Math.max(0, floor) : 0);
    payload.writeLong(random.nextLong());
    payload.writeRaw(new byte[random.nextInt(30)]);
    primary.member().propose(payload.toByteArray());
  }

  /** No member has deleted, or failed to copy, an entry after the prune floor. */
  @Override
  public void check() {
    for (SimulatedProcess process : simulation.processes()) {
      if (process.member().reader().baseIndex() > highestFloor) {
        throw new AssertionError(
            "member "
                + process.memberIndex()
                + " lacks entries after the prune floor "
                + highestFloor);
      }
    }
  }

  private final class HashChain implements StateMachine {
    private final SimulatedProcess process;
    private long hash;
    private long floor;

    HashChain(SimulatedProcess process) {
      this.process = process;
    }

    @Override
    public boolean apply(LogEntry entry) {
      if (blockedProcesses.contains(process)) {
        return false;
      }
      if (simulation.random().nextInt(50) == 0) {
        process.schedule(simulation.random().nextInt(20), process.member()::resumeApply);
        return false;
      }
      hash = 31 * (31 * hash + entry.term()) + Arrays.hashCode(entry.payload());
      if (entry.index() == hashes.size()) {
        hashes.add(hash);
      }
      moveTo(
          entry.index(),
          hash,
          entry.payload().length == 0 ? 0 : new ByteReader(entry.payload()).readVarLong());
      return true;
    }

    @Override
    public void onRoleChanged(Role role, long term, int leader) {}

    @Override
    public Snapshot takeSnapshot() {
      ByteWriter writer = new ByteWriter();
      writer.writeLong(hash);
      writer.writeLong(floor);
      writer.writeRaw(
          new byte
              [extraCheckpointBytes + simulation.random().nextInt(MAX_CHECKPOINT_PADDING_BYTES)]);
      return output -> output.write(writer.toByteArray());
    }

    @Override
    public Runnable readCheckpoint(long index, long term, InputStream input) throws IOException {
      ByteReader reader = new ByteReader(input.readAllBytes());
      return () -> moveTo(index, reader.readLong(), reader.readLong());
    }

    @Override
    public void onFailure(Exception cause) {}

    private void moveTo(long index, long newHash, long newFloor) {
      if (newHash != hashes.get((int) index)) {
        throw new AssertionError(
            "member " + process.memberIndex() + " has a wrong state at index " + index);
      }
      hash = newHash;
      floor = Math.max(floor, newFloor);
      highestFloor = Math.max(highestFloor, floor);
      process.member().pruneThrough(floor);
    }
  }
}
