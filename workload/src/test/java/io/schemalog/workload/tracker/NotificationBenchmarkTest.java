package io.schemalog.workload.tracker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.launcher.FreePorts;
import io.schemalog.protocol.cluster.Settings;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class NotificationBenchmarkTest {
  @Test
  void sendsEachDefinitionOncePerRouterOverSockets() throws IOException, InterruptedException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    int basePort = FreePorts.createLayout(4, 2, Settings.DEFAULTS).basePort();
    new NotificationBenchmark(
            new NotificationBenchmark.Options(
                4,
                2,
                100,
                10,
                NotificationDesign.ONE_SERVER,
                1,
                Duration.ofMillis(200),
                20,
                basePort),
            new PrintStream(output, true, UTF_8))
        .runLocally(Settings.DEFAULTS);
    assertThat(output.toString(UTF_8))
        .containsPattern("cold start of one router.*, 11 definitions")
        .containsPattern("\nrollout: .*, 2 definitions")
        .containsPattern("migration of 20 tables: .*, 22 definitions");
  }
}
