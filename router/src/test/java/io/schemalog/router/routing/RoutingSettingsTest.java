package io.schemalog.router.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.protocol.cluster.Settings;
import io.schemalog.protocol.cluster.Settings.PrimaryReadMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class RoutingSettingsTest {
  @ParameterizedTest
  @CsvSource({
    "datagrams, auto, RELAY",
    "datagrams, never, TERM_WITNESS",
    "primary_read_mode, read_index, READ_INDEX"
  })
  void choosesThePrimaryReadMode(String key, String value, PrimaryReadMode expected) {
    assertThat(RoutingSettings.of(4, Settings.DEFAULTS.with(key, value)).primaryReadMode())
        .isEqualTo(expected);
  }
}
