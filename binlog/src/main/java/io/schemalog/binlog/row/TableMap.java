package io.schemalog.binlog.row;

import io.schemalog.binlog.event.EventReader;
import io.schemalog.binlog.source.ServerFacts;
import io.schemalog.binlog.source.TextDecoder;
import io.schemalog.binlog.source.UnfollowableException;
import io.schemalog.catalog.Collation;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TypeKind;
import io.schemalog.catalog.value.CharacterSets;
import io.schemalog.codec.MalformedDataException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** MySQL's own description of the table that row events belong to, with full metadata. */
public final class TableMap {
  // The optional metadata fields.
  private static final int SIGNEDNESS = 1;
  private static final int DEFAULT_COLLATION = 2;
  private static final int COLLATIONS = 3;
  private static final int NAMES = 4;
  private static final int SET_LABELS = 5;
  private static final int ENUM_LABELS = 6;
  private static final int SPATIAL_TYPES = 7;
  private static final int KEY = 8;
  private static final int KEY_WITH_PREFIXES = 9;
  private static final int DEFAULT_LABEL_COLLATION = 10;
  private static final int LABEL_COLLATIONS = 11;
  private static final int VISIBILITY = 12;
  private static final int VECTOR_DIMENSIONS = 13;

  private static final List<String> SPATIAL_NAMES =
      List.of(
          "geometry",
          "point",
          "linestring",
          "polygon",
          "multipoint",
          "multilinestring",
          "multipolygon",
          "geomcollection");
  private static final List<TypeKind> TEXT_KINDS =
      List.of(TypeKind.TINYTEXT, TypeKind.TEXT, TypeKind.MEDIUMTEXT, TypeKind.LONGTEXT);
  private static final List<TypeKind> BLOB_KINDS =
      List.of(TypeKind.TINYBLOB, TypeKind.BLOB, TypeKind.MEDIUMBLOB, TypeKind.LONGBLOB);

  private final ServerFacts server;
  private final Map<Integer, EventReader> fields = new HashMap<>();
  private final EventReader metadata;
  private final IntSupplier signs;
  private final IntSupplier collations;
  private final IntSupplier labelCollations;
  private final List<MappedColumn> columns = new ArrayList<>();
  private final List<Integer> keyOrdinals = new ArrayList<>();

  /** Parses the part of an event's {@code body} after the table's name. */
  public TableMap(EventReader body, ServerFacts server) throws UnfollowableException {
    this.server = server;
    byte[] typeCodes = body.readRaw(body.readPackedSize());
    metadata = body.readSlice(body.readPackedSize());
    byte[] nullBits = body.readRaw(Math.ceilDiv(typeCodes.length, Byte.SIZE));
    while (body.remaining() > 0) {
      fields.put(body.readByte(), body.readSlice(body.readPackedSize()));
    }
    if (!fields.containsKey(NAMES)) {
      throw new UnfollowableException(
          "its table map has no names; binlog_row_metadata must be FULL");
    }
    signs = iterateBits(SIGNEDNESS);
    collations = iterateCollations(DEFAULT_COLLATION, COLLATIONS);
    labelCollations = iterateCollations(DEFAULT_LABEL_COLLATION, LABEL_COLLATIONS);
    IntSupplier visibility = iterateBits(VISIBILITY);
    for (int ordinal = 0; ordinal < typeCodes.length; ordinal++) {
      columns.add(
          new MappedColumn(
              getField(NAMES).readString(getField(NAMES).readPackedSize()),
              readType(typeCodes[ordinal] & 0xFF),
              (nullBits[ordinal >> 3] >> (ordinal & 7) & 1) != 0,
              visibility.getAsInt() == 0));
    }
    while (getField(KEY).remaining() > 0) {
      keyOrdinals.add(getField(KEY).readPackedSize());
    }
    for (EventReader key = getField(KEY_WITH_PREFIXES); key.remaining() > 0; key.readPackedSize()) {
      keyOrdinals.add(key.readPackedSize());
    }
  }

  FieldDecoder[] createDecoders() {
    return columns.stream()
        .map(column -> new FieldDecoder(column, server))
        .toArray(FieldDecoder[]::new);
  }

