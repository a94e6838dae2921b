package io.schemalog.replication.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.replication.message.PeerMessage;
import io.schemalog.replication.raft.RaftNode;
import java.util.HashSet;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Continues the same three disks twice, as after a rollback to snapshots or a second restore. Both
 * runs have random faults and all invariants of the simulator, and must share no new term.
 */
final class DiskRollbackTest {
  private static final long SEED_COUNT = 300;

  @Test
  void continuationsOfTheSameDisksShareNoTerm() {
    assertThat(findSeedsThatReuseATerm(random -> random).toArray()).isEmpty();
  }

  @Test
  void plantedNarrowTermStepIsCaught() {
    LongStream seeds = findSeedsThatReuseATerm(DiskRollbackTest::narrowTermStep);

    assertThat(seeds.findAny()).isPresent();
  }

  private static LongStream findSeedsThatReuseATerm(UnaryOperator<RandomGenerator> plantFault) {
    return LongStream.range(0, SEED_COUNT)
        .parallel()
        .filter(seed -> {
          Set<Long> terms = runContinuation(seed, 1, plantFault);
          terms.retainAll(runContinuation(seed, 2, plantFault));
          return !terms.isEmpty();
        });
  }

  /** Returns the terms that had a leader after the snapshot. */
  private static Set<Long> runContinuation(
      long seed, int continuation, UnaryOperator<RandomGenerator> plantFault) {
    Simulation simulation = new Simulation(seed);
    Set<Long> terms = new HashSet<>();
    long snapshotMillis = new SplittableRandom(seed).nextLong(2000);
    simulation
        .scheduler()
        .schedule(
            snapshotMillis,
            () -> {
              // The seed makes both runs equal up to here.
              simulation.faults().cutAllPower();
              simulation.setMemberRandom(
                  plantFault.apply(new SplittableRandom(continuation * SEED_COUNT + seed)));
              simulation.addInvariant(
                  new Invariant() {
                    @Override
                    public void onSent(SimulatedProcess process, PeerMessage message) {
                      if (message instanceof PeerMessage.Append append) {
                        terms.add(append.term());
                      }
                    }
                  });
            });
    var _ = simulation.run(new HashChainApplication(simulation));
    return terms;
  }

  private static RandomGenerator narrowTermStep(RandomGenerator random) {
    return new RandomGenerator() {
      @Override
      public long nextLong() {
        return random.nextLong();
      }

      @Override
      public long nextLong(long origin, long bound) {
        long incarnation = random.nextLong(origin, bound);
        return incarnation - incarnation % RaftNode.TERM_STEP_RANGE + incarnation % 20;
      }
    };
  }
}
