package io.schemalog.kafka.sink;

import static io.schemalog.kafka.sink.SinkColumns.altersValues;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnDefault;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.TypeKind;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the records of all shards have said about one field of a topic. A sink creates its column
 * from whichever record it reads first, so every record must suit every other.
 *
 * @param type no record's type rounds it, and it rounds none; null before the first record
 * @param replacedType the one before the operator last accepted a change, which shards can still
 *     have
 * @param limits the lengths that a sink's text column can have
 * @param hasUnlimitedText whether a record has stated no length
 * @param fill what a sink that adds the column gives its rows: {@link #NULL_FILL}, {@link
 *     #MIXED_FILL}, or {@code =} and a literal; null until a shard sends the field or relies on
 *     that
 */
record SinkField(
    @Nullable ColumnType type,
    @Nullable ColumnType replacedType,
    List<TextLimit> limits,
    boolean hasUnlimitedText,
    @Nullable String fill) {
  static final SinkField UNSENT = new SinkField(null, null, List.of(), false, null);

  static final String NULL_FILL = "";

  /** It depends on the sink, or on the record that it reads first. */
  static final String MIXED_FILL = "?";

  boolean hasMixedFill() {
    return MIXED_FILL.equals(fill);
  }

  /**
   * Returns {@code column} as records must describe it, or null if a sink could alter the values of
   * one shard whatever they say. Another type in the key would change the serialized keys.
   */
  @Nullable Column findRecordColumn(Column column, boolean isInKey) {
    if (type == null) {
      return column;
    }
    ColumnType recordType = column.type();
    if (altersValues(type, recordType)) {
      return null;
    } else if (altersValues(recordType, type)) {
      ColumnType common = isInKey ? null : SinkColumns.findCommonType(recordType, type);
      return common == null ? null : widenColumn(column, common);
    }
    TextLimit limit = isInKey ? null : TextLimit.findStated(column);
    if (limit == null || (!hasUnlimitedText && limits.contains(limit))) {
      return column;
    }
    return column.withType(
        hasUnlimitedText
            ? ColumnType.of(TypeKind.LONGTEXT)
            : limits.stream().reduce(limit, TextLimit::mergeWith).toType());
  }

  /** Returns this field once a record has described it as {@code column}. */
  SinkField withRecord(Column column, boolean isInKey) {
    ColumnType merged = type == null ? column.type() : SinkColumns.mergeLabels(type, column.type());
    boolean statesLimit = !isInKey && TextLimit.findStated(column) != null;
    SinkField field =
        new SinkField(merged, replacedType, limits, hasUnlimitedText || !statesLimit, fill);
    // An operator widens a limited column to the lengths that its source declares.
    return (statesLimit || !limits.isEmpty()
            ? field.withLimit(TextLimit.findDeclared(column.type()))
            : field)
        .withFill(column);
  }

  /** Returns this field if a sink may have been created from {@code column}, a former version. */
  SinkField withFormerRecord(Column column, boolean isInKey) {
    SinkField field = withRecord(column, isInKey);
    ColumnType narrowest =
        type == null || (altersValues(column.type(), type) && !altersValues(type, column.type()))
            ? column.type()
            : type;
    return new SinkField(narrowest, replacedType, field.limits, field.hasUnlimitedText, field.fill);
  }

  SinkField withLimit(@Nullable TextLimit limit) {
    return limit == null || limits.contains(limit)
        ? this
        : new SinkField(
            type,
            replacedType,
            Stream.concat(limits.stream(), Stream.of(limit)).toList(),
            hasUnlimitedText,
            fill);
  }

  /** Returns this field once a sink may have added its column as {@code column}. */
  SinkField withFill(Column column) {
    if (column.nullable() || !(column.defaultValue() instanceof ColumnDefault.Literal literal)) {
      return withFill(NULL_FILL);
    }
    return withFill(SinkColumns.isFilledBySink(column) ? "=" + literal.value() : MIXED_FILL);
  }

  SinkField withFill(String value) {
    String merged = fill == null || fill.equals(value) ? value : MIXED_FILL;
    return new SinkField(type, replacedType, limits, hasUnlimitedText, merged);
  }

  /** Returns this field once the operator has given the sinks a column that holds {@code held}. */
  SinkField withAcceptedType(ColumnType held) {
    SinkField field = withAcceptedLength(held);
    return held.equals(type)
        ? field
        : new SinkField(held, type, field.limits, hasUnlimitedText, fill);
  }

  SinkField withAcceptedLength(ColumnType held) {
    List<TextLimit> sufficient = limits.stream().filter(limit -> limit.holdsType(held)).toList();
    return sufficient.equals(limits)
        ? this
        : new SinkField(type, replacedType, sufficient, hasUnlimitedText, fill)
            .withLimit(TextLimit.findDeclared(held));
  }

  void encode(ByteWriter writer) {
    writer.writeNullable(type, ColumnType::encode);
    writer.writeNullable(replacedType, ColumnType::encode);
    writer.writeList(limits, TextLimit::encode);
    writer.writeBoolean(hasUnlimitedText);
    writer.writeNullableString(fill);
  }

  static SinkField decode(ByteReader reader) {
    return new SinkField(
        reader.readNullable(ColumnType::decode),
        reader.readNullable(ColumnType::decode),
        reader.readList(TextLimit::decode),
        reader.readBoolean(),
        reader.readNullableString());
  }

  private static Column widenColumn(Column column, ColumnType common) {
    Column widened = column.withType(common);
    return column.defaultValue() instanceof ColumnDefault.Literal literal
        ? widened.withDefault(
            new ColumnDefault.Literal(SinkColumns.widenValue(literal.value(), common)))
        : widened;
  }
}
