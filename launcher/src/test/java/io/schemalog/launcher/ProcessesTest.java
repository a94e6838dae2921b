package io.schemalog.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ProcessesTest {
  /** The kernel frees a process's memory, which can be slow, before it closes its descriptors. */
  @Test
  void killReturnsOnlyAfterDescriptorsAreClosed(@TempDir Path directory) throws Exception {
    String lockFile = directory.resolve("lock").toString();
    Process holder =
        new ProcessBuilder("flock", "--no-fork", lockFile, "dd", "if=/dev/zero", "bs=1G").start();
    assertThat(holder.getInputStream().read()).as("the first byte of the full buffer").isZero();

    Processes.kill(List.of(holder.toHandle()));

    assertThat(new ProcessBuilder("flock", "--nonblock", lockFile, "true").start().waitFor())
        .isZero();
  }
}
