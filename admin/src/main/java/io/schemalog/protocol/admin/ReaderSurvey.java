package io.schemalog.protocol.admin;

import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.cluster.NodeConfig;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.protocol.control.ReaderProgress;
import io.schemalog.protocol.control.ReaderRecord;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The stream readers that are connected or remembered, at one moment.
 *
 * @param unknownShards the shards of which no server answered
 */
public record ReaderSurvey(List<Reader> readers, List<Integer> unknownShards) {
  /** One reader's progress on each shard that it has read. */
  public record Reader(String name, NavigableMap<Integer, ReaderProgress> shards) {
    public boolean isConnected() {
      return shards.values().stream().anyMatch(progress -> progress.record().isConnected());
    }

    public boolean readsTable(String table) {
      return shards.values().stream()
          .anyMatch(progress -> progress.record().filter().matches(table));
    }

    /** Returns whether its events of {@code table} keep old column names until a completion. */
    public boolean takesOldNames(String table) {
      return shards.values().stream()
          .map(progress -> progress.record().filter())
          .anyMatch(filter -> filter.matches(table) && !filter.takesNewNames());
    }

    public long getMaxLagMillis() {
      return shards.values().stream().mapToLong(ReaderProgress::lagMillis).max().orElseThrow();
    }

    public long getLastSeenMillis() {
      return shards.values().stream()
          .mapToLong(progress -> progress.record().seenMillis())
          .max()
          .orElseThrow();
    }

    public List<Integer> listShards(ReaderProgress.Retention retention) {
      return shards.entrySet().stream()
          .filter(entry -> entry.getValue().retention() == retention)
          .map(Map.Entry::getKey)
          .toList();
    }

    /** Groups the shards by the first change that the reader has not passed there. */
    public Map<String, List<Integer>> getUnpassedChanges() {
      Map<String, List<Integer>> changes = new LinkedHashMap<>();
      shards.forEach((shard, progress) -> {
        if (progress.unpassedChange() != null) {
          changes.computeIfAbsent(progress.unpassedChange(), _ -> new ArrayList<>()).add(shard);
        }
      });
      return changes;
    }
  }

  /**
   * Asks every server, since only the one that a reader is connected to has its latest position.
   */
  public static ReaderSurvey collect(ControlClient control, ClusterConfig config) {
    return collect(
        control, config.shardCount(), config.servers().stream().map(NodeConfig::name).toList());
  }

  /** Asks only {@code servers}, for a caller that knows that the others are down. */
  public static ReaderSurvey collect(
      ControlClient control, int shardCount, List<NodeName> servers) {
    Map<NodeName, ControlResponse.Readers> responses = control.getReaders(servers);
    Map<String, NavigableMap<Integer, ReaderProgress>> shardsByName = new TreeMap<>();
    List<Integer> unknownShards = new ArrayList<>();
    for (int shard = 0; shard < shardCount; shard++) {
      List<ControlResponse.Readers> answers =
          NodeName.serversOf(shard).stream()
              .filter(responses::containsKey)
              .map(responses::get)
              .toList();
      if (answers.isEmpty()) {
        unknownShards.add(shard);
        continue;
      }
      List<ReaderProgress> candidates =
          new ArrayList<>(
              Collections.max(
                      answers, Comparator.comparingLong(ControlResponse.Readers::appliedIndex))
                  .stored());
      answers.forEach(answer -> candidates.addAll(answer.observed()));
      for (ReaderProgress progress : candidates) {
        shardsByName
            .computeIfAbsent(progress.record().name(), _ -> new TreeMap<>())
            .merge(shard, progress, ReaderSurvey::selectCurrent);
      }
    }
    return new ReaderSurvey(
        shardsByName.entrySet().stream()
            .map(entry -> new Reader(entry.getKey(), entry.getValue()))
            .toList(),
        unknownShards);
  }

  /** Prefers a connection to an exit, the slower of two connections, and the later of two exits. */
  private static ReaderProgress selectCurrent(ReaderProgress first, ReaderProgress second) {
    ReaderRecord one = first.record();
    ReaderRecord other = second.record();
    if (one.isConnected() != other.isConnected()) {
      return one.isConnected() ? first : second;
    }
    return (one.isConnected()
            ? one.index() <= other.index()
            : one.seenMillis() >= other.seenMillis())
        ? first
        : second;
  }
}
