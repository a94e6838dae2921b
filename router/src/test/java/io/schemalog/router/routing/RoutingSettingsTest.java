package io.schemalog.router.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.protocol.cluster.Settings;
import org.junit.jupiter.api.Test;

final class RoutingSettingsTest {
  @Test
  void defaultReadModeDependsOnTheShardCount() {
    assertThat(RoutingSettings.of(127, Settings.DEFAULTS).usesTermWitness()).isTrue();
    assertThat(RoutingSettings.of(128, Settings.DEFAULTS).usesTermWitness()).isFalse();
  }

  @Test
  void explicitReadModeAppliesAtAnyShardCount() {
    Settings termWitness = Settings.DEFAULTS.with("primary_read_mode", "term_witness");
    Settings readIndex = Settings.DEFAULTS.with("primary_read_mode", "read_index");

    assertThat(RoutingSettings.of(256, termWitness).usesTermWitness()).isTrue();
    assertThat(RoutingSettings.of(1, readIndex).usesTermWitness()).isFalse();
  }
}