  RowLayout createLayout() {
    return new RowLayout(
        columns.stream().filter(column -> !column.isHidden()).map(TableMap::createField).toList());
  }

  private static RowLayout.Field createField(MappedColumn column) {
    ColumnType type = column.type();
    Collation collation = type.collation();
    String limits = List.of(type.kind(), type.length(), type.scale(), type.unsigned()).toString();
    return collation == null
        ? new RowLayout.Field(column.name(), limits, List.of(), "")
        : new RowLayout.Field(column.name(), limits, type.labels(), collation.charset());
  }

  List<String> listNames() {
    return columns.stream().map(MappedColumn::name).toList();
  }

  /** Returns where this map differs from {@code definition}, or null. */
  public @Nullable String findContradiction(TableDefinition definition) {
    List<MappedColumn> logged =
        columns.stream().filter(column -> !column.isHidden()).map(MappedColumn::normalize).toList();
    List<MappedColumn> expected =
        definition.columns().stream().map(MappedColumn::describe).toList();
    for (int ordinal = 0; ordinal < Math.max(logged.size(), expected.size()); ordinal++) {
      Object loggedColumn = ordinal < logged.size() ? logged.get(ordinal) : "absent";
      Object expectedColumn = ordinal < expected.size() ? expected.get(ordinal) : "absent";
      if (!loggedColumn.equals(expectedColumn)) {
        return describeDifference("column " + (ordinal + 1), loggedColumn, expectedColumn);
      }
    }
    // The key's ordinals can count hidden columns that the map omits.
    if (definition.indexes().stream()
        .flatMap(index -> index.parts().stream())
        .anyMatch(part -> part.expression() != null)) {
      return null;
    }
    List<String> loggedKey =
        keyOrdinals.stream().map(ordinal -> columns.get(ordinal).name()).toList();
    List<String> expectedKey =
        definition.primaryKeyOrdinals().stream()
            .map(ordinal -> expected.get(ordinal).name())
            .toList();
    // Without a primary key, MySQL logs a unique key whose columns are NOT NULL.
    List<Integer> loggedIds =
        loggedKey.stream()
            .map(definition::findColumn)
            .map(column -> column == null ? 0 : column.id())
            .toList();
    boolean isUniqueKey =
        definition.indexes().stream()
            .anyMatch(index ->
                index.isUnique()
                    && index.parts().stream()
                        .map(part -> part.columnId())
                        .toList()
                        .equals(loggedIds));
    if (!loggedKey.equals(expectedKey) && !(expectedKey.isEmpty() && isUniqueKey)) {
      return describeDifference("the primary key", loggedKey, expectedKey);
    }
    return null;
  }

  private static String describeDifference(String subject, Object logged, Object expected) {
    return "%s is %s in MySQL and %s in the history".formatted(subject, logged, expected);
  }

  private ColumnType readType(int code) {
    return switch (code) {
      case 1 -> createNumeric(TypeKind.TINYINT, 0, 0);
      case 2 -> createNumeric(TypeKind.SMALLINT, 0, 0);
      case 9 -> createNumeric(TypeKind.MEDIUMINT, 0, 0);
      case 3 -> createNumeric(TypeKind.INT, 0, 0);
      case 8 -> createNumeric(TypeKind.BIGINT, 0, 0);
      case 4, 5 -> createNumeric(metadata.readByte() == 4 ? TypeKind.FLOAT : TypeKind.DOUBLE, 0, 0);
      case 246 -> createNumeric(TypeKind.DECIMAL, metadata.readByte(), metadata.readByte());
      case 13 -> createNumeric(TypeKind.YEAR, 0, 0).withUnsigned(false);
      case 16 ->
          ColumnType.of(TypeKind.BIT, metadata.readByte() + Byte.SIZE * metadata.readByte(), 0);
      case 10 -> ColumnType.of(TypeKind.DATE);
      case 17 -> ColumnType.of(TypeKind.TIMESTAMP, 0, metadata.readByte());
      case 18 -> ColumnType.of(TypeKind.DATETIME, 0, metadata.readByte());
      case 19 -> ColumnType.of(TypeKind.TIME, 0, metadata.readByte());
      case 15 -> createString(TypeKind.VARCHAR, TypeKind.VARBINARY, metadata.readSize(2));
      case 254 -> readFixedStringType();
      case 252 -> {
        int index = metadata.readByte() - 1;
        yield createString(TEXT_KINDS.get(index), BLOB_KINDS.get(index), 0);
      }
      case 245 -> {
        metadata.skip(1);
        yield ColumnType.of(TypeKind.JSON);
      }
      case 242 -> {
        metadata.skip(1);
        // MySQL lists it among the character columns.
        var _ = collations.getAsInt();
        long dimensionCount = getField(VECTOR_DIMENSIONS).readPackedLong();
        yield ColumnType.of(
            TypeKind.VECTOR, dimensionCount > Integer.MAX_VALUE ? 0 : (int) dimensionCount, 0);
      }
      case 255 -> {
        metadata.skip(1);
        String name = SPATIAL_NAMES.get(getField(SPATIAL_TYPES).readPackedSize());
        yield new ColumnType(TypeKind.SPATIAL, 0, 0, false, false, null, List.of(name));
      }
      case 20 -> readArrayType();
      default -> throw new MalformedDataException("unknown column type code " + code);
    };
  }

