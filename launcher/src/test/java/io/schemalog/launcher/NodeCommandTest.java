package io.schemalog.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.cluster.Settings;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class NodeCommandTest {
  @Test
  void reservesNoLargeYoungGenerationWithinAUsersHeapLimit(@TempDir Path temporary) {
    ClusterConfig config =
        ClusterInitializer.create(
                temporary.resolve("cluster"), FreePorts.createLayout(1, 1, Settings.DEFAULTS))
            .config();

    assertThat(NodeCommand.getServerOptions(config, 1, ""))
        .contains("-XX:MaxNewSize=" + (128 << 20));
    assertThat(NodeCommand.getServerOptions(config, 1, "-Xmx128m"))
        .contains("-XX:MaxNewSize=" + (8 << 20));
  }
}
