package io.schemalog.mysql.server;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.Fingerprint;
import io.schemalog.catalog.TypeKind;
import io.schemalog.catalog.identity.Lineages;
import io.schemalog.catalog.row.RowCursor;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.mysql.wire.PacketWriter;
import java.util.BitSet;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The columns of a result set with their encoded definitions. Immutable, and independent of the
 * table's name, so that every execution of a plan can share one.
 */
public final class ResultLayout {
  private static final byte[] CATALOG_NAME = {'d', 'e', 'f'};
  private static final byte[] NO_TABLE_PREFIX =
      encodePrefix(ResultTable.NONE, CharacterSet.UTF8MB4);
  private static final byte[] PARAMETER_DEFINITION =
      ResultField.of("?", ColumnType.of(TypeKind.VARBINARY)).encode(CharacterSet.UTF8MB4);

  private static final byte[] INTEGER_PARAMETER_DEFINITION =
      ResultField.of("?", ColumnType.BIGINT).encode(CharacterSet.UTF8MB4);

  private final List<ResultField> fields;
  private final List<String> names;
  private final List<ColumnType> types;

  /** For each column, whether it has a table, and the rest of its definition. */
  private final byte[] utf8Definitions;

  /** Computed at its first use, by any thread. */
  private @Nullable Fingerprint namesDigest;

  public ResultLayout(List<ResultField> fields) {
    this.fields = List.copyOf(fields);
    this.names = fields.stream().map(ResultField::name).toList();
    this.types = fields.stream().map(ResultField::type).toList();
    this.utf8Definitions = encodeDefinitions(CharacterSet.UTF8MB4);
  }

  public List<String> getNames() {
    return names;
  }

  public List<ColumnType> getTypes() {
    return types;
  }

  /** Returns whether the names of {@code other} would label the same columns in this layout. */
  public boolean hasSameColumns(ResultLayout other) {
    return names.equals(other.names)
        || (names.size() == other.names.size()
            && IntStream.range(0, names.size())
                .allMatch(index -> isSameColumn(index, other, index)));
  }

  /** Returns the columns that {@code other} has too, in its order. */
  public ResultLayout projectColumns(ResultLayout other) {
    return new ResultLayout(findCommonOrdinals(other).stream().map(fields::get).toList());
  }

  /** Converts {@code rows}, as {@link ClientConnection#sendRows} takes them, to those columns. */
  public byte[] projectRows(ResultLayout other, byte[] rows) {
    Set<Integer> ordinals = findCommonOrdinals(other);
    ByteReader reader = new ByteReader(rows);
    ByteWriter writer = new ByteWriter(rows.length);
    ByteWriter projected = new ByteWriter();
    RowCursor row = new RowCursor();
    while (reader.remaining() > 0) {
      int length = reader.readLength();
      row.reset(rows, reader.skip(length), length);
      projected.clear();
      ordinals.forEach(ordinal -> row.seek(ordinal).copyField(projected));
      writer.writeVarInt(projected.size());
      writer.writeRaw(projected.array(), 0, projected.size());
    }
    return writer.finish();
  }

  private Set<Integer> findCommonOrdinals(ResultLayout other) {
    Set<Integer> ordinals = new LinkedHashSet<>();
    IntStream.range(0, other.names.size())
        .forEach(otherIndex ->
            IntStream.range(0, names.size())
                .filter(
                    index -> !ordinals.contains(index) && isSameColumn(index, other, otherIndex))
                .findFirst()
                .ifPresent(ordinals::add));
    return ordinals;
  }

  /**
   * A renamed column is the same, unless one of its names is another column's in the other layout.
   */
  private boolean isSameColumn(int index, ResultLayout other, int otherIndex) {
    Column column = fields.get(index).source();
    Column otherColumn = other.fields.get(otherIndex).source();
    if (column == null || otherColumn == null) {
      return column == null && otherColumn == null;
    }
    String name = names.get(index);
    String otherName = other.names.get(otherIndex);
    return name.equals(otherName)
        || (!names.contains(otherName)
            && !other.names.contains(name)
            && (column.sharesNameWith(otherColumn)
                || !Collections.disjoint(
                    Lineages.listNames(column), Lineages.listNames(otherColumn))));
  }

  /** Digests the names, except those of expressions, which vary with their literals. */
  public long computeColumnNamesDigest() {
    ByteWriter writer = new ByteWriter(256);
    fields.forEach(field -> writer.writeString(field.source() == null ? "" : field.name()));
    return Fingerprint.digest(writer.toByteArray()).low();
  }

  Fingerprint getNamesDigest() {
    Fingerprint digest = namesDigest;
    if (digest == null) {
      ByteWriter writer = new ByteWriter(256);
      names.forEach(writer::writeString);
      digest = Fingerprint.digest(writer.toByteArray());
      namesDigest = digest;
    }
    return digest;
  }

  static void writeParameters(PacketWriter writer, int parameterCount, BitSet integerParameters) {
    for (int index = 0; index < parameterCount; index++) {
      writer
          .beginPacket()
          .writeBytes(NO_TABLE_PREFIX)
          .writeBytes(
              integerParameters.get(index) ? INTEGER_PARAMETER_DEFINITION : PARAMETER_DEFINITION)
          .endPacket();
    }
  }

  void writeDefinitions(PacketWriter writer, CharacterSet characterSet, ResultTable table) {
    ByteReader definitions =
        new ByteReader(
            characterSet == CharacterSet.UTF8MB4
                ? utf8Definitions
                : encodeDefinitions(characterSet));
    byte[] tablePrefix = encodePrefix(table, characterSet);
    while (definitions.remaining() > 0) {
      writer.beginPacket().writeBytes(definitions.readBoolean() ? tablePrefix : NO_TABLE_PREFIX);
      int length = definitions.readVarInt();
      writer.writeBytes(definitions.array(), definitions.skip(length), length).endPacket();
    }
  }

  private byte[] encodeDefinitions(CharacterSet characterSet) {
    ByteWriter writer = new ByteWriter(32 * fields.size());
    for (ResultField field : fields) {
      writer.writeBoolean(field.source() != null);
      writer.writeBytes(field.encode(characterSet));
    }
    return writer.toByteArray();
  }

  private static byte[] encodePrefix(ResultTable table, CharacterSet characterSet) {
    return new PacketWriter(64)
        .writeLengthEncodedBytes(CATALOG_NAME)
        .writeLengthEncodedBytes(characterSet.encode(table.databaseName()))
        .writeLengthEncodedBytes(characterSet.encode(table.alias()))
        .writeLengthEncodedBytes(characterSet.encode(table.name()))
        .toByteArray();
  }
}
