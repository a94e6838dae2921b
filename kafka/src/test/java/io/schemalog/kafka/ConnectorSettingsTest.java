package io.schemalog.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.common.config.ConfigValue;
import org.junit.jupiter.api.Test;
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

  @ParameterizedTest
  @CsvSource({
    "column.exclude.list, ReplaceField",
    "column.mask.with.12.chars, MaskField",
    "table.include.list, the property tables",
    "skipped.operations, no property",
    "decimal.handling.mode, no property",
    "errors.max.retries, no property",
    "transaction.metadata.factory, no property",
    "accept.type.change, no property"
  })
  void propertyThatTheConnectorLacksIsRefused(String name, String expected) {
    var properties = Map.of("exactly.once.support", "required", name, "x");

    assertThat(new SchemalogSourceConnector().validate(properties).configValues())
        .filteredOn(value -> value.name().equals(name))
        .flatMap(ConfigValue::errorMessages)
        .singleElement()
        .asString()
        .contains(name, expected);
    assertThatThrownBy(() -> new SchemalogSourceTask().start(properties))
        .hasMessageContaining(name);
  }

  @Test
  void propertiesOfTheWorkerAreAccepted() {
    Map<String, String> properties = new HashMap<>(Map.of("exactly.once.support", "REQUIRED"));
    Stream.of(
            "name",
            "connector.class",
            "task.class",
            "tasks.max",
            "key.converter",
            "value.converter.schemas.enable",
            "transforms",
            "transforms.unwrap.type",
            "producer.override.linger.ms",
            "topic.creation.default.partitions",
            "errors.retry.timeout",
            "transaction.boundary")
        .forEach(name -> properties.put(name, "x"));

    assertThat(PropertyCheck.findErrors(properties)).isEmpty();
  }

  @Test
  void distributedWorkerNeedsTransactionsOrTheOptOut() {
    assertThatThrownBy(() -> new SchemalogSourceTask().start(Map.of()))
        .hasMessageContaining("exactly.once.source.support=enabled");
    assertThat(PropertyCheck.findErrors(Map.of("exactly.once.support", "requested")))
        .containsOnlyKeys("exactly.once.support");
    assertThat(PropertyCheck.findErrors(Map.of("accept.unfenced.tasks", "true"))).isEmpty();
  }
}
