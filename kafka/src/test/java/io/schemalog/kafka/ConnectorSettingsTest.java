package io.schemalog.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.kafka.record.RecordOptions;
import io.schemalog.kafka.sink.TableRules;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.Credential;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.common.config.ConfigValue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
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
            ConnectorSettings.TASK_SHARDS,
            ConnectorSettings.TASK_SHARD_COUNT,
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
  void eachAcceptPropertyAppliesToItsOwnTables(@TempDir Path directory) throws IOException {
    Files.writeString(
        ClusterDirectory.getClusterFile(directory),
        "version: 1\ncluster_id: a\nnodes: {router0: 'a:1', shard0-a: 'b:1', shard0-b: 'c:1', shard0-c: 'd:1'}\n");
    Path secret = ClusterDirectory.getSecretFile(directory, Credential.STREAM);
    Files.createDirectories(secret.getParent());
    Files.writeString(secret, "secret");
    var properties =
        Map.of(
            "cluster.directory", directory.toString(),
            "topic.prefix", "market",
            "accept.key.changes", "key*",
            "accept.ddl.changes", "ddl*",
            "accept.type.changes", "type*",
            "accept.partial.copies", "partial*");
    TableRules rules =
        new ConnectorSettings(properties)
            .createSourceSettings(new RecordOptions("market", "orders", true, false, _ -> false))
            .rules();

    List<String> tables = List.of("key1", "ddl1", "type1", "partial1");
    assertThat(tables).filteredOn(rules.acceptsKeyChange()).containsExactly("key1");
    assertThat(tables).filteredOn(rules.acceptsDdlChange()).containsExactly("ddl1");
    assertThat(tables).filteredOn(rules.acceptsTypeChange()).containsExactly("type1");
    assertThat(tables).filteredOn(rules.acceptsPartialCopy()).containsExactly("partial1");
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
