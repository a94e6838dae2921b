package io.schemalog.router.session.mysql;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.Values;
import io.schemalog.mysql.query.VariableSql;
import io.schemalog.mysql.server.CharacterSet;
import io.schemalog.mysql.server.TextResult;
import io.schemalog.mysql.wire.FieldType;
import io.schemalog.router.forwarding.ForwardingParser;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The value of a user variable, exactly as MySQL has it.
 *
 * @param bytes null for NULL; a number's text, or a string in the character set of its collation
 */
record UserValue(Type type, byte @Nullable [] bytes, String collation) {
  static final UserValue UNSET = new UserValue(Type.STRING, null, "binary");

  /** The types that a user variable can have. */
  enum Type {
    SIGNED,
    UNSIGNED,
    DECIMAL,
    DOUBLE,
    STRING
  }

  /** Returns the values of {@code names} from the reply to {@link VariableSql#formatQuery}. */
  static Map<String, UserValue> readAll(TextResult result, List<String> names) {
    Map<String, UserValue> values = new HashMap<>();
    for (int index = 0; index < names.size(); index++) {
      values.put(
          names.get(index),
          read(result, VariableSql.FIXED_COLUMN_COUNT + index * VariableSql.COLUMNS_PER_VARIABLE));
    }
    return values;
  }

  private static UserValue read(TextResult result, int firstColumn) {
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

  /** Returns the value as the argument of a prepared statement, by which that is routed. */
  @Nullable Object toArgument(ForwardingParser parser) {
    String text = findText();
    if (bytes == null || text == null) {
      return null;
    }
    return switch (type) {
      case SIGNED -> Long.valueOf(text);
      case UNSIGNED -> Values.fromUnsignedBits(Long.parseUnsignedLong(text));
      case DECIMAL -> new BigDecimal(text);
      case DOUBLE -> Double.valueOf(text);
      case STRING -> {
        if (collation.equals("binary")) {
          yield bytes;
        }
        if (!isReadableBy(parser) && parser.characterSet() != CharacterSet.UTF8MB4) {
          throw ForwardingParser.createRefusal("EXECUTE with a variable in another character set");
        }
        yield CharacterSet.forName(getCharacterSet()).decodeLeniently(bytes, 0, bytes.length);
      }
    };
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
