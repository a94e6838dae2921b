package io.schemalog.cli;

import com.fasterxml.jackson.databind.node.ArrayNode;
import io.schemalog.protocol.admin.ReaderSurvey;
import io.schemalog.protocol.cluster.ShardRanges;
import io.schemalog.protocol.control.ReaderProgress;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Formats stream readers for people and as JSON. */
public final class ReaderOutput {
  private static final int MAX_LISTED_CHANGES = 3;

  private ReaderOutput() {}

  /** Describes {@code reader} in one line. */
  public static String formatReader(ReaderSurvey.Reader reader) {
    List<String> parts = new ArrayList<>();
    parts.add(
        reader.isConnected()
            ? "connected"
            : "exited, last seen " + Times.format(reader.getLastSeenMillis()));
    parts.add("shards " + ShardRanges.format(List.copyOf(reader.shards().keySet())));
    parts.add(String.format(Locale.ROOT, "lag %.1fs", reader.getMaxLagMillis() / 1e3));
    Map<String, List<Integer>> changes = reader.getUnpassedChanges();
    changes.entrySet().stream()
        .limit(MAX_LISTED_CHANGES)
        .forEach(change ->
            parts.add(
                "has not passed "
                    + change.getKey()
                    + " on shards "
                    + ShardRanges.format(change.getValue())));
    if (changes.size() > MAX_LISTED_CHANGES) {
      parts.add(
          "has not passed " + (changes.size() - MAX_LISTED_CHANGES) + " changes on other shards");
    }
    addShards(parts, "about to be pruned", reader.listShards(ReaderProgress.Retention.AT_RISK));
    addShards(parts, "pruned", reader.listShards(ReaderProgress.Retention.PRUNED));
    return reader.name().replaceAll("\\p{Cc}", "?") + ": " + String.join("; ", parts);
  }

  /** Returns one line for each reader, and one for the shards that did not answer. */
  public static List<String> formatSurvey(ReaderSurvey survey) {
    List<String> lines =
        new ArrayList<>(survey.readers().stream().map(ReaderOutput::formatReader).toList());
    if (!survey.unknownShards().isEmpty()) {
      lines.add(formatUnknownShards(survey));
    }
    return lines;
  }

  public static String formatUnknownShards(ReaderSurvey survey) {
    return "unknown: the readers of shards "
        + ShardRanges.format(survey.unknownShards())
        + ", which do not answer";
  }

  public static ArrayNode toJson(ReaderSurvey survey) {
    ArrayNode array = JsonOutput.createObject().arrayNode();
    for (ReaderSurvey.Reader reader : survey.readers()) {
      ArrayNode shards =
          array
              .addObject()
              .put("name", reader.name())
              .put("connected", reader.isConnected())
              .put("last_seen", Times.format(reader.getLastSeenMillis()))
              .put("lag_seconds", reader.getMaxLagMillis() / 1000.0)
              .putArray("shards");
      reader
          .shards()
          .forEach((shard, progress) ->
              shards
                  .addObject()
                  .put("shard", shard)
                  .put("index", progress.record().index())
                  .put("retention", progress.retention().name().toLowerCase(Locale.ROOT))
                  .put("unpassed_change", progress.unpassedChange()));
    }
    return array;
  }

  private static void addShards(List<String> parts, String state, List<Integer> shards) {
    if (!shards.isEmpty()) {
      parts.add(state + " on shards " + ShardRanges.format(shards));
    }
  }
}
