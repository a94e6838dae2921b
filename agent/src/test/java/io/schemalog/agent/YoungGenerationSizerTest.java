package io.schemalog.agent;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.schemalog.monitoring.JvmFlags;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;

/** Runs the sizer in a JVM with a server's heap options. */
final class YoungGenerationSizerTest {
  @Test
  void theGenerationIsLargeOnlyWhileMuchGarbageDiesYoung() throws Exception {
    assumeTrue(JvmFlags.isSupported());
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "-XX:+UseSerialGC",
                "-Xms24m",
                "-Xmx512m",
                "-XX:NewSize=8m",
                "-XX:MaxNewSize=40m",
                "-XX:NewRatio=100000",
                "-XX:MaxTenuringThreshold=1",
                "-cp",
                System.getProperty("java.class.path"),
                Phases.class.getName())
            .redirectErrorStream(true)
            .start();

    assertThat(new String(process.getInputStream().readAllBytes(), UTF_8).lines())
        .containsExactly(
            "lookups 6", "scans 32", "pause 32", "lookups 6", "scans 32", "load 6", "collected 6");
  }

  /** Prints the size of eden in MiB after each phase. */
  static final class Phases {
    private final YoungGenerationSizer sizer =
        new YoungGenerationSizer(ManagementFactory.getGarbageCollectorMXBeans().getFirst());
    private final Queue<byte[]> retained = new ArrayDeque<>();

    void main() {
      runPhase("lookups", 5, 10, 1);
      runPhase("scans", 4, 400, 1);
      runPhase("pause", 5, 10, 1);
      runPhase("lookups", YoungGenerationSizer.MAX_IDLE_INTERVAL_COUNT, 10, 1);
      runPhase("scans", 4, 400, 1);
      runPhase("load", 2, 120, 30_000);
      retained.clear();
      System.gc();
      runPhase("collected", 2, 120, 30_000);
    }

    private void runPhase(String name, int intervalCount, int mebibytes, int retainedCount) {
      for (int interval = 0; interval < intervalCount; interval++) {
        for (int count = 0; count < mebibytes * 1024; count++) {
          retained.add(new byte[1000]);
          if (retained.size() > retainedCount) {
            retained.remove();
          }
        }
        sizer.adjustSize();
      }
      ManagementFactory.getMemoryPoolMXBeans().stream()
          .filter(pool -> pool.getName().equals("Eden Space"))
          .forEach(eden -> IO.println(name + " " + (eden.getUsage().getCommitted() >> 20)));
    }
  }
}
