package io.schemalog.protocol.cluster;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** The compact notation for sets of shard numbers. */
public final class ShardRanges {
  private static final Pattern SHARD_RANGE = Pattern.compile("(\\d{1,6})(?:-(\\d{1,6}))?");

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

  /** Parses the value of {@code --shards}. */
  public static List<Integer> parse(String text) {
    List<Integer> shards = new ArrayList<>();
    for (String item : text.split(",", -1)) {
      Matcher range = SHARD_RANGE.matcher(item);
      int first = range.matches() ? Integer.parseInt(range.group(1)) : -1;
      int last = first >= 0 && range.group(2) != null ? Integer.parseInt(range.group(2)) : first;
      if (first < 0 || last < first) {
        throw new IllegalArgumentException(
            "invalid --shards '" + text + "': expected numbers and ranges, such as 0,4-7");
      }
      IntStream.rangeClosed(first, last).forEach(shards::add);
    }
    return shards;
  }
}
