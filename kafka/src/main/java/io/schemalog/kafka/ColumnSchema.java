package io.schemalog.kafka;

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
import java.util.Arrays;
import java.util.function.UnaryOperator;
import org.apache.kafka.connect.data.Decimal;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.SchemaBuilder;
import org.jspecify.annotations.Nullable;

/**
 * A column's Connect schema and values, with the logical types of Debezium's MySQL connector.
 *
 * <p>Only a {@code NOT NULL} column has its default in the schema, since converters replace null by
 * the default. Every column outside the key is optional: during a rollout, a sink that has added it
 * still receives rows without it from other shards.
 */
final class ColumnSchema {
  private static final int MILLISECOND_DIGITS = 3;

  private record Mapping(SchemaBuilder builder, UnaryOperator<Object> converter) {}

  final Schema schema;
  private final ColumnType type;
  private final UnaryOperator<Object> converter;

  ColumnSchema(Column column, boolean isInKey) {
    type = column.type();
    Mapping mapping = createMapping(type);
    converter = mapping.converter();
    // Converters and sinks do not agree on how a binary default is encoded.
    if (!isInKey
        && !column.nullable()
        && column.defaultValue() instanceof ColumnDefault.Literal literal
        && type.family() != TypeKind.Family.BYTES
        && type.family() != TypeKind.Family.BIT
        && !isZeroDate(literal.value())) {
      mapping.builder().defaultValue(converter.apply(literal.value()));
    }
    if (!isInKey) {
      mapping.builder().optional();
    }
    schema = mapping.builder().build();
  }

  /**
   * As in Debezium, one of MySQL's zero dates becomes null, or the epoch where null cannot stand.
   */
  @Nullable Object convert(@Nullable Object value) {
    if (value == null
        || (isZeroDate(value) && schema.isOptional() && schema.defaultValue() == null)) {
      return null;
    }
    if (isZeroDate(value)) {
      return converter.apply(
          type.kind() == TypeKind.DATE ? LocalDate.EPOCH : LocalDate.EPOCH.atStartOfDay());
    }
    return converter.apply(value);
  }

  private boolean isZeroDate(Object value) {
    return value instanceof String
        && (type.family() == TypeKind.Family.DATE || type.family() == TypeKind.Family.DATETIME);
  }

  private static Mapping createMapping(ColumnType type) {
    return switch (type.family()) {
      case INTEGER -> createIntegerMapping(type);
      case DECIMAL -> createDecimalMapping(type.length(), type.scale());
      case FLOAT -> new Mapping(SchemaBuilder.float32(), value -> value);
      case DOUBLE -> new Mapping(SchemaBuilder.float64(), value -> value);
      case BIT -> createBitMapping(type.length());
      case STRING -> new Mapping(SchemaBuilder.string(), value -> value);
      case BYTES -> new Mapping(SchemaBuilder.bytes(), value -> value);
      case JSON ->
          new Mapping(SchemaBuilder.string().name("io.debezium.data.Json"), value -> value);
      case ENUM, SET ->
          new Mapping(
              SchemaBuilder.string()
                  .name(
                      type.kind() == TypeKind.ENUM
                          ? "io.debezium.data.Enum"
                          : "io.debezium.data.EnumSet")
                  .parameter("allowed", String.join(",", type.labels())),
              value -> value);
      case YEAR ->
          new Mapping(
              SchemaBuilder.int32().name("io.debezium.time.Year"),
              value -> ((Number) value).intValue());
      case DATE ->
          new Mapping(
              SchemaBuilder.int32().name("io.debezium.time.Date"),
              value -> (int) ((LocalDate) value).toEpochDay());
      case TIME ->
          new Mapping(
              SchemaBuilder.int64().name("io.debezium.time.MicroTime"),
              value -> Values.toMicros((Duration) value));
      case DATETIME -> createDateTimeMapping(type);
    };
  }

  /** An unsigned type takes the next wider signed one. */
  private static Mapping createIntegerMapping(ColumnType type) {
    int byteCount = type.kind().width() + (type.unsigned() ? 1 : 0);
    if (byteCount <= Short.BYTES) {
      return new Mapping(SchemaBuilder.int16(), value -> ((Number) value).shortValue());
    }
    if (byteCount <= Integer.BYTES) {
      return new Mapping(SchemaBuilder.int32(), value -> ((Number) value).intValue());
    }
    return byteCount <= Long.BYTES
        ? new Mapping(SchemaBuilder.int64(), value -> value)
        : createDecimalMapping(20, 0);
  }

  private static Mapping createDecimalMapping(int precision, int scale) {
    return new Mapping(
        Decimal.builder(scale).parameter("connect.decimal.precision", Integer.toString(precision)),
        value -> value instanceof Long number ? BigDecimal.valueOf(number) : value);
  }

  private static Mapping createBitMapping(int bitCount) {
    if (bitCount == 1) {
      return new Mapping(SchemaBuilder.bool(), value -> ((Number) value).longValue() != 0);
    }
    return new Mapping(
        SchemaBuilder.bytes()
            .name("io.debezium.data.Bits")
            .parameter("length", Integer.toString(bitCount)),
        value -> {
          ByteBuffer bits =
              ByteBuffer.allocate(Long.BYTES)
                  .order(ByteOrder.LITTLE_ENDIAN)
                  .putLong(((Number) value).longValue());
          return Arrays.copyOf(bits.array(), Math.ceilDiv(bitCount, Byte.SIZE));
        });
  }

  private static Mapping createDateTimeMapping(ColumnType type) {
    if (type.kind() == TypeKind.TIMESTAMP) {
      return new Mapping(
          SchemaBuilder.string().name("io.debezium.time.ZonedTimestamp"),
          value -> ((LocalDateTime) value).toInstant(ZoneOffset.UTC).toString());
    }
    return type.scale() <= MILLISECOND_DIGITS
        ? new Mapping(
            SchemaBuilder.int64().name("io.debezium.time.Timestamp"),
            value -> ((LocalDateTime) value).toInstant(ZoneOffset.UTC).toEpochMilli())
        : new Mapping(
            SchemaBuilder.int64().name("io.debezium.time.MicroTimestamp"),
            value -> Values.toEpochMicros((LocalDateTime) value));
  }
}
