package io.schemalog.replication.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.replication.Role;
import io.schemalog.replication.message.PeerMessage.CheckpointRequest;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Damage that only the periodic scan or a start finds. */
final class DamageScanTest extends ScriptedScenario {
  @ParameterizedTest
  @CsvSource({".log, false", ".log, true", "checkpoint, false", "checkpoint, true", "member, true"})
  void unreadableSectorIsRepaired(String nameSuffix, boolean restarts) {
    runScenario(
        20,
        () -> {
          application.stopPruning();
          runFor(2 * TIMEOUT);
          primary.member().readCheckpoint(new CheckpointRequest(1, 0, 0, 0), _ -> {});
          runFor(TIMEOUT);
          simulation.faults().markDamaged(primary.memberIndex());
          BooleanSupplier isRepaired =
              getDisk().makeUnreadable(findFirstFile(nameSuffix), simulation.random().nextInt(24));
          if (restarts) {
            simulation.removeProcess(primary);
            primary = startAgain(primary);
          }

          simulation.runUntil("the repair", isRepaired);
          runFor(5 * TIMEOUT);

          assertThat(primary.member().role()).isNotEqualTo(Role.RECOVERING);
        });
  }

  @Test
  void scanStartsAgainAlthoughTheLogGrowsFasterThanItIsRead() {
    runScenario(
        1,
        () -> {
          application.stopPruning();
          writeFasterThanTheScan(12 * TIMEOUT);
          simulation.faults().markDamaged(primary.memberIndex());
          Predicate<SimulatedDisk> isRepaired = getDisk().flipBit(findFirstFile(".log"), 0, 0);

          writeFasterThanTheScan(28 * TIMEOUT);

          assertThat(isRepaired).accepts(getDisk());
        });
  }

  /** Writes 25 batches per heartbeat interval, in which the scan reads 16. */
  private void writeFasterThanTheScan(int durationMillis) {
    for (int delayMillis = 0; delayMillis < durationMillis; delayMillis += 2) {
      primary.schedule(
          delayMillis,
          () -> primary.member().propose(new byte[simulation.settings().batchBytes()]));
    }
    runFor(durationMillis);
  }

  private SimulatedDisk getDisk() {
    return simulation.faults().getMachine(primary.memberIndex()).disk;
  }

  private String findFirstFile(String nameSuffix) {
    return getDisk().listFiles().stream()
        .filter(name -> name.endsWith(nameSuffix))
        .findFirst()
        .orElseThrow();
  }
}
