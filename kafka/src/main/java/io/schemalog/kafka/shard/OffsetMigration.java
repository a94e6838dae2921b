package io.schemalog.kafka.shard;

import io.schemalog.catalog.LogPosition;
import io.schemalog.protocol.stream.FormerName;
import io.schemalog.protocol.stream.StreamMessage.DescribeReader;
import io.schemalog.protocol.stream.StreamMessage.ReaderDescription;
import io.schemalog.protocol.stream.TableFilter;
import io.schemalog.protocol.transport.EventLoop;
import io.schemalog.stream.StartPoint;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Adapts a shard's stored offset to the connector's current properties. An offset of release 0.4.0
 * does not record the former ones, but the shard's record of the reader does.
 */
public final class OffsetMigration {
  /** The connector's current properties. Each predicate tests a table's name. */
  public record Target(
      String readerName,
      StartPoint start,
      List<String> globs,
      List<String> acceptedGlobs,
      boolean takesNewNames,
      Predicate<String> acceptsKeyChange,
      Predicate<String> acceptsDdlChange) {}

  private final ShardOffset stored;
  private final Target target;
  private final @Nullable LogPosition position;
  private final CompletableFuture<Optional<ReaderDescription>> lookup;

  public OffsetMigration(EventLoop loop, ShardOffset stored, Target target) {
    this.stored = stored;
    this.target = target;
    int shard = stored.checkpoint().shards().firstKey();
    position = stored.checkpoint().findPosition(shard);
    lookup =
        isLegacy() || stored.topics().takesNewNames() != target.takesNewNames()
            ? ShardLookup.start(
                loop,
                shard,
                new DescribeReader(
                    target.readerName(),
                    position == null ? 0 : position.index(),
                    new TableFilter(target.globs()).withNewNames(target.takesNewNames()),
                    findStartMillis()),
                ReaderDescription.class)
            : CompletableFuture.completedFuture(Optional.empty());
  }

  /**
   * Returns the adapted offset, or null until the shard has answered.
   *
   * @throws IllegalArgumentException if sinks cannot follow the change of properties
   */
  public @Nullable ShardOffset pollOffset() {
    return lookup.isDone() ? stored.withTopics(migrateTopics(lookup.join().orElse(null))) : null;
  }

  /**
   * Returns whether {@code offset} must be committed before a reader replaces the shard's record.
   */
  public boolean needsCommit(ShardOffset offset) {
    return isLegacy() && !offset.topics().selection().equals(TableSelection.of(target.globs()));
  }

  /**
   * Returns the names that an offset of release 0.4.0 lacks, once {@link #pollOffset} has a result.
   */
  public List<FormerName> listFormerNames() {
    return lookup
        .join()
        .filter(_ -> isLegacy())
        .map(ReaderDescription::formerNames)
        .orElse(List.of());
  }

  private @Nullable Long findStartMillis() {
    if (!isLegacy()) {
      return Long.MAX_VALUE; // The offset has the former names.
    }
    return switch (target.start()) {
      case StartPoint.Snapshot _ -> null;
      case StartPoint.Time(Instant time) -> time.toEpochMilli();
      default -> 0L;
    };
  }

  private boolean isLegacy() {
    return stored.topics().selection().globs().isEmpty();
  }

  private TopicState migrateTopics(@Nullable ReaderDescription description) {
    TopicState state =
        isLegacy()
            ? restoreProperties(description).withAcceptedGlobs(target.acceptedGlobs(), null)
            : RowRetraction.acceptGlobs(stored.topics(), target.acceptedGlobs(), position);
    TableSelection selection = state.selection();
    if (state.takesNewNames() != target.takesNewNames()) {
      if (description == null) {
        throw new IllegalArgumentException(
            "new.names can change only once all servers run release 0.4.1 or later");
      }
      checkKeys(description.aliasedKeyTables(), selection);
      selection = selection.withStaleTables(description.aliasedTables());
    }
    return state
        .withNewNames(target.takesNewNames())
        .withSelection(selection.withGlobs(target.globs(), target.acceptsDdlChange()));
  }

  private TopicState restoreProperties(@Nullable ReaderDescription description) {
    TableFilter recorded = description == null ? null : description.filter();
    TopicState state =
        stored
            .topics()
            .withNewNames(recorded == null ? target.takesNewNames() : recorded.takesNewNames());
    // A server of release 0.4.0 records a long list of globs as *. Any table may be new then.
    return state.withSelection(
        recorded == null
                || recorded.isAbbreviated()
                || (recorded.selectsAll() && !target.globs().contains("*"))
            ? TableSelection.of(target.globs()).withStaleTables(target.globs())
            : TableSelection.of(recorded.listGlobs()));
  }

  private void checkKeys(List<String> tables, TableSelection selection) {
    List<String> refused =
        tables.stream()
            .filter(new TableFilter(selection.globs())::matches)
            .filter(new TableFilter(target.globs())::matches)
            .filter(target.acceptsKeyChange().negate())
            .toList();
    if (!refused.isEmpty()) {
      throw new IllegalArgumentException(
          "new.names=%s changes the record keys of %s, whose key column is being renamed. Mirror them again under a new topic.prefix; or, if their topics have one partition and are not compacted, add them to accept.key.changes"
              .formatted(target.takesNewNames(), refused));
    }
  }
}
