package io.schemalog.kafka;

import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.apache.kafka.common.config.ConfigException;

/** The rules for a connector's properties that a {@code ConfigDef} cannot express. */
final class PropertyCheck {
  private static final String EXACTLY_ONCE_SUPPORT = "exactly.once.support";

  /** The properties that the worker reads or adds, and those of Confluent's distribution. */
  private static final Pattern WORKER_PROPERTY =
      Pattern.compile(
          String.join(
                  "|",
                  "name|connector.(class|plugin.version)|tasks.max(.enforce)?",
                  "task.(class|shards|shard.count)",
                  "config.action.reload|exactly.once.support|offsets.storage.topic",
                  "((key|value|header).converter|transforms|predicates|config.providers)(.*)?",
                  "(producer|consumer|admin).override.*|topic.creation.*|confluent.*",
                  "errors.(tolerance|retry.*|log.*)|transaction.boundary(.interval.ms)?")
              .replace(".", "\\.")
              .replace("*", ".+"));

  /** What replaces Debezium's common properties, by the prefix of their names. */
  private static final Map<String, String> REMEDIES =
      Map.of(
          "table.", "Select tables with the property tables.",
          "snapshot.", "Choose the first position with the property start.",
          "database.", "The property cluster.directory names the database and its servers.",
          "column.",
              "Records have every column; remove or mask one with the transforms"
                  + " ExtractNewRecordState and then ReplaceField or MaskField.");

  private PropertyCheck() {}

  /** Returns the error of each property that is unknown, or that leaves replaced tasks unfenced. */
  static SortedMap<String, String> findErrors(Map<String, String> properties) {
    SortedMap<String, String> errors = new TreeMap<>();
    for (String name : properties.keySet()) {
      if (!ConnectorSettings.DEFINITION.names().contains(name)
          && !WORKER_PROPERTY.matcher(name).matches()) {
        String remedy = REMEDIES.getOrDefault(name.substring(0, name.indexOf('.') + 1), "");
        errors.put(name, ("The connector has no property " + name + ". " + remedy).strip());
      }
    }
    if (needsTransactions(properties) && !hasValue(properties, EXACTLY_ONCE_SUPPORT, "required")) {
      errors.put(
          EXACTLY_ONCE_SUPPORT,
          "Set exactly.once.source.support=enabled on all workers, and"
              + " exactly.once.support=required on the connector. Without transactions, a replaced"
              + " worker can write old rows after its successor's newer ones. If the Connect"
              + " cluster never has a second worker, set accept.unfenced.tasks=true instead.");
    }
    return errors;
  }

  /** Throws {@link ConfigException} with all results of {@link #findErrors}, if there is one. */
  static void requireNoErrors(Map<String, String> properties) {
    List<String> errors = List.copyOf(findErrors(properties).values());
    if (!errors.isEmpty()) {
      throw new ConfigException(String.join(" ", errors));
    }
  }

  static boolean needsTransactions(Map<String, String> properties) {
    return !isStandaloneWorker()
        && !hasValue(properties, ConnectorSettings.ACCEPT_UNFENCED_TASKS, "true");
  }

  private static boolean hasValue(Map<String, String> properties, String name, String expected) {
    String value = properties.get(name);
    return value != null && value.strip().equalsIgnoreCase(expected);
  }

  /** No other worker takes its tasks over. Connect's API does not report the worker's mode. */
  private static boolean isStandaloneWorker() {
    return System.getProperty("sun.java.command", "")
        .startsWith("org.apache.kafka.connect.cli.ConnectStandalone");
  }
}
