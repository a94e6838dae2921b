package io.schemalog.agent;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import org.junit.jupiter.api.Test;

final class OptimizerSchedulerTest {
  @Test
  void optimizesOnlyUnderSustainedLoadWithIdleCores() {
    OptimizerScheduler scheduler = new OptimizerScheduler();
    assertThat(scheduler.update(true, 0.9, 0.1)).isFalse();
    assertThat(scheduler.update(true, 0.9, 0.1)).isFalse();
    assertThat(scheduler.update(true, 0.9, 0.1)).isTrue();
    assertThat(scheduler.update(true, 0.3, 0.9)).as("stays open").isTrue();
    assertThat(scheduler.update(true, 0.1, 0.1)).as("on a busy machine").isFalse();
    assertThat(scheduler.update(true, 0, 0.01)).as("rarely on a busy machine").isTrue();
    assertThat(scheduler.update(false, 1, 0)).as("without load").isFalse();
  }

  @Test
  void gateChangesAndRestoresTheThresholdsThatTheJvmReports() {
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
