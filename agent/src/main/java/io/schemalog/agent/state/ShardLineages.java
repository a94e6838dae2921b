package io.schemalog.agent.state;

import io.schemalog.agent.log.LogRecord;
import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.TableVersion;
import io.schemalog.catalog.history.RolloutArchive;
import io.schemalog.catalog.history.SavedChange;
import io.schemalog.catalog.history.SchemaHistory;
import io.schemalog.catalog.identity.TableLineages;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.codec.MalformedDataException;
import io.schemalog.protocol.control.ControlRequest;
import java.util.List;
import java.util.stream.Stream;

/**
 * A shard's table lineages, with the state of their migration from a checkpoint that has none.
 *
 * <p>The timeline gives the lineages. If it has evicted changes, it gives their ends, together with
 * the rollout archive. They are then replayed at a log entry, so that all servers lack the same
 * renames.
 */
public record ShardLineages(TableLineages tables, Migration migration) {
  static final ShardLineages EMPTY = new ShardLineages(TableLineages.EMPTY, Migration.UNNEEDED);

  /** Names are stored. */
  public enum Migration {
    UNNEEDED,
    PENDING,
    DONE
  }

  static ShardLineages migrate(Timeline timeline, SchemaHistory history, RolloutArchive archive) {
    return new ShardLineages(
        replayLineages(timeline, history, archive, Long.MAX_VALUE), Migration.PENDING);
  }

  ShardLineages withTables(TableLineages newTables) {
    return new ShardLineages(newTables, migration);
  }

  /** Applies a {@link LogRecord.LineagesInitialized}. */
  ShardLineages initialize(
      Timeline timeline, SchemaHistory history, RolloutArchive archive, long timeMillis) {
    boolean isReplayed = migration != Migration.DONE && timeline.findLastEvicted() != null;
    return new ShardLineages(
        isReplayed ? replayLineages(timeline, history, archive, timeMillis) : tables,
        Migration.DONE);
  }

  private static TableLineages replayLineages(
      Timeline timeline, SchemaHistory history, RolloutArchive archive, long nowMillis) {
    LogPosition evicted = timeline.findLastEvicted();
    if (evicted == null) {
      return timeline.replayLineages(TableLineages.EMPTY, history);
    }
    // Another shard may have run an evicted change at any time before this one's next change.
    TableLineages lineages =
        TableLineages.createUnknown(timeline.findFirstTime(history).orElse(nowMillis));
    for (SavedChange change : archive.getChanges()) {
      if (change.index() <= evicted.index() && change.rolloutId() != null) {
        lineages =
            lineages.apply(listArchivedSteps(change), change.rolloutId(), Timeline.UNKNOWN_TIME);
      }
    }
    return timeline.replayLineages(lineages, history);
  }

  /** A creation only frees its name, since the archive lacks some of the later renames. */
  private static List<TableLineages.Step> listArchivedSteps(SavedChange change) {
    return change.tables().stream()
        .map(table ->
            new TableLineages.Step(
                table.name(),
                table.before() != null,
                table.after() != null && (table.before() != null || table.sourceName() != null),
                table.sourceName()))
        .toList();
  }

  /** Skips a table that has changed since the rollout compared it. */
  ShardLineages align(ControlRequest.AlignLineages request, SchemaHistory history) {
    TableLineages aligned = tables;
    for (ControlRequest.AlignLineages.Table table : request.tables()) {
      TableVersion current = history.findCurrent(table.name());
      if (current != null && current.index() == table.expectedIndex()) {
        aligned = aligned.align(table.name(), request.rolloutId(), table.nameKeys());
      }
    }
    return withTables(aligned);
  }

  void encode(ByteWriter writer, Runnable afterTable) {
    tables.encode(writer, afterTable);
    writer.writeString(migration.name());
  }

  static ShardLineages decode(ByteReader reader) {
    return new ShardLineages(TableLineages.decode(reader), readMigration(reader));
  }

  private static Migration readMigration(ByteReader reader) {
    String name = reader.readString();
    return Stream.of(Migration.values())
        .filter(migration -> migration.name().equals(name))
        .findFirst()
        .orElseThrow(() -> new MalformedDataException("unknown lineage migration state " + name));
  }
}
