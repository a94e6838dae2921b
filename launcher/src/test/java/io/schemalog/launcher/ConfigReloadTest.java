package io.schemalog.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.cluster.Settings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ConfigReloadTest {
  /** A directory is unreadable as a file even for root, for whom a mode would not be. */
  @Test
  void rereadsAFileThatWasUnreadableWithTheSameModificationTime(@TempDir Path path)
      throws IOException {
    ClusterDirectory directory =
        ClusterInitializer.create(path, FreePorts.createLayout(1, 1, Settings.DEFAULTS));
    Path file = ClusterDirectory.getClusterFile(path);
    String content = Files.readString(file);
    FileTime time = FileTime.fromMillis(1000);
    Files.delete(file);
    Files.setLastModifiedTime(Files.createDirectory(file), time);
    assertThat(directory.reloadConfig().getNode(NodeName.server(0, 0)).generation()).isZero();

    Files.delete(file);
    Files.setLastModifiedTime(Files.writeString(file, content + "  shard0-a: 3\n"), time);
    assertThat(directory.reloadConfig().getNode(NodeName.server(0, 0)).generation()).isEqualTo(3);
  }
}
