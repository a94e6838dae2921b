package io.schemalog.tracker;

import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The wall-clock times at which a node reached its latest schema indexes. A leader's and a router's
 * together give the notification delay. Owned by one event loop.
 */
public final class SchemaTimestamps {
  /** The HTTP path of the times at which a leader saved a change, or a router installed it. */
  public static final String HTTP_PATH = "/schema-timestamps";

  /** The HTTP path of the times at which a leader had every router's acknowledgement. */
  public static final String ACKNOWLEDGED_HTTP_PATH = HTTP_PATH + "/acknowledged";

  private record Entry(int shard, long index, long epochMillis) {}

  private final int capacity;
  private final InstantSource clock;
  private final Deque<Entry> entries = new ArrayDeque<>();
  private final Map<Integer, Long> lastIndexesByShard = new HashMap<>();

  public SchemaTimestamps(int capacity, InstantSource clock) {
    this.capacity = capacity;
    this.clock = clock;
  }

  /** Records the current time, unless {@code index} is already the last one of its shard. */
  public void addIndex(int shard, long index) {
    Long lastIndex = lastIndexesByShard.put(shard, index);
    if (lastIndex != null && lastIndex == index) {
      return;
    }
    if (entries.size() == capacity) {
      entries.removeFirst();
    }
    entries.add(new Entry(shard, index, clock.millis()));
  }

  /** Returns one line {@code SHARD INDEX EPOCH_MILLIS} for each entry, oldest first. */
  public String formatLines() {
    return entries.stream()
        .map(entry -> entry.shard() + " " + entry.index() + " " + entry.epochMillis())
        .collect(Collectors.joining("\n"));
  }
}
