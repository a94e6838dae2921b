package io.schemalog.catalog;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.codec.MalformedDataException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What a column holds when an INSERT omits it. */
public sealed interface ColumnDefault {
  ColumnDefault NONE = new None();
  ColumnDefault NULL = new Null();
  ColumnDefault CURRENT_TIMESTAMP = new CurrentTimestamp();

  /** No default: a NOT NULL column without one, or any column after DROP DEFAULT. */
  record None() implements ColumnDefault {}

  /** DEFAULT NULL, which a nullable column has implicitly. */
  record Null() implements ColumnDefault {}

  /** The statement's time, at the column's scale. */
  record CurrentTimestamp() implements ColumnDefault {}

  /**
   * A constant, already coerced to the column's type.
   *
   * @param isParenthesized whether it was written in parentheses, which MySQL shows as a generated
   *     default, for a type that does not require them
   */
  record Literal(Object value, boolean isParenthesized) implements ColumnDefault {
    public Literal(Object value) {
      this(value, false);
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Literal literal
          && isParenthesized == literal.isParenthesized
          && Objects.deepEquals(value, literal.value);
    }

    @Override
    public int hashCode() {
      return Values.computeHashCode(value);
    }
  }

  /** A default that is recorded but never evaluated. A stand-in table has none. */
  record Expression(String sql) implements ColumnDefault {}

  static void encode(ColumnDefault value, ByteWriter writer) {
    switch (value) {
      case None _ -> writer.writeByte(0);
      case Null _ -> writer.writeByte(1);
      case CurrentTimestamp _ -> writer.writeByte(2);
      case Literal literal -> {
        writer.writeByte(literal.isParenthesized() ? 5 : 3);
        Values.encode(literal.value(), writer);
      }
      case Expression expression -> {
        writer.writeByte(4);
        writer.writeString(expression.sql());
      }
    }
  }

  static ColumnDefault decode(ByteReader reader) {
    int tag = reader.readByte();
    return switch (tag) {
      case 0 -> NONE;
      case 1 -> NULL;
      case 2 -> CURRENT_TIMESTAMP;
      case 3, 5 -> new Literal(Values.decodeNonNull(reader), tag == 5);
      case 4 -> new Expression(reader.readString());
      default -> throw new MalformedDataException("unknown default tag " + tag);
    };
  }
}
