package io.schemalog.examples;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.value.ValueText;
import io.schemalog.stream.ChangeEvent;
import io.schemalog.stream.Row;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Maps the words of one column to row keys, per shard, also across renames. Thread-safe. */
final class InvertedIndex {
  private static final Pattern SEPARATORS = Pattern.compile("[^\\p{L}\\p{N}]+");

  private final String initialName;

  /** The names that renames have given the column, the latest last. */
  private final SequencedSet<String> columnNames = new LinkedHashSet<>();

  private final Map<Integer, String> columnNameByShard = new HashMap<>();
  private final Map<Integer, Map<String, Set<String>>> keysByShardAndWord = new HashMap<>();

  InvertedIndex(String column) {
    initialName = column;
  }

  /** Applies one poll at once, so that a query never sees a part of a transaction. */
  synchronized void apply(List<ChangeEvent> events) {
    for (ChangeEvent event : events) {
      Map<String, Set<String>> keysByWord =
          keysByShardAndWord.computeIfAbsent(event.position().shard(), _ -> new HashMap<>());
      switch (event) {
        case ChangeEvent.RowChanged change -> applyRow(change, keysByWord);
        case ChangeEvent.SchemaChanged change -> applySchemaChange(change, keysByWord);
        case ChangeEvent.SnapshotStarted _ -> keysByWord.clear();
        case ChangeEvent.SnapshotCompleted _, ChangeEvent.ChangePassed _ -> {}
      }
    }
  }

  synchronized List<String> findKeys(String word) {
    String term = word.toLowerCase(Locale.ROOT);
    return keysByShardAndWord.values().stream()
        .flatMap(keysByWord -> keysByWord.getOrDefault(term, Set.of()).stream())
        .sorted()
        .toList();
  }

  private void applySchemaChange(
      ChangeEvent.SchemaChanged change, Map<String, Set<String>> keysByWord) {
    SnapshotRequiredException.checkTableKeepsItsName(change);
    ChangeEvent.ChangedTable table = change.tables().getFirst();
    TableDefinition before = table.before();
    TableDefinition after = table.after();
    if (table.rowSource() == null) {
      keysByWord.clear();
      return;
    }
    int shard = change.position().shard();
    String name = findColumnName(shard, before);
    Column previous = before == null ? null : before.findColumn(name);
    Column current = previous == null || after == null ? null : after.findColumnById(previous.id());
    if (current != null && table.name().equals(table.rowSource()) && !current.name().equals(name)) {
      columnNames.addLast(current.name());
      columnNameByShard.put(shard, current.name());
    }
    SnapshotRequiredException.checkValuesAreKept(table, name, findColumnName(shard, after));
    SnapshotRequiredException.checkKeysAreKept(table);
  }

  /** A snapshot may follow a rename that this shard's events did not show. */
  private String findColumnName(int shard, @Nullable TableDefinition definition) {
    String known = columnNameByShard.getOrDefault(shard, initialName);
    return definition == null || definition.findColumn(known) != null
        ? known
        : columnNames.reversed().stream()
            .filter(name -> definition.findColumn(name) != null)
            .findFirst()
            .orElse(known);
  }

  /** The before image is complete, so it names the entries to remove. */
  private void applyRow(ChangeEvent.RowChanged change, Map<String, Set<String>> keysByWord) {
    String key =
        change.latestImage().getKey().stream()
            .map(ValueText::format)
            .collect(Collectors.joining("/"));
    String column = findColumnName(change.position().shard(), change.definition());
    for (String word : splitWords(change.before(), column)) {
      keysByWord.computeIfPresent(
          word, (_, keys) -> keys.remove(key) && keys.isEmpty() ? null : keys);
    }
    for (String word : splitWords(change.after(), column)) {
      keysByWord.computeIfAbsent(word, _ -> new HashSet<>()).add(key);
    }
  }

  /** A shard may not have the column yet while a rollout adds it. */
  private static List<String> splitWords(@Nullable Row row, String column) {
    return row != null && row.hasColumn(column) && row.get(column) instanceof String text
        ? SEPARATORS
            .splitAsStream(text.toLowerCase(Locale.ROOT))
            .filter(word -> !word.isEmpty())
            .toList()
        : List.of();
  }
}
