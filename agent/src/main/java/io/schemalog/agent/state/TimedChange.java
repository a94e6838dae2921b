package io.schemalog.agent.state;

import io.schemalog.catalog.DefinitionDictionary;
import io.schemalog.catalog.Fingerprint;
import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.TableVersion;
import io.schemalog.catalog.history.SavedChange;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.protocol.change.Gtid;
import io.schemalog.protocol.control.ChangeOrigin;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A saved change, with its log entry's time and the versions that it replaced. */
public record TimedChange(
    LogPosition position, long timeMillis, String ddl, ChangeOrigin origin, List<Table> tables) {
  /** The effect on one name. {@code before} or {@code after} is null where it had no table. */
  public record Table(String name, @Nullable TableVersion before, @Nullable Fingerprint after) {}

  static TimedChange of(SavedChange change, long timeMillis) {
    return new TimedChange(
        change.position(),
        timeMillis,
        change.ddl(),
        new ChangeOrigin(change.rolloutId(), Gtid.findInChangeId(change.changeId())),
        List.copyOf(
            change.tables().stream()
                .map(table ->
                    new Table(
                        table.name(),
                        table.before(),
                        table.after() == null ? null : table.after().fingerprint()))
                .toList()));
  }

  @Nullable Table findTable(String name) {
    return tables.stream().filter(table -> table.name().equals(name)).findFirst().orElse(null);
  }

  /** Returns the effect on the name that the table {@code tableId} had before this change. */
  @Nullable Table findSource(long tableId) {
    for (Table table : tables) {
      if (table.before != null && table.before.tableId() == tableId) {
        return table;
      }
    }
    return null;
  }

  void encode(DefinitionDictionary dictionary, ByteWriter writer) {
    position.encode(writer);
    writer.writeVarLong(timeMillis);
    writer.writeString(ddl);
    origin.encode(writer);
    writer.writeList(
        tables,
        (table, _) -> {
          writer.writeString(table.name());
          writer.writeNullable(table.before(), dictionary::encode);
          writer.writeNullable(table.after(), Fingerprint::encode);
        });
  }

  static TimedChange decode(DefinitionDictionary dictionary, ByteReader reader) {
    return new TimedChange(
        LogPosition.decode(reader),
        reader.readVarLong(),
        reader.readString(),
        ChangeOrigin.decode(reader),
        reader.readList(_ ->
            new Table(
                reader.readString().intern(),
                reader.readNullable(dictionary::decode),
                reader.readNullable(Fingerprint::decode))));
  }
}