  /** The hidden column of a multi-valued index holds JSON, and describes its elements. */
  private ColumnType readArrayType() {
    metadata.skip(
        switch (metadata.readByte()) {
          case 15 -> 3;
          case 246 -> 2;
          case 17, 18, 19 -> 1;
          default -> 0;
        });
    return ColumnType.of(TypeKind.JSON);
  }

  /** CHAR, ENUM and SET share a code. The first byte holds the real one, and two length bits. */
  private ColumnType readFixedStringType() {
    int first = metadata.readByte();
    int byteLength = metadata.readByte() | (~first & 0x30) << 4;
    if (first != 247 && first != 248) {
      return createString(TypeKind.CHAR, TypeKind.BINARY, byteLength);
    }
    Collation collation = server.getCollation(labelCollations.getAsInt());
    TextDecoder decoder = server.getTextDecoder(collation);
    EventReader field = getField(first == 247 ? ENUM_LABELS : SET_LABELS);
    List<String> labels = new ArrayList<>();
    for (int count = field.readPackedSize(); count > 0; count--) {
      String label =
          CharacterSets.decode(decoder.toUtf8(field.readRaw(field.readPackedSize())), "utf8mb4");
      if (label == null) {
        throw new MalformedDataException("an ENUM or SET label is not valid utf8mb4");
      }
      labels.add(label);
    }
    return new ColumnType(
        first == 247 ? TypeKind.ENUM : TypeKind.SET, 0, 0, false, false, collation, labels);
  }

  private ColumnType createNumeric(TypeKind kind, int length, int scale) {
    return ColumnType.of(kind, length, scale).withUnsigned(signs.getAsInt() != 0);
  }

  private ColumnType createString(TypeKind textKind, TypeKind binaryKind, int byteLength) {
    Collation collation = server.getCollation(collations.getAsInt());
    return collation.equals(Collation.BINARY)
        ? ColumnType.of(binaryKind, byteLength, 0)
        : ColumnType.of(textKind, byteLength / collation.maxBytesPerCharacter(), 0)
            .withCollation(collation);
  }

  /** Bits are in order from the most significant. */
  private IntSupplier iterateBits(int fieldType) {
    byte[] bits = getField(fieldType).readRaw(getField(fieldType).remaining());
    int[] index = {0};
    return () -> bits[index[0] >> 3] >> (7 - (index[0]++ & 7)) & 1;
  }

  /** MySQL writes either each column's collation, or a default and the exceptions by index. */
  private IntSupplier iterateCollations(int defaultFieldType, int listFieldType) {
    EventReader field = getField(defaultFieldType);
    if (field.remaining() == 0) {
      return getField(listFieldType)::readPackedSize;
    }
    int defaultId = field.readPackedSize();
    Map<Integer, Integer> exceptions = new HashMap<>();
    while (field.remaining() > 0) {
      exceptions.put(field.readPackedSize(), field.readPackedSize());
    }
    int[] index = {0};
    return () -> exceptions.getOrDefault(index[0]++, defaultId);
  }

  private EventReader getField(int type) {
    return fields.computeIfAbsent(type, _ -> new EventReader(new byte[0], 0, 0));
  }
}
