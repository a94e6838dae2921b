package io.schemalog.cli;

import java.util.ArrayList;
import java.util.List;

/** Formats shard numbers compactly. */
public final class ShardRanges {
  private ShardRanges() {}

  /** Formats ascending {@code shards} as, for example, {@code 0-17,20}. */
  public static String format(List<Integer> shards) {
    List<String> ranges = new ArrayList<>();
    int start = 0;
    for (int end = 0; end < shards.size(); end++) {
      if (end + 1 == shards.size() || shards.get(end + 1) != shards.get(end) + 1) {
        ranges.add(shards.get(start) + (start == end ? "" : "-" + shards.get(end)));
        start = end + 1;
      }
    }
    return String.join(",", ranges);
  }
}
