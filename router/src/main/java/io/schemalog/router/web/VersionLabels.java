package io.schemalog.router.web;

import io.schemalog.catalog.Fingerprint;
import io.schemalog.protocol.control.HistoryItem;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The labels and colours of one table's definitions. A label names the change that first made the
 * definition, so routers agree on it without coordination, and a revert restores it. Neither label
 * nor colour changes once it is assigned. Thread-safe.
 */
final class VersionLabels {
  /** The number of {@code .color-N} classes in grid.css. */
  static final int COLOR_COUNT = 8;

  record Label(String text, int color) {}

  private final Map<Fingerprint, Label> labels = new HashMap<>();

  /** Returns the label of the last of the {@code equivalent} definitions that has one. */
  synchronized @Nullable Label findLabel(List<Fingerprint> equivalent) {
    return equivalent.reversed().stream()
        .filter(labels::containsKey)
        .findFirst()
        .map(labels::get)
        .orElse(null);
  }

  /**
   * Labels {@code fingerprint} unless it has a label.
   *
   * @param history the table's changes on a shard that has the definition, oldest first
   * @param visible the table's definitions on all shards, whose colours are avoided
   */
  synchronized void assignLabel(
      Fingerprint fingerprint, List<HistoryItem> history, Collection<Fingerprint> visible) {
    if (labels.containsKey(fingerprint)) {
      return;
    }
    String origin = describeOrigin(fingerprint, history);
    Set<String> usedTexts = new HashSet<>();
    labels.values().forEach(label -> usedTexts.add(label.text()));
    // One rollout makes different definitions on shards that had drifted.
    String text = origin;
    for (int suffix = 2; usedTexts.contains(text); suffix++) {
      text = origin + "/" + suffix;
    }
    Set<Integer> usedColors = new HashSet<>();
    visible.stream()
        .filter(labels::containsKey)
        .map(labels::get)
        .forEach(label -> usedColors.add(label.color()));
    int color = Math.floorMod(text.hashCode(), COLOR_COUNT);
    for (int attempt = 0; attempt < COLOR_COUNT && usedColors.contains(color); attempt++) {
      color = (color + 1) % COLOR_COUNT;
    }
    labels.put(fingerprint, new Label(text, color));
  }

  /** Returns {@code r42}, {@code r42.2} for its second change, or {@code s7} for DDL on shard 7. */
  private static String describeOrigin(Fingerprint fingerprint, List<HistoryItem> history) {
    Map<String, Integer> changeCounts = new HashMap<>();
    for (HistoryItem item : history) {
      String origin = item.rolloutId() != null ? item.rolloutId() : "s" + item.position().shard();
      int changeCount = changeCounts.merge(origin, 1, Integer::sum);
      if (fingerprint.equals(item.fingerprint())) {
        return changeCount == 1 ? origin : origin + "." + changeCount;
      }
    }
    return "old";
  }
}
