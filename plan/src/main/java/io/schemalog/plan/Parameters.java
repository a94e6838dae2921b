package io.schemalog.plan;

import io.schemalog.catalog.Collation;
import io.schemalog.catalog.Values;
import io.schemalog.catalog.value.EncodedText;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.codec.MalformedDataException;
import java.util.BitSet;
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
 * @param argumentIndexes the {@code values} that are arguments of a prepared statement, which
 *     {@link OperandCheck} may convert; it is not modified
 */
public record Parameters(
    @Nullable Object[] values,
    List<@Nullable Object[]> rows,
    long timestampMicros,
    Collation connectionCollation,
    boolean countFoundRows,
    boolean storesZeroKey,
    boolean allowsDivisionByZero,
    BitSet argumentIndexes) {
  /** The keyword DEFAULT in a row of an INSERT. */
  public static final Object DEFAULT = new Object();

  /** The {@link #argumentIndexes} of a statement that is not prepared. */
  public static final BitSet NO_ARGUMENTS = new BitSet(0);

  private static final int PLAIN_TAG = 0;
  private static final int BINARY_LITERAL_TAG = 1;
  private static final int DEFAULT_TAG = 2;
  private static final int ENCODED_TEXT_TAG = 3;
  private static final int ARGUMENT_TAG = 4;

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
        NO_ARGUMENTS);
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
        argumentIndexes);
  }

  public Parameters withArgumentIndexes(BitSet indexes) {
    return new Parameters(
        values,
        rows,
        timestampMicros,
        connectionCollation,
        countFoundRows,
        storesZeroKey,
        allowsDivisionByZero,
        indexes);
  }

  /** The format is covered by the version of the plan that it accompanies. */
  public byte[] toBytes() {
    ByteWriter writer = new ByteWriter(32 + 64 * rows.size());
    writer.writeBoolean(countFoundRows);
    writer.writeBoolean(storesZeroKey);
    writer.writeLong(timestampMicros);
    writer.writeBoolean(allowsDivisionByZero);
    int collationIndex = COMMON_COLLATIONS.indexOf(connectionCollation);
    writer.writeByte(collationIndex < 0 ? COMMON_COLLATIONS.size() : collationIndex);
    if (collationIndex < 0) {
      writer.writeString(connectionCollation.name());
    }
    encodeValues(values, argumentIndexes, writer);
    writer.writeList(rows, (row, output) -> encodeValues(row, NO_ARGUMENTS, output));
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
    boolean allowsDivisionByZero = reader.readBoolean();
    int collationIndex = reader.readByte();
    Collation collation =
        collationIndex < COMMON_COLLATIONS.size()
            ? COMMON_COLLATIONS.get(collationIndex)
            : new Collation(reader.readString());
    BitSet argumentIndexes = new BitSet(0);
    @Nullable Object[] values = decodeValues(reader, argumentIndexes, beforeValues);
    List<@Nullable Object[]> rows =
        reader.readList(input -> decodeValues(input, null, beforeValues));
    reader.requireEnd();
    return new Parameters(
        values,
        rows,
        timestampMicros,
        collation,
        countFoundRows,
        storesZeroKey,
        allowsDivisionByZero,
        argumentIndexes);
  }

  private static void encodeValues(
      @Nullable Object[] values, BitSet argumentIndexes, ByteWriter writer) {
    writer.writeVarInt(values.length);
    for (int index = 0; index < values.length; index++) {
      Object value = values[index];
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
        writer.writeByte(argumentIndexes.get(index) ? ARGUMENT_TAG : PLAIN_TAG);
        Values.encode(value, writer);
      }
    }
  }

  /** {@code argumentIndexes} is null for a row, which has no argument but may have DEFAULT. */
  private static @Nullable Object[] decodeValues(
      ByteReader reader, @Nullable BitSet argumentIndexes, IntConsumer beforeValues) {
    int valueCount = reader.readLength();
    beforeValues.accept(valueCount);
    @Nullable Object[] values = new Object[valueCount];
    for (int index = 0; index < values.length; index++) {
      int tag = reader.readByte();
      if (tag == PLAIN_TAG) {
        values[index] = Values.decode(reader);
      } else if (tag == ARGUMENT_TAG && argumentIndexes != null) {
        values[index] = Values.decode(reader);
        argumentIndexes.set(index);
      } else if (tag == BINARY_LITERAL_TAG) {
        values[index] = new BinaryLiteral(reader.readBytes());
      } else if (tag == ENCODED_TEXT_TAG) {
        values[index] = new EncodedText(reader.readString(), reader.readBytes());
      } else if (tag == DEFAULT_TAG && argumentIndexes == null) {
        values[index] = DEFAULT;
      } else {
        throw new MalformedDataException("unexpected parameter tag " + tag);
      }
    }
    return values;
  }
}
