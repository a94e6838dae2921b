package io.schemalog.monitoring;

import static io.schemalog.monitoring.OptimizerScheduler.shouldOpen;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import org.junit.jupiter.api.Test;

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
}
