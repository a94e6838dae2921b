package io.schemalog.catalog.history;

import io.schemalog.catalog.DefinitionDictionary;
import io.schemalog.catalog.FillValue;
import io.schemalog.catalog.LogPosition;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import java.util.Collection;
import java.util.List;

/** Encodes changes that need not be consecutive, so each has the versions before and after it. */
public final class SavedChangeFormat {
  private SavedChangeFormat() {}

  public static void encode(Collection<SavedChange> changes, ByteWriter writer) {
    DefinitionDictionary dictionary = new DefinitionDictionary();
    writer.writeList(
        changes,
        (change, _) -> {
          change.position().encode(writer);
          writer.writeString(change.changeId());
          writer.writeString(change.ddl());
          writer.writeNullableString(change.rolloutId());
          writer.writeList(change.tables(), (table, _) -> encodeTable(table, dictionary, writer));
        });
  }

  public static List<SavedChange> decode(ByteReader reader) {
    DefinitionDictionary dictionary = new DefinitionDictionary();
    return reader.readList(_ ->
        new SavedChange(
            LogPosition.decode(reader),
            reader.readString(),
            reader.readString(),
            reader.readNullableString(),
            reader.readList(_ -> decodeTable(dictionary, reader))));
  }

  private static void encodeTable(
      TableTransition table, DefinitionDictionary dictionary, ByteWriter writer) {
    writer.writeString(table.name());
    writer.writeNullable(table.before(), dictionary::encode);
    writer.writeNullable(table.after(), dictionary::encode);
    writer.writeNullableString(table.sourceName());
    writer.writeList(table.fillValues(), FillValue::encode);
  }

  private static TableTransition decodeTable(DefinitionDictionary dictionary, ByteReader reader) {
    return new TableTransition(
        reader.readString(),
        reader.readNullable(dictionary::decode),
        reader.readNullable(dictionary::decode),
        reader.readNullableString(),
        reader.readList(FillValue::decode));
  }
}
