package io.schemalog.mysql.query;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.Fingerprint;
import io.schemalog.catalog.IndexDefinition;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.codec.ByteWriter;
import java.util.List;

/**
 * Identifies what a plan can use of a definition: the columns, their order, types and collations,
 * and the unique keys. It is equal for the history's definition and for {@code SHOW CREATE TABLE},
 * so it omits what MySQL shows inexactly: expressions, defaults and the text of labels.
 */
public final class GuardFingerprint {
  private GuardFingerprint() {}

  public static Fingerprint compute(TableDefinition definition) {
    ByteWriter writer = new ByteWriter(512);
    writer.writeList(definition.columns(), GuardFingerprint::encodeColumn);
    List<String> keys =
        definition.indexes().stream()
            .filter(index ->
                index.kind() == IndexDefinition.Kind.PRIMARY
                    || index.kind() == IndexDefinition.Kind.UNIQUE)
            .map(index ->
                index.parts().stream()
                    .map(part -> definition.findOrdinalById(part.columnId()))
                    .toList()
                    .toString())
            .sorted()
            .toList();
    writer.writeList(keys, (key, target) -> target.writeString(key));
    return Fingerprint.digest(writer.toByteArray());
  }

  private static void encodeColumn(Column column, ByteWriter writer) {
    ColumnType type = column.type();
    writer.writeString(column.name());
    writer.writeVarInt(type.kind().ordinal());
    writer.writeVarInt(type.length());
    writer.writeVarInt(type.scale());
    writer.writeVarInt(type.labels().size());
    writer.writeString(type.collation() == null ? "" : type.collation().name());
    writer.writeBoolean(type.unsigned());
    writer.writeBoolean(column.nullable());
    writer.writeBoolean(column.autoIncrement());
    writer.writeBoolean(column.generation() != null);
    writer.writeBoolean(column.invisible());
  }
}
