package io.schemalog.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The systemd unit of the daily backup, with a launcher that fails after it has begun to write. */
class BackupUnitTest {
  @Test
  void failedRunIsRetriedAndLeavesNoDirectory(@TempDir Path root) throws IOException {
    List<String> unit =
        Files.readAllLines(
            Path.of(
                System.getProperty("schemalog.home"), "deploy/systemd/schemalog-backup.service"));
    Path launcher = Files.writeString(root.resolve("launcher"), "mkdir -p \"$2/shard0\"; exit 1");
    String command =
        unit.stream()
            .filter(line -> line.startsWith("ExecStart="))
            .findFirst()
            .orElseThrow()
            .replace("ExecStart=", "")
            .replace("$$", "$")
            .replace("%%", "%")
            .replace("/opt/schemalog/bin/schemalog", "sh " + launcher)
            .replace("/var/lib/schemalog", root.toString());

    assertThat(CommandResult.run(List.of("sh", "-c", command)).exitStatus()).isOne();
    assertThat(root.resolve("backups")).isEmptyDirectory();
    assertThat(unit).contains("Restart=on-failure");
  }
}
