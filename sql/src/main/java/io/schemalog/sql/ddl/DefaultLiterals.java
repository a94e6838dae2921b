package io.schemalog.sql.ddl;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TypeKind;
import io.schemalog.catalog.value.CharacterSets;
import io.schemalog.catalog.value.EncodedText;
import io.schemalog.catalog.value.ValueCoercion;
import io.schemalog.catalog.value.ValueText;
import io.schemalog.catalog.value.ZeroDates;
import io.schemalog.sql.ddl.syntax.DefaultSpec;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Gives the literal of a default the form in which a column reads it. */
public final class DefaultLiterals {
  /** The types for which a hexadecimal or bit literal is a number. */
  private static final Set<TypeKind.Family> NUMERIC_FAMILIES =
      Set.of(
          TypeKind.Family.INTEGER,
          TypeKind.Family.DECIMAL,
          TypeKind.Family.FLOAT,
          TypeKind.Family.DOUBLE,
          TypeKind.Family.YEAR);

  static final Pattern ZONED_TIME =
      Pattern.compile("(:\\d+|\\d{6})(\\.\\d*)?[+-]\\d\\d:\\d\\d\\s*$");

  private DefaultLiterals() {}

  /**
   * Returns the number, text or bytes that a column of {@code type} reads in the {@code value} of a
   * {@link DefaultSpec.Literal}.
   */
  public static Object resolveEncoding(
      Object value, ColumnType type, @Nullable LoggedSession session) {
    boolean storesBytes = type.family() == TypeKind.Family.BYTES || type.kind() == TypeKind.BIT;
    return switch (value) {
      case DefaultSpec.IntroducedBytes(byte[] bytes, String charset) ->
          storesBytes || charset.equals("binary")
              ? bytes
              : session == null
                  ? CharacterSets.decodeLiteral(bytes, charset)
                  : session.server().decodeText(bytes, charset);
      case EncodedText text -> text.resolve(type.family());
      case byte[] bytes
          when NUMERIC_FAMILIES.contains(type.family()) && bytes.length <= Long.BYTES ->
          new BigDecimal(new BigInteger(1, bytes));
      case String text
          when session != null
              && (storesBytes
                  || (type.collation() != null
                      && session.dialect().characterSet().equals("binary"))) ->
          session.server().encodeText(text, session.dialect().characterSet());
      default -> value;
    };
  }

  /**
   * MySQL accepts more spellings of a date than {@link ValueCoercion} does, and is asked for those.
   */
  static Object normalizeDate(Object value, Column column, @Nullable LoggedSession session) {
    ColumnType type = column.type();
    String text = ValueText.format(value);
    if (session != null
        && (type.kind() == TypeKind.DATE || type.family() == TypeKind.Family.DATETIME)
        && ZeroDates.findValue(text, type) == null
        && !ZONED_TIME.matcher(text).find()) {
      try {
        var _ = ValueCoercion.coerce(value, type, column.name());
      } catch (SqlException _) {
        return session.server().normalizeDateTime(text);
      }
    }
    return value;
  }
}
