package io.schemalog.kafka.shard;

import io.schemalog.catalog.LogPosition;
import io.schemalog.kafka.sink.SinkException;
import io.schemalog.protocol.stream.ConnectorRequest;
import io.schemalog.protocol.stream.ConnectorResponse.ReaderDescription;
import io.schemalog.protocol.stream.TableFilter;
import io.schemalog.stream.StartPoint;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Adapts a shard's stored offset to the connector's current properties. An offset of release 0.4.0
 * does not record the former ones, but the shard's record of the reader does.
 */
record OffsetMigration(ShardOffset stored, SourceSettings settings) {
  /** Returns whether {@link #migrateTopics} needs the answer to {@link #createRequest}. */
  boolean needsDescription() {
    return lacksProperties() || stored.topics().takesNewNames() != settings.takesNewNames();
  }

  /** Without {@code needsStart}, the shard does not search its log for the reader's start. */
  ConnectorRequest createRequest(boolean needsStart) {
    LogPosition position = stored.findPosition();
    return new ConnectorRequest.DescribeReader(
        settings.getReaderName(),
        position == null ? 0 : position.index(),
        needsStart ? findStartMillis() : Long.valueOf(0));
  }

  /**
   * Returns whether {@code topics} must be committed before a reader replaces the shard's record.
   */
  boolean needsCommit(TopicState topics) {
    return lacksProperties() && !topics.selection().equals(TableSelection.of(settings.globs()));
  }

  /** Returns the properties under which the records through the offset were sent. */
  TopicState getFormerTopics(@Nullable ReaderDescription description) {
    if (!lacksProperties()) {
      return stored.topics();
    }
    TableFilter recorded = description == null ? null : description.filter();
    List<String> globs = settings.globs();
    // A server of release 0.4.0 records a long list of globs as *. Any table may be new then.
    TableSelection selection =
        recorded == null
                || recorded.isAbbreviated()
                || (recorded.selectsAll() && !globs.contains("*"))
            ? TableSelection.of(globs).withStaleTables(globs)
            : TableSelection.of(recorded.listGlobs());
    return stored
        .topics()
        .withNewNames(recorded == null ? settings.takesNewNames() : recorded.takesNewNames())
        .withSelection(selection)
        .withAcceptedGlobs(settings.acceptedGlobs(), null);
  }

  /** Throws a {@link RuntimeException} if sinks cannot follow the change of properties. */
  TopicState migrateTopics(@Nullable ReaderDescription description) {
    TopicState former = getFormerTopics(description);
    TableSelection selection = former.selection();
    if (description != null && former.takesNewNames() != settings.takesNewNames()) {
      checkKeys(description.aliasedKeyTables(), selection);
      selection = selection.withStaleTables(description.aliasedTables());
    }
    return former
        .withAcceptedGlobs(settings.acceptedGlobs(), stored.findPosition())
        .withNewNames(settings.takesNewNames())
        .withSelection(selection.withGlobs(settings.globs(), settings.rules().acceptsDdlChange()));
  }

  private @Nullable Long findStartMillis() {
    return switch (settings.start()) {
      case StartPoint.Snapshot _ -> null;
      case StartPoint.Time(Instant time) -> time.toEpochMilli();
      default -> 0L;
    };
  }

  private boolean lacksProperties() {
    return stored.topics().selection().globs().isEmpty();
  }

  private void checkKeys(List<String> tables, TableSelection selection) {
    List<String> refused =
        tables.stream()
            .filter(new TableFilter(selection.globs())::matches)
            .filter(settings.rules().isSelected())
            .filter(settings.rules().acceptsKeyChange().negate())
            .toList();
    if (!refused.isEmpty()) {
      throw new SinkException(
          "new.names=%s changes the record keys of %s, whose key column is being renamed. Mirror them again under a new topic.prefix; or, if their topics have one partition and are not compacted, add them to accept.key.changes"
              .formatted(settings.takesNewNames(), refused));
    }
  }
}
