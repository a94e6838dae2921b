package io.schemalog.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class MysqlVersionTest {
  @ParameterizedTest
  @CsvSource({
    "8.0.30, 80030",
    "8.0.36-28, 80036",
    "8.0.41-0ubuntu0.22.04.1, 80041",
    "8.4.2-log, 80402",
    "9.6.0, 90600"
  })
  void acceptsSupportedReleases(String text, int id) {
    assertThat(MysqlVersion.findRefusal(text)).isNull();
    assertThat(MysqlVersion.parse(text).id()).isEqualTo(id);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"5.7.44-log", "8.0.29", "10.11.6-MariaDB", "8.0.30-Vitess", "26.7.0", "unknown"})
  void refusesOthersByName(String text) {
    assertThat(MysqlVersion.findRefusal(text)).startsWith("use MySQL 8.0.30 or").contains(text);
  }
}
