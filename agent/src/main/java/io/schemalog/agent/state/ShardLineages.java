package io.schemalog.agent.state;

import io.schemalog.agent.log.LogRecord;
import io.schemalog.catalog.TableVersion;
import io.schemalog.catalog.history.SchemaHistory;
import io.schemalog.catalog.identity.TableLineages;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.codec.MalformedDataException;
import io.schemalog.protocol.control.ControlRequest;
import java.util.stream.Stream;

/**
 * A shard's table lineages, with the state of their migration from a checkpoint that has none.
 *
 * <p>The timeline gives the lineages unless it has evicted changes. In that case they start anew,
 * at a log entry, so that all servers forget the same renames.
 */
public record ShardLineages(TableLineages tables, Migration migration) {
  static final ShardLineages EMPTY = new ShardLineages(TableLineages.EMPTY, Migration.UNNEEDED);

  /** Names are stored. */
  public enum Migration {
    UNNEEDED,
    PENDING,
    DONE
  }

  static ShardLineages migrate(Timeline timeline, SchemaHistory history) {
    return new ShardLineages(
        timeline.findLastEvicted() == null
            ? timeline.replayLineages(history)
            : TableLineages.createUnknown(Long.MAX_VALUE),
        Migration.PENDING);
  }

  ShardLineages withTables(TableLineages newTables) {
    return new ShardLineages(newTables, migration);
  }

  /** Applies a {@link LogRecord.LineagesInitialized}. */
  ShardLineages initialize(Timeline timeline, long timeMillis) {
    boolean startsAnew = migration != Migration.DONE && timeline.findLastEvicted() != null;
    return new ShardLineages(
        startsAnew ? TableLineages.createUnknown(timeMillis) : tables, Migration.DONE);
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
