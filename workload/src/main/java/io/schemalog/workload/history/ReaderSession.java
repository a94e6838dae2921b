package io.schemalog.workload.history;

import io.schemalog.catalog.LogPosition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** What one reader delivered between its start and its end. Written by that reader's thread. */
public final class ReaderSession {
  final String name;
  final Map<Integer, Long> resumeIndexes;
  final Map<Integer, List<SeenEvent>> eventsByShard = new TreeMap<>();
  final Map<LogPosition, Long> schemaEventNanos = new HashMap<>();

  /** {@code resumeIndexes} has, for each shard, the last log index that counts as consumed. */
  public ReaderSession(String name, Map<Integer, Long> resumeIndexes) {
    this.name = name;
    this.resumeIndexes = Map.copyOf(resumeIndexes);
  }

  public void addEvent(SeenEvent event, long nanos) {
    eventsByShard.computeIfAbsent(event.position().shard(), _ -> new ArrayList<>()).add(event);
    if (event.operation() == null) {
      schemaEventNanos.putIfAbsent(event.position(), nanos);
    }
  }

  public List<SeenEvent> getEvents(int shard) {
    return eventsByShard.getOrDefault(shard, List.of());
  }
}
