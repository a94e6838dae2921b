package io.schemalog.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * One shard's tables, built from JSON lines as docs/stream-formats.md says, with no product code.
 */
final class JsonMirror {
  private static final ObjectMapper MAPPER = new ObjectMapper();

  private record Table(JsonNode definition, Map<List<String>, Map<String, String>> rowsByKey) {
    List<String> getKey(Map<String, String> row) {
      return definition
          .get("primaryKeyColumnNames")
          .valueStream()
          .map(name -> row.get(name.asText()))
          .toList();
    }

    void put(Map<String, String> row) {
      rowsByKey.put(getKey(row), row);
    }
  }

  private final Predicate<String> isSelected;
  private final Map<String, Table> tables = new HashMap<>();
  private long appliedIndex;

  JsonMirror(Predicate<String> isSelected) {
    this.isSelected = isSelected;
  }

  /** Applies {@code lines}, and returns false at the first that requires a new snapshot. */
  boolean apply(List<String> lines) throws JsonProcessingException {
    for (String line : lines) {
      JsonNode event = MAPPER.readTree(line);
      long index = Long.parseLong(event.at("/source/position").asText().split(":", -1)[2]);
      boolean inSnapshot = event.has("snapshot") || event.path("op").asText().equals("r");
      if (!inSnapshot && index <= appliedIndex) {
        continue;
      }
      if (event.path("snapshot").asText().equals("started")) {
        tables.clear();
      } else if (event.has("op")) {
        applyRow(event);
      } else if (event.has("tableChanges") && !applyTableChanges(event.get("tableChanges"))) {
        return false;
      }
      if (!event.hasNonNull("transaction") || event.at("/transaction/last").asBoolean()) {
        appliedIndex = index;
      }
    }
    return true;
  }

  Map<String, List<Map<String, String>>> getTables() {
    Map<String, List<Map<String, String>>> rows = new TreeMap<>();
    tables.forEach((name, table) -> rows.put(name, new ArrayList<>(table.rowsByKey().values())));
    return rows;
  }

  private void applyRow(JsonNode event) {
    Table table = getTable(event.at("/source/table").asText());
    if (event.hasNonNull("before")) {
      Map<String, String> before = readRow(event.get("before"));
      assertThat(table.rowsByKey().remove(table.getKey(before)))
          .as("the JSON mirror's row at %s", event.get("source"))
          .isEqualTo(before);
    }
    if (event.hasNonNull("after")) {
      table.put(readRow(event.get("after")));
    }
  }

  private boolean applyTableChanges(JsonNode changes) {
    if (changes.valueStream().anyMatch(change -> change.has("previouslySelected"))) {
      return false;
    }
    Map<String, Table> changed = new HashMap<>();
    List<String> previousNames = new ArrayList<>();
    for (JsonNode change : changes) {
      String name = change.get("name").asText();
      String source = change.get("rowSource").textValue();
      previousNames.add(source == null ? name : source);
      if (change.hasNonNull("table") && isSelected.test(name)) {
        Table table = new Table(change.get("table"), new HashMap<>());
        if (source != null) {
          for (Map<String, String> row : getTable(source).rowsByKey().values()) {
            table.put(convertRow(row, change));
          }
        }
        changed.put(name, table);
      }
    }
    previousNames.forEach(tables::remove);
    tables.putAll(changed);
    return true;
  }

  private static Map<String, String> convertRow(Map<String, String> row, JsonNode change) {
    Map<Integer, JsonNode> previousColumns = new HashMap<>();
    change
        .at("/previousTable/columns")
        .forEach(column -> previousColumns.put(column.get("id").asInt(), column));
    Map<String, String> converted = new HashMap<>();
    for (JsonNode column : change.at("/table/columns")) {
      JsonNode previous = previousColumns.get(column.get("id").asInt());
      converted.put(
          column.get("name").asText(),
          previous == null
              ? readValue(column.required("fillValue"))
              : EventValues.convert(
                  row.get(previous.get("name").asText()),
                  previous.get("typeExpression").asText(),
                  column.get("typeExpression").asText()));
    }
    return converted;
  }

  private Table getTable(String name) {
    assertThat(tables.keySet()).as("the JSON mirror's tables").contains(name);
    return tables.get(name);
  }

  private static Map<String, String> readRow(JsonNode image) {
    Map<String, String> row = new HashMap<>();
    image.forEachEntry((name, value) -> row.put(name, readValue(value)));
    return row;
  }

  private static String readValue(JsonNode value) {
    return value.isNull() ? null : value.asText();
  }
}
