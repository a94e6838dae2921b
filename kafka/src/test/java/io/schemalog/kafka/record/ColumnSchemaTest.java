package io.schemalog.kafka.record;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnDefault;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.TypeKind;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.connect.data.ConnectSchema;
import org.apache.kafka.connect.data.Decimal;
import org.apache.kafka.connect.data.Struct;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

final class ColumnSchemaTest {
  private static final LocalDateTime BEFORE_EPOCH = LocalDateTime.parse("1969-12-31T23:59:59.120");
  private static final BigDecimal MAX_UNSIGNED = new BigDecimal("18446744073709551615");

  static Stream<Arguments> listConversions() {
    ColumnType unsignedBigint = ColumnType.BIGINT.withUnsigned(true);
    String bits = "io.debezium.data.Bits";
    String zoned = "io.debezium.time.ZonedTimestamp";
    return Stream.of(
        arguments(ColumnType.of(TypeKind.TINYINT).withUnsigned(true), 255L, null, (short) 255),
        arguments(ColumnType.of(TypeKind.SMALLINT), -32768L, null, (short) -32768),
        arguments(ColumnType.of(TypeKind.SMALLINT).withUnsigned(true), 65535L, null, 65535),
        arguments(ColumnType.INT, -1L, null, -1),
        arguments(ColumnType.INT.withUnsigned(true), 4294967295L, null, 4294967295L),
        arguments(unsignedBigint, 1L, Decimal.LOGICAL_NAME, BigDecimal.ONE),
        arguments(unsignedBigint, MAX_UNSIGNED, Decimal.LOGICAL_NAME, MAX_UNSIGNED),
        arguments(ColumnType.of(TypeKind.BIT, 1, 0), 1L, null, true),
        arguments(ColumnType.of(TypeKind.BIT, 9, 0), 258L, bits, new byte[] {2, 1}),
        arguments(
            ColumnType.of(TypeKind.BIT, 64, 0),
            MAX_UNSIGNED,
            bits,
            new byte[] {-1, -1, -1, -1, -1, -1, -1, -1}),
        arguments(ColumnType.of(TypeKind.YEAR), 2027L, "io.debezium.time.Year", 2027),
        arguments(
            ColumnType.of(TypeKind.DATE), LocalDate.of(1969, 12, 31), "io.debezium.time.Date", -1),
        arguments(ColumnType.of(TypeKind.DATE), "0000-00-00", "io.debezium.time.Date", 0),
        arguments(
            ColumnType.of(TypeKind.TIME),
            Duration.ofHours(-838),
            "io.debezium.time.MicroTime",
            -3_016_800_000_000L),
        arguments(
            ColumnType.of(TypeKind.DATETIME, 0, 3),
            BEFORE_EPOCH,
            "io.debezium.time.Timestamp",
            -880L),
        arguments(
            ColumnType.of(TypeKind.DATETIME, 0, 4),
            BEFORE_EPOCH,
            "io.debezium.time.MicroTimestamp",
            -880_000L),
        arguments(
            ColumnType.of(TypeKind.TIMESTAMP),
            LocalDateTime.parse("2027-01-07T12:00"),
            zoned,
            "2027-01-07T12:00:00Z"),
        arguments(
            ColumnType.of(TypeKind.TIMESTAMP),
            "0000-00-00 00:00:00",
            zoned,
            "1970-01-01T00:00:00Z"));
  }

  @ParameterizedTest
  @MethodSource("listConversions")
  void valueIsConvertedAsInDebezium(ColumnType type, Object value, String name, Object expected) {
    ColumnSchema column = new ColumnSchema(Column.of(1, "c", type, false), false, true);

    assertThat(column.getSchema().name()).isEqualTo(name);
    assertThat(column.convertValue(value)).isEqualTo(expected);
    assertThat(column.getSchema().isOptional()).isTrue();
    ConnectSchema.validateValue(column.getSchema(), expected);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void geometryIsSplitIntoSridAndWellKnownBinary(boolean isInKey) {
    ColumnType point = new ColumnType(TypeKind.SPATIAL, 0, 0, false, false, null, List.of("point"));
    ColumnSchema column = new ColumnSchema(Column.of(1, "c", point, false), isInKey, true);

    Struct geometry = (Struct) column.convertValue(new byte[] {(byte) 0xE6, 0x10, 0, 0, 1, 2});

    ConnectSchema.validateValue(column.getSchema(), geometry);
    assertThat(geometry.getInt32("srid")).isEqualTo(4326);
    assertThat(geometry.getBytes("wkb")).containsExactly(1, 2);
  }

  @Test
  void onlyANotNullColumnHasItsDefault() {
    Column column =
        Column.of(1, "c", ColumnType.INT, false).withDefault(new ColumnDefault.Literal(7L));

    assertThat(new ColumnSchema(column, false, true).getSchema().defaultValue()).isEqualTo(7);
    assertThat(new ColumnSchema(column.withNullable(true), false, true).getSchema().defaultValue())
        .isNull();
  }

  @Test
  void zeroDateInANullableColumnIsNull() {
    Column column = Column.of(1, "c", ColumnType.of(TypeKind.DATE), true);

    assertThat(new ColumnSchema(column, false, true).convertValue("2020-00-15")).isNull();
  }

  @Test
  void invalidDateIsNullOrRefusedUnlessItsReplacementIsAccepted() {
    Column column =
        Column.of(1, "c", ColumnType.of(TypeKind.DATE), false)
            .withDefault(new ColumnDefault.Literal(LocalDate.of(2020, 1, 1)));
    ColumnSchema value = new ColumnSchema(column, false, false);

    assertThat(value.convertValue("0000-00-00")).isNull();
    assertThat(value.getSchema().defaultValue()).isNull();
    assertThatThrownBy(() -> value.convertValue("2020-00-15")).hasMessageContaining("2020-00-15");
    assertThatThrownBy(() -> new ColumnSchema(column, true, false).convertValue("0000-00-00"))
        .hasMessageContaining("accept.invalid.dates");
  }
}
