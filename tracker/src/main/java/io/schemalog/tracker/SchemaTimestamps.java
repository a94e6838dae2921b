package io.schemalog.tracker;

import io.schemalog.catalog.LogPosition;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The wall-clock times at which a node reached its latest schema positions. A primary's and a
 * router's together give the notification delay. Owned by one event loop.
 */
public final class SchemaTimestamps {
  /** The HTTP path at which a node serves {@link #formatLines}. */
  public static final String HTTP_PATH = "/schema-timestamps";

  private record Entry(LogPosition position, long epochMillis) {}

  private final int capacity;
  private final InstantSource clock;
  private final Deque<Entry> entries = new ArrayDeque<>();
  private final Map<Integer, LogPosition> lastPositionsByShard = new HashMap<>();

  public SchemaTimestamps(int capacity, InstantSource clock) {
    this.capacity = capacity;
    this.clock = clock;
  }

  /** Records the current time, unless {@code position} is already the last one of its shard. */
  public void addPosition(LogPosition position) {
    if (position.equals(lastPositionsByShard.put(position.shard(), position))) {
      return;
    }
    if (entries.size() == capacity) {
      entries.removeFirst();
    }
    entries.add(new Entry(position, clock.millis()));
  }

  /** Returns one line {@code POSITION EPOCH_MILLIS} for each entry, oldest first. */
  public String formatLines() {
    return entries.stream()
        .map(entry -> entry.position() + " " + entry.epochMillis())
        .collect(Collectors.joining("\n"));
  }
}
