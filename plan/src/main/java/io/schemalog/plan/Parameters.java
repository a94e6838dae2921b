package io.schemalog.plan;

import io.schemalog.catalog.Collation;
import io.schemalog.catalog.Values;
import io.schemalog.catalog.value.EncodedText;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.codec.MalformedDataException;
import java.util.List;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * What one execution adds to a plan.
 *
 * @param values as in {@link Values}, a {@link BinaryLiteral} or an {@link EncodedText}
 * @param rows the rows of an INSERT, whose values may also be {@link #DEFAULT}
 * @param timestampMicros the statement's time, which the router fixes so that all shards and all
 *     retries agree on it
 * @param connectionCollation compares the strings that come from no column
 * @param countFoundRows whether the affected-row count includes matched rows that did not change
 * @param storesZeroKey whether 0 is an ordinary value of an AUTO_INCREMENT column, as under the SQL
 *     mode {@code NO_AUTO_VALUE_ON_ZERO}
 * @param allowsDivisionByZero whether it gives NULL in a write, as without the SQL mode {@code
 *     ERROR_FOR_DIVISION_BY_ZERO}
 * @param hasTypedStrings whether a string in COALESCE or beside a computed number is known to be
 *     text. Otherwise it may be a prepared number or date, as 0.4.0 sends it.
 */
public record Parameters(
    @Nullable Object[] values,
    List<@Nullable Object[]> rows,
    long timestampMicros,
    Collation connectionCollation,
    boolean countFoundRows,
    boolean storesZeroKey,
    boolean allowsDivisionByZero,
    boolean hasTypedStrings) {
  /** The keyword DEFAULT in a row of an INSERT. */
  public static final Object DEFAULT = new Object();

  private static final int PLAIN_TAG = 0;
  private static final int BINARY_LITERAL_TAG = 1;
  private static final int DEFAULT_TAG = 2;
  private static final int ENCODED_TEXT_TAG = 3;

  // These bits replace the collation's index, and precede its name. 0.4.0 ignores them.
  private static final int HAS_TYPED_STRINGS = 32;
  private static final int ALLOWS_DIVISION_BY_ZERO = 64;

  /** The drivers' default collations are encoded as their index here, and others by name. */
  private static final List<Collation> COMMON_COLLATIONS =
      List.of(
          Collation.SERVER_DEFAULT,
          new Collation("utf8mb4_general_ci"),
          new Collation("utf8mb4_unicode_ci"),
          new Collation("utf8mb3_general_ci"));

  /** Creates parameters with the default flags. */
  public Parameters(
      @Nullable Object[] values,
      List<@Nullable Object[]> rows,
      long timestampMicros,
      Collation connectionCollation) {
    this(
        values,
        rows,
        timestampMicros,
        connectionCollation,
        /* countFoundRows= */ false,
        /* storesZeroKey= */ false,
        /* allowsDivisionByZero= */ false,
        /* hasTypedStrings= */ false);
  }

  public Parameters withValues(@Nullable Object[] newValues, List<@Nullable Object[]> newRows) {
    return withValues(newValues, newRows, timestampMicros);
  }

  public Parameters withValues(
      @Nullable Object[] newValues, List<@Nullable Object[]> newRows, long newTimestampMicros) {
    return new Parameters(
        newValues,
        newRows,
        newTimestampMicros,
        connectionCollation,
        countFoundRows,
        storesZeroKey,
        allowsDivisionByZero,
        hasTypedStrings);
  }

  /** The format is covered by the version of the plan that it accompanies. */
  public byte[] toBytes() {
    ByteWriter writer = new ByteWriter(32 + 64 * rows.size());
    writer.writeBoolean(countFoundRows);
    writer.writeBoolean(storesZeroKey);
    writer.writeLong(timestampMicros);
    int collationIndex = COMMON_COLLATIONS.indexOf(connectionCollation);
    int flags =
        (allowsDivisionByZero ? ALLOWS_DIVISION_BY_ZERO : 0)
            | (hasTypedStrings ? HAS_TYPED_STRINGS : 0);
    if (flags != 0 || collationIndex < 0) {
      collationIndex = flags | COMMON_COLLATIONS.size();
    }
    writer.writeByte(collationIndex);
    if (collationIndex >= COMMON_COLLATIONS.size()) {
      writer.writeString(connectionCollation.name());
    }
    encodeValues(values, writer);
    writer.writeList(rows, Parameters::encodeValues);
    return writer.finish();
  }

  public static Parameters fromBytes(byte[] bytes) {
    return fromBytes(bytes, _ -> {});
  }

  /** Gives {@code beforeValues} the number of values in each row, before it allocates them. */
  public static Parameters fromBytes(byte[] bytes, IntConsumer beforeValues) {
    ByteReader reader = new ByteReader(bytes);
    boolean countFoundRows = reader.readBoolean();
    boolean storesZeroKey = reader.readBoolean();
    long timestampMicros = reader.readLong();
    int collationIndex = reader.readByte();
    Collation collation =
        collationIndex < COMMON_COLLATIONS.size()
            ? COMMON_COLLATIONS.get(collationIndex)
            : new Collation(reader.readString());
    @Nullable Object[] values = decodeValues(reader, false, beforeValues);
    List<@Nullable Object[]> rows =
        reader.readList(input -> decodeValues(input, true, beforeValues));
    reader.requireEnd();
    return new Parameters(
        values,
        rows,
        timestampMicros,
        collation,
        countFoundRows,
        storesZeroKey,
        (collationIndex & ALLOWS_DIVISION_BY_ZERO) != 0,
        (collationIndex & HAS_TYPED_STRINGS) != 0);
  }

  private static void encodeValues(@Nullable Object[] values, ByteWriter writer) {
    writer.writeVarInt(values.length);
    for (Object value : values) {
      if (value instanceof BinaryLiteral literal) {
        writer.writeByte(BINARY_LITERAL_TAG);
        writer.writeBytes(literal.bytes());
      } else if (value instanceof EncodedText literal) {
        writer.writeByte(ENCODED_TEXT_TAG);
        writer.writeString(literal.text());
        writer.writeBytes(literal.bytes());
      } else if (DEFAULT.equals(value)) {
        writer.writeByte(DEFAULT_TAG);
      } else {
        writer.writeByte(PLAIN_TAG);
        Values.encode(value, writer);
      }
    }
  }

  private static @Nullable Object[] decodeValues(
      ByteReader reader, boolean defaultAllowed, IntConsumer beforeValues) {
    int valueCount = reader.readLength();
    beforeValues.accept(valueCount);
    @Nullable Object[] values = new Object[valueCount];
    for (int index = 0; index < values.length; index++) {
      int tag = reader.readByte();
      if (tag == PLAIN_TAG) {
        values[index] = Values.decode(reader);
      } else if (tag == BINARY_LITERAL_TAG) {
        values[index] = new BinaryLiteral(reader.readBytes());
      } else if (tag == ENCODED_TEXT_TAG) {
        values[index] = new EncodedText(reader.readString(), reader.readBytes());
      } else if (tag == DEFAULT_TAG && defaultAllowed) {
        values[index] = DEFAULT;
      } else {
        throw new MalformedDataException("unexpected parameter tag " + tag);
      }
    }
    return values;
  }
}
