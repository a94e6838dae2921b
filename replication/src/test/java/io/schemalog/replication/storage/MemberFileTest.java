package io.schemalog.replication.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.replication.message.Generations;
import io.schemalog.replication.simulation.SimulatedDisk;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

final class MemberFileTest {
  private final SimulatedDisk disk = new SimulatedDisk();

  @Test
  void keepsTheTermAndTheHighestGenerations() {
    MemberFile file = new MemberFile(disk, 7, 0, new Generations(0, 0, 0));
    file.saveTerm(3);
    file.saveGenerations(new Generations(0, 2, 0));
    MemberFile reopened =
        new MemberFile(disk.losePower(new SplittableRandom(0)), 7, 0, new Generations(0, 1, 1));
    assertThat(reopened.term()).isEqualTo(3);
    assertThat(reopened.generations()).isEqualTo(new Generations(0, 2, 1));
  }

  @Test
  void refusesTheDirectoryOfAnotherLogMemberOrGeneration() {
    new MemberFile(disk, 7, 0, new Generations(0, 0, 0)).saveTerm(1);
    assertThatThrownBy(() -> new MemberFile(disk, 8, 0, new Generations(0, 0, 0)))
        .hasMessageContaining("belongs to member 0 of log 0000000000000007");
    assertThatThrownBy(() -> new MemberFile(disk, 7, 1, new Generations(0, 0, 0)))
        .hasMessageContaining("not to member 1");
    assertThatThrownBy(() -> new MemberFile(disk, 7, 0, new Generations(1, 0, 0)))
        .hasMessageContaining("generation 1 has replaced");
  }
}
