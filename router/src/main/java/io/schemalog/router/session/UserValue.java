package io.schemalog.router.session;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import io.schemalog.mysql.server.TextResult;
import io.schemalog.mysql.wire.FieldType;
import io.schemalog.router.forwarding.ForwardingParser;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The value of a user variable, exactly as MySQL has it.
 *
 * @param bytes null for NULL; a number's text, or a string in the character set of its collation
 */
record UserValue(Type type, byte @Nullable [] bytes, String collation) {
  static final UserValue UNSET = new UserValue(Type.STRING, null, "binary");

  /** The number of columns of {@link #formatColumns}. */
  static final int COLUMN_COUNT = 3;

  /** The types that a user variable can have. */
  enum Type {
    SIGNED,
    UNSIGNED,
    DECIMAL,
    DOUBLE,
    STRING
  }

  /**
   * Returns the select items for {@link #read}, with at most {@code maxLength} bytes of a value.
   */
  static String formatColumns(String variable, int maxLength) {
    return "NULLIF(%1$s, %1$s), LEFT(CAST(%1$s AS BINARY), %2$d), CAST(COLLATION(%1$s) AS BINARY)"
        .formatted(variable, maxLength);
  }

  static UserValue read(TextResult result, int firstColumn) {
    TextResult.Column column = result.columns().get(firstColumn);
    Type type =
        switch (column.type()) {
          case FieldType.LONGLONG -> column.isUnsigned() ? Type.UNSIGNED : Type.SIGNED;
          case FieldType.NEWDECIMAL -> Type.DECIMAL;
          case FieldType.DOUBLE -> Type.DOUBLE;
          default -> Type.STRING;
        };
    List<byte @Nullable []> row = result.rows().getFirst();
    return new UserValue(
        type, row.get(firstColumn + 1), requireNonNull(result.getText(firstColumn + 2)));
  }

  int getLength() {
    return bytes == null ? 0 : bytes.length;
  }

  /** Returns the bytes as one character each, or null for NULL. */
  @Nullable String findText() {
    return bytes == null ? null : new String(bytes, ISO_8859_1);
  }

  /** Returns assignments of this value and type, in ASCII and for any {@code sql_mode}. */
  String formatAssignments(String variable) {
    String assignment = variable + " = " + formatExpression();
    // An assignment of NULL keeps the variable's collation.
    return type == Type.STRING && bytes == null
        ? assignment + ", " + variable + " = NULL"
        : assignment;
  }

  private String formatExpression() {
    String text = bytes == null || type == Type.STRING ? "NULL" : new String(bytes, US_ASCII);
    return switch (type) {
      case SIGNED, UNSIGNED -> "CAST(%s AS %s)".formatted(text, type);
      case DECIMAL -> text.contains(".") ? text : "CAST(%s AS DECIMAL(65))".formatted(text);
      case DOUBLE -> "CAST(%s AS DOUBLE)".formatted(bytes == null ? text : "'" + text + "'");
      case STRING ->
          formatString(bytes == null ? new byte[0] : bytes) + " COLLATE `" + collation + "`";
    };
  }

  /** Returns a literal as a client of {@code parser} would write it, with a character a byte. */
  String formatLiteral(ForwardingParser parser) {
    String text = findText();
    if (bytes == null || text == null) {
      return "NULL";
    } else if (type != Type.STRING) {
      return type == Type.DOUBLE && !text.contains("e") ? text + "e0" : text;
    } else if (!isReadableBy(parser)) {
      return formatString(bytes);
    }
    String escaped = parser.dialect().noBackslashEscapes() ? text : text.replace("\\", "\\\\");
    return "'" + escaped.replace("'", "''") + "'";
  }

  /** Returns whether the bytes are the same text in the character set of {@code parser}. */
  boolean isReadableBy(ForwardingParser parser) {
    String characterSet = getCharacterSet().replace("utf8mb3", "utf8mb4");
    return characterSet.equals(parser.characterSet().getName())
        || (List.of("ascii", "latin1", "utf8mb4").contains(characterSet)
            && requireNonNull(findText()).chars().allMatch(character -> character < 0x80));
  }

  private String formatString(byte[] content) {
    return "_%s X'%s'".formatted(getCharacterSet(), HexFormat.of().formatHex(content));
  }

  private String getCharacterSet() {
    return collation.split("_", -1)[0];
  }
}
