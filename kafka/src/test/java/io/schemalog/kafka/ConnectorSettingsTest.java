package io.schemalog.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ConnectorSettingsTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          cluster.directory     | .schemalog       | expected an absolute path
          topic.prefix          | market orders    | expected 1 to 50 ASCII letters
          tables                | ''               | needs 1 to
          tables                | 'a,,b'           | a table glob needs
          start                 | 2027-01-07 12:00 | a time such as
          heartbeat.interval.ms | 0                | at least 1
          """)
  void invalidValueIsRefusedWithItsCause(String name, String value, String expected) {
    var results = new SchemalogSourceConnector().config().validateAll(Map.of(name, value));

    assertThat(results.get(name).errorMessages())
        .singleElement()
        .asString()
        .contains(name, expected);
  }
}
