package io.schemalog.examples;

import io.schemalog.catalog.value.ValueText;
import io.schemalog.stream.ChangeEvent;
import io.schemalog.stream.Row;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Maps the words of one column to row keys, per shard. Thread-safe. */
final class InvertedIndex {
  private static final Pattern SEPARATORS = Pattern.compile("[^\\p{L}\\p{N}]+");

  private final String column;
  private final Map<Integer, Map<String, Set<String>>> keysByShardAndWord = new HashMap<>();

  InvertedIndex(String column) {
    this.column = column;
  }

  /** Applies one poll at once, so that a query never sees a part of a transaction. */
  synchronized void apply(List<ChangeEvent> events) {
    for (ChangeEvent event : events) {
      Map<String, Set<String>> keysByWord =
          keysByShardAndWord.computeIfAbsent(event.position().shard(), _ -> new HashMap<>());
      switch (event) {
        case ChangeEvent.RowChanged change -> applyRow(change, keysByWord);
        case ChangeEvent.SchemaChanged change -> {
          ChangeEvent.ChangedTable table = change.tables().getFirst();
          if (table.rowSource() == null) {
            keysByWord.clear();
          } else {
            SnapshotRequiredException.checkValuesAreKept(table, List.of(column));
            SnapshotRequiredException.checkKeysAreKept(table);
          }
        }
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

  /** The before image is complete, so it names the entries to remove. */
  private void applyRow(ChangeEvent.RowChanged change, Map<String, Set<String>> keysByWord) {
    String key =
        change.latestImage().getKey().stream()
            .map(ValueText::format)
            .collect(Collectors.joining("/"));
    for (String word : splitWords(change.before())) {
      keysByWord.computeIfPresent(
          word, (_, keys) -> keys.remove(key) && keys.isEmpty() ? null : keys);
    }
    for (String word : splitWords(change.after())) {
      keysByWord.computeIfAbsent(word, _ -> new HashSet<>()).add(key);
    }
  }

  /** A shard may not have the column yet while a rollout adds it. */
  private List<String> splitWords(@Nullable Row row) {
    return row != null && row.hasColumn(column) && row.get(column) instanceof String text
        ? SEPARATORS
            .splitAsStream(text.toLowerCase(Locale.ROOT))
            .filter(word -> !word.isEmpty())
            .toList()
        : List.of();
  }
}
