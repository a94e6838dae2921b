package io.schemalog.kafka.record;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnDefault;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.TypeKind;
import io.schemalog.catalog.Values;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.apache.kafka.connect.data.Decimal;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.SchemaBuilder;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.errors.DataException;
import org.jspecify.annotations.Nullable;

/** The Connect schema of one column, and the conversion of its {@link Values}. Immutable. */
final class ColumnSchema {
  private static final int UNSIGNED_BIGINT_DIGITS = 20;
  private static final int MILLISECOND_DIGITS = 3;

  private static final Pattern ZERO_DATE = Pattern.compile("[-0 T:.Z]+");

  private final Column column;
  private final boolean replacesInvalidDates;
  private final Schema schema;
  private final UnaryOperator<Object> converter;

  private record Mapping(SchemaBuilder builder, UnaryOperator<Object> converter) {}

  /**
   * Every column outside the key is optional: during a rollout, a sink that has added it still
   * receives rows without it from other shards.
   */
  ColumnSchema(Column column, boolean isInKey, boolean replacesInvalidDates) {
    this.replacesInvalidDates = replacesInvalidDates;
    this.column = column;
    ColumnType type = column.type();
    Mapping mapping = mapType(type, !isInKey);
    converter = mapping.converter();
    SchemaBuilder builder = isInKey ? mapping.builder() : mapping.builder().optional();
    // Connect substitutes a field's default for null, so a field that can be null must have none.
    // Converters and sinks do not agree on how a binary default is encoded.
    if (!isInKey
        && !column.nullable()
        && (replacesInvalidDates || !isDate())
        && column.defaultValue() instanceof ColumnDefault.Literal literal
        && type.family() != TypeKind.Family.BYTES
        && type.family() != TypeKind.Family.BIT) {
      builder.defaultValue(convertValue(literal.value()));
      if (type.kind() == TypeKind.CHAR || type.kind() == TypeKind.VARCHAR) {
        // Without these, the JDBC sink creates a LONGTEXT column, and omits its default.
        builder
            .parameter("__debezium.source.column.type", type.kind().name())
            .parameter("__debezium.source.column.length", Integer.toString(type.length()));
      }
    }
    schema = builder.build();
  }

  Schema getSchema() {
    return schema;
  }

  @Nullable Object convertValue(@Nullable Object value) {
    if (value instanceof String text && isDate()) {
      return convertInvalidDate(text);
    }
    return value == null ? null : converter.apply(value);
  }

  private boolean isDate() {
    return column.type().family() == TypeKind.Family.DATE
        || column.type().family() == TypeKind.Family.DATETIME;
  }

  /** MySQL's zero date means none, so it becomes null. No other invalid date has an equivalent. */
  private @Nullable Object convertInvalidDate(String text) {
    if (replacesInvalidDates) {
      return column.nullable()
          ? null
          : converter.apply(
              column.type().family() == TypeKind.Family.DATE
                  ? LocalDate.EPOCH
                  : LocalDate.EPOCH.atStartOfDay());
    }
    if (schema.isOptional() && ZERO_DATE.matcher(text).matches()) {
      return null;
    }
    throw new DataException(
        "column %s has the value %s, which no Connect type holds. With its table in accept.invalid.dates, it becomes null, or 1970-01-01 if the column is NOT NULL."
            .formatted(column.name(), text));
  }

  private static Mapping mapType(ColumnType type, boolean isOptional) {
    return switch (type.family()) {
      case INTEGER -> mapInteger(type);
      case DECIMAL -> mapDecimal(type.length(), type.scale());
      case FLOAT -> new Mapping(SchemaBuilder.float32(), value -> value);
      case DOUBLE -> new Mapping(SchemaBuilder.float64(), value -> value);
      case BIT -> mapBit(type.length());
      case STRING -> new Mapping(SchemaBuilder.string(), value -> value);
      case BYTES ->
          type.kind() == TypeKind.SPATIAL
              ? mapGeometry(isOptional)
              : new Mapping(SchemaBuilder.bytes(), value -> value);
      case JSON -> new Mapping(setName(SchemaBuilder.string(), "data.Json"), value -> value);
      case ENUM -> mapLabels("data.Enum", type);
      case SET -> mapLabels("data.EnumSet", type);
      case YEAR ->
          new Mapping(
              setName(SchemaBuilder.int32(), "time.Year"), value -> ((Number) value).intValue());
      case DATE ->
          new Mapping(
              setName(SchemaBuilder.int32(), "time.Date"),
              value -> (int) ((LocalDate) value).toEpochDay());
      case TIME ->
          new Mapping(
              setName(SchemaBuilder.int64(), "time.MicroTime"),
              value -> TimeUnit.MICROSECONDS.convert((Duration) value));
      case DATETIME -> mapDateTime(type);
    };
  }

