package io.schemalog.monitoring;

import static io.schemalog.monitoring.OptimizerScheduler.shouldOpen;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class OptimizerSchedulerTest {
  @Test
  void optimizesWithIdleCoresOrInProportionToTheOwnLoad() {
    assertThat(shouldOpen(false, 0.9, 0.02, 0, 0.1)).as("on an idle machine").isTrue();
    assertThat(shouldOpen(false, 0.3, 0.02, 0, 0.1))
        .as("opens later with few idle cores")
        .isFalse();
    assertThat(shouldOpen(true, 0.3, 0.02, 0, 0.9)).as("stays open").isTrue();
    assertThat(shouldOpen(true, 0.1, 0.02, 0, 0.1)).as("on a busy machine").isFalse();
    assertThat(shouldOpen(false, 0, 0.02, 5, 0.01)).as("early on a busy machine").isFalse();
    assertThat(shouldOpen(false, 0, 0.02, 180, 0.01)).as("rarely if it stays busy").isTrue();
    assertThat(shouldOpen(false, 0, 1, 0, 0.99)).as("alone on a saturated core").isTrue();
  }

  @Test
  void gateChangesAndRestoresTheThresholdsThatTheJvmReports() {
    assumeTrue(JvmFlags.isSupported());
    HotSpotDiagnosticMXBean jvm =
        ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    String original = jvm.getVMOption("Tier3DelayOn").getValue();
    OptimizerGate gate = new OptimizerGate();
    gate.setOpen(false);
    String closed = jvm.getVMOption("Tier3DelayOn").getValue();
    gate.setOpen(true);

    assertThat(closed).isEqualTo("-1").isNotEqualTo(original);
    assertThat(jvm.getVMOption("Tier3DelayOn").getValue()).isEqualTo(original);
  }

  @Test
  void flagIsNoWiderThanItsType() {
    assumeTrue(JvmFlags.isSupported());
    assertThat(new JvmFlags().findValue("MaxTenuringThreshold").byteSize()).isEqualTo(4);
    assertThat(new JvmFlags().findValue("NewSize").byteSize()).isEqualTo(8);
  }

  @ParameterizedTest
  @CsvSource({
    "-Dproc=/proc, closed",
    "-Dproc=/proc/missing, open",
    "-Deager=true, open",
    "-XX:-TieredCompilation, open",
    "-XX:CompilationMode=high-only, open",
    "-Dschemalog.setJvmFlags=false, open"
  })
  void closesTheGateOnlyWhereItCanWork(String option, String expected) throws IOException {
    assumeTrue(JvmFlags.isSupported());
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                option,
                "-cp",
                System.getProperty("java.class.path"),
                GateProbe.class.getName())
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();

    assertThat(process.inputReader().readLine()).isEqualTo(expected);
  }

  /** Prints the state of the gate in a new process. */
  static final class GateProbe {
    void main() {
      Path procDirectory = Path.of(System.getProperty("proc", "/proc"));
      JvmFlags.runIfSupported(
          () -> OptimizerScheduler.start(procDirectory, Boolean.getBoolean("eager")));
      HotSpotDiagnosticMXBean jvm =
          ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
      IO.println(jvm.getVMOption("Tier3DelayOn").getValue().equals("-1") ? "closed" : "open");
    }
  }
}
