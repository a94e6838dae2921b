package io.schemalog.catalog.row;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.IndexDefinition;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TestTables;
import io.schemalog.catalog.TypeKind;
import io.schemalog.catalog.Values;
import io.schemalog.codec.ByteWriter;
import io.schemalog.codec.MalformedDataException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class RowCodecTest {
  private static final List<ColumnType> ORDERED_TYPES =
      List.of(
          ColumnType.BIGINT,
          ColumnType.BIGINT.withUnsigned(true),
          ColumnType.decimal(65, 4),
          ColumnType.decimal(18, 2),
          ColumnType.DOUBLE,
          ColumnType.of(TypeKind.FLOAT),
          ColumnType.varchar(10),
          ColumnType.of(TypeKind.BLOB),
          ColumnType.of(TypeKind.DATE),
          ColumnType.of(TypeKind.TIME, 0, 6),
          ColumnType.of(TypeKind.DATETIME, 0, 6));

  @Property
  void roundTripsAndProjects(@ForAll long seed) {
    Random random = new Random(seed);
    Object[] values = ORDERED_TYPES.stream().map(type -> generateValue(type, random)).toArray();
    byte[] row = RowCodec.encode(ORDERED_TYPES, values);
    assertThat(RowCodec.decode(ORDERED_TYPES, row)).isEqualTo(values);

    int[] ordinals = random.ints(5, 0, values.length).toArray();
    ByteWriter projected = new ByteWriter();
    RowCursor cursor = new RowCursor().reset(row);
    for (int ordinal : ordinals) {
      cursor.seek(ordinal).copyField(projected);
    }
    assertThat(
            RowCodec.decode(
                Arrays.stream(ordinals).mapToObj(ORDERED_TYPES::get).toList(),
                projected.toByteArray()))
        .isEqualTo(Arrays.stream(ordinals).mapToObj(ordinal -> values[ordinal]).toArray());
  }

  @Property(tries = 5000)
  void ordersCompositeKeysAsTheirValues(@ForAll long seed) {
    Random random = new Random(seed);
    ColumnType type = ORDERED_TYPES.get(random.nextInt(ORDERED_TYPES.size()));
    TableDefinition definition = TestTables.createDefinition(Column.of(2, "value", type, true));
    KeyCodec codec =
        KeyCodec.of(
            definition, IndexDefinition.of("by_value", IndexDefinition.Kind.NON_UNIQUE, 2, 1));
    Object[] left = {random.nextLong(), generateValue(type, random)};
    Object[] right = {random.nextLong(), generateValue(type, random)};
    byte[] leftKey = codec.encode(RowCodec.encode(definition.columnTypes(), left));
    byte[] rightKey = codec.encode(RowCodec.encode(definition.columnTypes(), right));
    int expected =
        compareValues(left[1], right[1]) != 0
            ? compareValues(left[1], right[1])
            : compareValues(left[0], right[0]);
    assertThat(Integer.signum(Arrays.compareUnsigned(leftKey, rightKey)))
        .isEqualTo(Integer.signum(expected));

    ByteWriter fromValues = new ByteWriter();
    KeyCodec.writePart(left[1], type, fromValues);
    KeyCodec.writePart(left[0], ColumnType.BIGINT, fromValues);
    assertThat(fromValues.toByteArray()).isEqualTo(leftKey);
  }

  @Property
  void rendersFieldsAsTheirValues(@ForAll long seed) {
    Random random = new Random(seed);
    ColumnType type = ORDERED_TYPES.get(random.nextInt(4));
    Object value = generateValue(type, random);
    if (value != null) {
      ByteWriter text = new ByteWriter();
      FieldText.write(
          new RowCursor().reset(RowCodec.encode(List.of(type), new Object[] {value})).next(),
          type,
          text);
      assertThat(new String(text.toByteArray(), UTF_8))
          .isEqualTo(new BigDecimal(value.toString()).toPlainString());
    }
  }

  @Property
  void skipsArbitraryBytesOrReportsThemAsMalformed(@ForAll byte[] bytes) {
    RowCursor cursor = new RowCursor().reset(bytes);
    try {
      while (cursor.hasNext()) {
        assertThat(cursor.next().position()).isLessThanOrEqualTo(bytes.length);
      }
    } catch (MalformedDataException e) {
      assertThat(e).hasMessageContaining("row ends");
    }
  }

  @Test
  void cutsAPrefixKeyAtACharacterBoundary() {
    ByteWriter prefix = new ByteWriter();
    ByteWriter whole = new ByteWriter();
    KeyCodec.writePart("é😀xyz", ColumnType.varchar(10), 2, prefix);
    KeyCodec.writePart("é😀", ColumnType.varchar(10), whole);
    assertThat(prefix.toByteArray()).isEqualTo(whole.toByteArray());
  }

  @Test
  void spreadsConsecutiveKeysEvenlyWhateverTheirWidth() {
    int[] rowCounts = new int[256];
    for (long key = 0; key < 256_000; key++) {
      int shard = ShardHash.computeShard(key, ColumnType.BIGINT, 256);
      rowCounts[shard]++;
      if (key % 100 == 0) {
        assertThat(ShardHash.computeShard(key, ColumnType.INT.withUnsigned(true), 256))
            .isEqualTo(shard);
      }
    }
    assertThat(Arrays.stream(rowCounts)).allMatch(count -> count > 850 && count < 1150);
  }

  private static Object generateValue(ColumnType type, Random random) {
    if (random.nextInt(10) == 0) {
      return null;
    }
    long number = random.nextLong() >> random.nextInt(64);
    return switch (type.kind()) {
      case BIGINT -> type.unsigned() ? Values.fromUnsignedBits(number) : (Object) number;
      case DECIMAL ->
          new BigDecimal(
              BigInteger.valueOf(number).shiftLeft(type.length() > 18 ? random.nextInt(100) : 0),
              type.scale());
      case DOUBLE -> Double.valueOf(number / 1024.0);
      case FLOAT -> Float.valueOf(number / 1024f);
      case VARCHAR ->
          random
              .ints(random.nextInt(4), 0, 4)
              .mapToObj(index -> List.of("\0", "a", "é", "😀").get(index))
              .collect(Collectors.joining());
      case BLOB ->
          Arrays.copyOf(
              new byte[] {(byte) random.nextInt(-1, 2), (byte) random.nextInt(-1, 2)},
              random.nextInt(300) >> random.nextInt(9));
      case DATE -> LocalDate.ofEpochDay(number % 700_000);
      case TIME -> Values.fromMicros(number % 3_000_000_000_000L);
      default -> Values.fromEpochMicros(number % 60_000_000_000_000_000L);
    };
  }

  @SuppressWarnings("unchecked")
  private static int compareValues(Object left, Object right) {
    return switch (left) {
      case null -> right == null ? 0 : -1;
      case Object _ when right == null -> 1;
      case byte[] bytes -> Arrays.compareUnsigned(bytes, (byte[]) right);
      case Number _ -> new BigDecimal(left.toString()).compareTo(new BigDecimal(right.toString()));
      default -> ((Comparable<Object>) left).compareTo(right);
    };
  }
}
