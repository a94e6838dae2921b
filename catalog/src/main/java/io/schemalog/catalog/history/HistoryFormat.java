package io.schemalog.catalog.history;

import io.schemalog.catalog.DefinitionDictionary;
import io.schemalog.catalog.FillValue;
import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.TableVersion;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.codec.MalformedDataException;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The checkpoint encoding of a history: its baseline, then its changes. A definition is written in
 * full at its first use and as a number afterwards. An instance serves one encoding or decoding.
 */
final class HistoryFormat {
  private static final int FORMAT_VERSION = 1;

  /** Written by release 0.2.0, with former column names after the baseline, which are skipped. */
  private static final int FORMER_NAMES_FORMAT_VERSION = 2;

  private final DefinitionDictionary dictionary = new DefinitionDictionary();

  private HistoryFormat() {}

  static void encode(SchemaHistory history, ByteWriter writer, Runnable afterElement) {
    HistoryFormat format = new HistoryFormat();
    writer.writeByte(FORMAT_VERSION);
    format.writeBaseline(history.computeBaseline(history.oldestIndex()), writer, afterElement);
    writer.writeList(
        history.getChangesAfter(history.oldestIndex()),
        (change, output) -> {
          format.writeChange(change, output);
          afterElement.run();
        });
    writer.writeVarLong(history.knownIndex());
  }

  static SchemaHistory decode(ByteReader reader) {
    int version = reader.readByte();
    if (version != FORMAT_VERSION && version != FORMER_NAMES_FORMAT_VERSION) {
      throw new MalformedDataException("unsupported schema history format " + version);
    }
    HistoryFormat format = new HistoryFormat();
    SchemaHistory history = SchemaHistory.restore(format.readBaseline(reader));
    if (version == FORMER_NAMES_FORMAT_VERSION) {
      readMap(
          reader, table -> table.readList(name -> Map.entry(name.readVarInt(), name.readString())));
    }
    for (int remaining = reader.readLength(); remaining > 0; remaining--) {
      history = history.append(format.readChange(history, reader));
    }
    return history.advanceTo(reader.readVarLong());
  }

  private void writeBaseline(HistoryBaseline baseline, ByteWriter writer, Runnable afterElement) {
    writer.writeVarLong(baseline.index());
    baseline.schemaPosition().encode(writer);
    writer.writeVarLong(baseline.lastReplacedIndex());
    writer.writeVarLong(baseline.nextTableId());
    writer.writeMap(
        baseline.versions(),
        (version, output) -> {
          version.position().encode(output);
          writeVersion(version, output);
          afterElement.run();
        });
    writer.writeMap(baseline.changePositions(), LogPosition::encode);
  }

  private HistoryBaseline readBaseline(ByteReader reader) {
    return new HistoryBaseline(
        reader.readVarLong(),
        LogPosition.decode(reader),
        reader.readVarLong(),
        reader.readVarLong(),
        readMap(reader, input -> readVersion(LogPosition.decode(input), input)),
        readMap(reader, LogPosition::decode));
  }

  private static <V> Map<String, V> readMap(
      ByteReader reader, Function<ByteReader, V> valueDecoder) {
    Map<String, V> map = new HashMap<>();
    for (int remaining = reader.readLength(); remaining > 0; remaining--) {
      map.put(reader.readString().intern(), valueDecoder.apply(reader));
    }
    return map;
  }

  private void writeChange(SavedChange change, ByteWriter writer) {
    change.position().encode(writer);
    writer.writeString(change.changeId());
    writer.writeString(change.ddl());
    writer.writeNullableString(change.rolloutId());
    writer.writeList(
        change.tables(),
        (table, output) -> {
          output.writeString(table.name());
          output.writeNullable(table.after(), this::writeVersion);
          output.writeNullableString(table.sourceName());
          output.writeList(table.fillValues(), FillValue::encode);
        });
  }

  private SavedChange readChange(SchemaHistory history, ByteReader reader) {
    LogPosition position = LogPosition.decode(reader);
    if (position.index() <= history.knownIndex()) {
      throw new MalformedDataException(
          "change at " + position + " is not after index " + history.knownIndex());
    }
    return new SavedChange(
        position,
        reader.readString(),
        reader.readString(),
        readNullableName(reader),
        reader.readList(input -> {
          String name = input.readString().intern();
          return new TableTransition(
              name,
              history.findCurrent(name),
              input.readNullable(_ -> readVersion(position, input)),
              readNullableName(input),
              input.readList(FillValue::decode));
        }));
  }

  private static @Nullable String readNullableName(ByteReader reader) {
    return reader.readNullable(input -> input.readString().intern());
  }

  private void writeVersion(TableVersion version, ByteWriter writer) {
    writer.writeVarLong(version.tableId());
    writer.writeVarInt(version.nextColumnId());
    dictionary.encodeDefinition(version.definition(), writer);
  }

  private TableVersion readVersion(LogPosition position, ByteReader reader) {
    return new TableVersion(
        reader.readVarLong(), position, reader.readVarInt(), dictionary.decodeDefinition(reader));
  }
}
