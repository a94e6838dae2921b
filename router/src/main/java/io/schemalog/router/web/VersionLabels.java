package io.schemalog.router.web;

import io.schemalog.catalog.Fingerprint;
import io.schemalog.protocol.control.HistoryItem;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The labels and colours of one table's versions. They depend only on the shards' current versions
 * and histories, so routers agree on them without coordination.
 */
final class VersionLabels {
  /** The number of {@code .color-N} classes in grid.css. */
  static final int COLOR_COUNT = 8;

  record Label(String text, int color) {}

  private final Set<String> usedTexts = new HashSet<>();
  private final Set<Integer> usedColors = new HashSet<>();

  /** Labels the next version. One rollout makes different versions on shards that had drifted. */
  Label assignLabel(String origin) {
    String text = origin;
    for (int suffix = 2; !usedTexts.add(text); suffix++) {
      text = origin + "/" + suffix;
    }
    int color = Math.floorMod(text.hashCode(), COLOR_COUNT);
    for (int attempt = 0; attempt < COLOR_COUNT && !usedColors.add(color); attempt++) {
      color = (color + 1) % COLOR_COUNT;
    }
    return new Label(text, color);
  }

  /**
   * Names the change that first made the definition, so that a revert restores the label: {@code
   * r42}, {@code r42.2} for its second change, or {@code s7} for DDL on shard 7.
   */
  static String describeOrigin(Fingerprint fingerprint, List<HistoryItem> history) {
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
