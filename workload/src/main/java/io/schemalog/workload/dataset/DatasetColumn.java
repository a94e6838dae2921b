package io.schemalog.workload.dataset;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A column of the dataset. Its name alone determines which values it must hold. Immutable. */
public final class DatasetColumn {
  /** Each update adds 1 to {@code revision} and this amount to {@code balance}. */
  public static final int BALANCE_STEP = 7;

  private static final Map<String, DatasetColumn> BY_NAME = new LinkedHashMap<>();
  private static final Pattern ADDED_NAME = Pattern.compile("extra_(\\d{1,9})(_renamed)?");

  public static final DatasetColumn ID = define("id", ValueType.BIGINT);
  public static final DatasetColumn REVISION = define("revision", ValueType.BIGINT);
  public static final DatasetColumn BALANCE = define("balance", ValueType.BIGINT);
  public static final DatasetColumn BUYER_ID = define("buyer_id", ValueType.BIGINT);
  public static final DatasetColumn SELLER_ID = define("seller_id", ValueType.BIGINT);
  public static final DatasetColumn QUANTITY = define("quantity", ValueType.INT);
  public static final DatasetColumn NOTE = define("note", ValueType.VARCHAR);

  /** The name that rollouts with aliases give {@link #SELLER_ID}, and take from it again. */
  public static final String SELLER_ID_ALIAS = "vendor_id";

  /** The columns that every table has. */
  public static final List<DatasetColumn> COMMON = List.copyOf(BY_NAME.values());

  /** The columns of which each table has some. */
  static final List<DatasetColumn> OPTIONAL =
      Stream.of(
              defineAll(
                  ValueType.BIGINT, "shop_id listing_id cart_id payment_id address_id coupon_id"),
              defineAll(
                  ValueType.INT, "state region weight rating priority attempts flags channel"),
              defineAll(ValueType.DECIMAL, "price tax fee shipping discount"),
              defineAll(ValueType.VARCHAR, "sku title carrier locale"),
              defineAll(ValueType.DATETIME, "created_at paid_at shipped_at"))
          .flatMap(List::stream)
          .toList();

  private final String name;
  private final ValueType type;
  private final long mask;
  private final long seed;
  private final byte[] textPrefix;

  private DatasetColumn(String name, ValueType type, long mask, long seed) {
    this.name = name;
    this.type = type;
    this.mask = mask;
    this.seed = seed;
    this.textPrefix = (name + "-").getBytes(UTF_8);
  }

  /** Returns null if neither the dataset nor one of its schema changes has such a column. */
  public static @Nullable DatasetColumn findByName(String name) {
    Matcher added = ADDED_NAME.matcher(name);
    return added.matches()
        ? new DatasetColumn(name, ValueType.BIGINT, 0, Integer.parseInt(added.group(1)))
        : BY_NAME.get(name.equals(SELLER_ID_ALIAS) ? SELLER_ID.name : name);
  }

  /** Returns the column that schema change {@code round} adds. All rows hold its default. */
  static DatasetColumn createAdded(int round) {
    return requireNonNull(findByName("extra_" + round));
  }

  /** Returns the union of the masks of {@code columns}. */
  public static long combineMasks(List<DatasetColumn> columns) {
    return columns.stream()
        .mapToLong(DatasetColumn::getMask)
        .reduce(0, (left, right) -> left | right);
  }

  /** Returns the names of {@code columns} as an SQL list. */
  public static String joinNames(List<DatasetColumn> columns) {
    return columns.stream().map(DatasetColumn::getName).collect(Collectors.joining(", "));
  }

  public String getName() {
    return name;
  }

  public ValueType getType() {
    return type;
  }

  /** Returns one bit that identifies this column, or 0 if a schema change added it. */
  public long getMask() {
    return mask;
  }

  /** Returns the text before the number in a VARCHAR value. The caller must not modify it. */
  public byte[] getTextPrefix() {
    return textPrefix;
  }

  /** Returns this column's value in row {@code id} after {@code revision} updates. */
  public long computeValue(int tableIndex, long id, long revision) {
    if (mask == 0) {
      return type.toValue(mix(seed + 1));
    }
    if (mask == ID.mask) {
      return id;
    }
    if (mask == REVISION.mask) {
      return revision;
    }
    long value = type.toValue(mix(id * 0x9E3779B97F4A7C15L + ((long) tableIndex << 8) + seed));
    return mask == BALANCE.mask ? value + BALANCE_STEP * revision : value;
  }

  String getDefinition() {
    return name + " " + type.getSqlType() + " NOT NULL";
  }

  void appendLiteral(StringBuilder sql, long value) {
    switch (type) {
      case INT, BIGINT -> sql.append(value);
      case DECIMAL -> appendTwoDigits(sql.append(value / 100).append('.'), value);
      case VARCHAR -> sql.append('\'').append(name).append('-').append(value).append('\'');
      case DATETIME -> {
        sql.append('\'').append(value / 10_000_000_000L);
        long divisor = 100_000_000;
        for (int field = 0; field < 5; field++, divisor /= 100) {
          appendTwoDigits(sql.append("-- ::".charAt(field)), value / divisor);
        }
        sql.append('\'');
      }
    }
  }

  private static void appendTwoDigits(StringBuilder sql, long value) {
    sql.append(value / 10 % 10).append(value % 10);
  }

  /** The SplitMix64 finalizer, without the sign bit. */
  private static long mix(long value) {
    long hash = (value ^ value >>> 30) * 0xBF58476D1CE4E5B9L;
    hash = (hash ^ hash >>> 27) * 0x94D049BB133111EBL;
    return (hash ^ hash >>> 31) >>> 1;
  }

  private static DatasetColumn define(String name, ValueType type) {
    DatasetColumn column = new DatasetColumn(name, type, 1L << BY_NAME.size(), BY_NAME.size());
    BY_NAME.put(name, column);
    return column;
  }

  private static List<DatasetColumn> defineAll(ValueType type, String names) {
    return Arrays.stream(names.split(" ", -1)).map(name -> define(name, type)).toList();
  }
}