  private static Mapping mapInteger(ColumnType type) {
    int bitCount = type.magnitudeBitCount();
    if (bitCount < Short.SIZE) {
      return new Mapping(SchemaBuilder.int16(), value -> ((Number) value).shortValue());
    }
    if (bitCount < Integer.SIZE) {
      return new Mapping(SchemaBuilder.int32(), value -> ((Number) value).intValue());
    }
    return bitCount < Long.SIZE
        ? new Mapping(SchemaBuilder.int64(), value -> value)
        : mapDecimal(UNSIGNED_BIGINT_DIGITS, 0);
  }

  private static Mapping mapDecimal(int precision, int scale) {
    return new Mapping(
        Decimal.builder(scale).parameter("connect.decimal.precision", Integer.toString(precision)),
        value -> value instanceof Long number ? BigDecimal.valueOf(number) : value);
  }

  private static Mapping mapBit(int bitCount) {
    if (bitCount == 1) {
      return new Mapping(SchemaBuilder.bool(), value -> ((Number) value).longValue() != 0);
    }
    return new Mapping(
        setName(SchemaBuilder.bytes(), "data.Bits").parameter("length", Integer.toString(bitCount)),
        value -> {
          ByteBuffer bits = ByteBuffer.allocate(Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
          bits.putLong(((Number) value).longValue());
          return Arrays.copyOf(bits.array(), Math.ceilDiv(bitCount, Byte.SIZE));
        });
  }

  private static Mapping mapLabels(String name, ColumnType type) {
    String allowed =
        String.join(",", type.labels().stream().map(label -> label.replace(",", "\\,")).toList());
    return new Mapping(
        setName(SchemaBuilder.string(), name).parameter("allowed", allowed), value -> value);
  }

  private static Mapping mapDateTime(ColumnType type) {
    if (type.kind() == TypeKind.TIMESTAMP) {
      return new Mapping(
          setName(SchemaBuilder.string(), "time.ZonedTimestamp"),
          value ->
              DateTimeFormatter.ISO_OFFSET_DATE_TIME.format(
                  ((LocalDateTime) value).atOffset(ZoneOffset.UTC)));
    }
    return type.scale() <= MILLISECOND_DIGITS
        ? new Mapping(
            setName(SchemaBuilder.int64(), "time.Timestamp"),
            value -> ((LocalDateTime) value).toInstant(ZoneOffset.UTC).toEpochMilli())
        : new Mapping(
            setName(SchemaBuilder.int64(), "time.MicroTimestamp"),
            value -> Values.toEpochMicros((LocalDateTime) value));
  }

  /** MySQL stores a little-endian SRID, which is 0 for none, followed by well-known binary. */
  private static Mapping mapGeometry(boolean isOptional) {
    SchemaBuilder builder =
        setName(SchemaBuilder.struct(), "data.geometry.Geometry")
            .field("wkb", Schema.BYTES_SCHEMA)
            .field("srid", Schema.OPTIONAL_INT32_SCHEMA);
    Schema schema = (isOptional ? builder.optional() : builder).build();
    return new Mapping(
        builder,
        value -> {
          byte[] stored = (byte[]) value;
          if (stored.length < Integer.BYTES) {
            return new Struct(schema).put("wkb", stored);
          }
          int srid = ByteBuffer.wrap(stored).order(ByteOrder.LITTLE_ENDIAN).getInt();
          return new Struct(schema)
              .put("wkb", Arrays.copyOfRange(stored, Integer.BYTES, stored.length))
              .put("srid", srid == 0 ? null : srid);
        });
  }

  private static SchemaBuilder setName(SchemaBuilder builder, String name) {
    return builder.name("io.debezium." + name).version(1);
  }
}
