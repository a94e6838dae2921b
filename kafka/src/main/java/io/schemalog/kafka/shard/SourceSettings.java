package io.schemalog.kafka.shard;

import io.schemalog.kafka.sink.TableRules;
import io.schemalog.stream.ReaderOptions;
import io.schemalog.stream.StartPoint;
import java.time.Duration;
import java.util.List;

/**
 * The connector's properties that decide what it reads.
 *
 * @param globs the property tables
 * @param acceptedGlobs the property accept.ddl.changes
 * @param unloggedGlobs the property accept.unlogged
 */
public record SourceSettings(
    String connectorName,
    String topicPrefix,
    StartPoint start,
    List<String> globs,
    List<String> acceptedGlobs,
    List<String> unloggedGlobs,
    boolean takesNewNames,
    boolean hasShardInKey,
    Duration heartbeatInterval,
    TableRules rules) {
  /** The fields belong to the topics, whichever connector writes them. */
  public static String getFieldRegistryName(String topicPrefix) {
    return "kafka-fields/" + topicPrefix;
  }

  /** The states of a shard's tables belong to one connector's offsets. */
  public static String getStateRegistryName(String topicPrefix, String connectorName) {
    return "kafka-tables/" + topicPrefix + "/" + connectorName;
  }

  String getReaderName() {
    return "kafka-" + topicPrefix;
  }

  TopicState createInitialTopics() {
    return new TopicState(hasShardInKey, takesNewNames, TableSelection.of(globs), List.of())
        .withAcceptedGlobs(acceptedGlobs, null);
  }

  ReaderOptions createReaderOptions() {
    return new ReaderOptions(getReaderName())
        .checkResume(false)
        .from(start)
        .tables(globs)
        .newNames(takesNewNames)
        .handleUnloggedStatements(rules.acceptsDdlChange().negate())
        .acceptUnloggedChanges(unloggedGlobs);
  }

  SourceSettings withSnapshotStart() {
    return new SourceSettings(
        connectorName,
        topicPrefix,
        StartPoint.SNAPSHOT,
        globs,
        acceptedGlobs,
        unloggedGlobs,
        takesNewNames,
        hasShardInKey,
        heartbeatInterval,
        rules);
  }
}
