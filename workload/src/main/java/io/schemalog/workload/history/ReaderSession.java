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
  final Map<LogPosition, List<SeenEvent>> snapshots = new HashMap<>();

  /** {@code resumeIndexes} has, for each shard, the last log index that counts as consumed. */
  public ReaderSession(String name, Map<Integer, Long> resumeIndexes) {
    this.name = name;
    this.resumeIndexes = new HashMap<>(resumeIndexes);
  }

  public void addEvent(SeenEvent event, long nanos) {
    eventsByShard.computeIfAbsent(event.position().shard(), _ -> new ArrayList<>()).add(event);
    if (event.operation() == null) {
      schemaEventNanos.putIfAbsent(event.position(), nanos);
    }
  }

  /** Discards the rows of an incomplete snapshot of {@code shard}. */
  public void discardEvents(int shard) {
    eventsByShard.remove(shard);
  }

  /** Takes the shard's events so far as its snapshot, after which its stream resumes. */
  public void completeSnapshot(LogPosition position) {
    snapshots.put(position, getEvents(position.shard()));
    discardEvents(position.shard());
    resumeIndexes.put(position.shard(), position.index());
  }

  public List<SeenEvent> getEvents(int shard) {
    return eventsByShard.getOrDefault(shard, List.of());
  }
}
