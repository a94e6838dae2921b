package io.schemalog.sql.ddl.syntax;

import static java.util.Map.entry;

import io.schemalog.sql.parser.Token;
import io.schemalog.sql.parser.TokenCursor;
import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The grammar of column types. */
final class TypeParser {
  private static final String NATIONAL_CHARACTER_SET = "utf8mb3";
  private static final Pattern FRACTIONAL_LENGTH = Pattern.compile("(\\d{0,18})\\.\\d*");

  /** Longer spellings come before their prefixes. */
  private static final List<Map.Entry<String, TypeName>> SYNONYMS =
      List.of(
          entry("INTEGER", TypeName.INT),
          entry("INT1", TypeName.TINYINT),
          entry("INT2", TypeName.SMALLINT),
          entry("INT3", TypeName.MEDIUMINT),
          entry("MIDDLEINT", TypeName.MEDIUMINT),
          entry("INT4", TypeName.INT),
          entry("INT8", TypeName.BIGINT),
          entry("NUMERIC", TypeName.DECIMAL),
          entry("DEC", TypeName.DECIMAL),
          entry("FIXED", TypeName.DECIMAL),
          entry("FLOAT4", TypeName.FLOAT),
          entry("FLOAT8", TypeName.DOUBLE),
          entry("REAL", TypeName.DOUBLE),
          entry("DOUBLE PRECISION", TypeName.DOUBLE),
          entry("CHAR VARYING", TypeName.VARCHAR),
          entry("CHARACTER VARYING", TypeName.VARCHAR),
          entry("CHARACTER", TypeName.CHAR),
          entry("VARCHARACTER", TypeName.VARCHAR),
          entry("NCHAR VARYING", TypeName.VARCHAR),
          entry("NCHAR VARCHAR", TypeName.VARCHAR),
          entry("LONG CHARACTER VARYING", TypeName.MEDIUMTEXT),
          entry("NCHAR", TypeName.CHAR),
          entry("NVARCHAR", TypeName.VARCHAR),
          entry("LONG VARBINARY", TypeName.MEDIUMBLOB),
          entry("LONG VARCHAR", TypeName.MEDIUMTEXT),
          entry("LONG CHAR VARYING", TypeName.MEDIUMTEXT),
          entry("LONG", TypeName.MEDIUMTEXT),
          entry("GEOMETRYCOLLECTION", TypeName.GEOMCOLLECTION));

  private static final List<Map.Entry<String[], TypeName>> SYNONYM_WORDS =
      SYNONYMS.stream()
          .map(synonym -> entry(synonym.getKey().split(" "), synonym.getValue()))
          .toList();

  private TypeParser() {}

  static TypeSpec readType(TokenCursor cursor) {
    if (cursor.acceptAny("BOOL", "BOOLEAN")) {
      return new TypeSpec(
          TypeName.TINYINT, List.of(1L), List.of(), false, false, null, null, false);
    }
    if (cursor.accept("SERIAL")) {
      return new TypeSpec(TypeName.BIGINT, List.of(), List.of(), true, false, null, null, false);
    }
    boolean national = cursor.accept("NATIONAL") || cursor.isAtAny("NCHAR", "NVARCHAR");
    TypeName name = readTypeName(cursor);
    List<Object> labels =
        name == TypeName.ENUM || name == TypeName.SET
            ? cursor.readParenthesizedList(() -> readLabel(cursor))
            : List.of();
    List<Long> arguments = readArguments(cursor, name);
    boolean unsigned = false;
    boolean zerofill = false;
    while ((name.isNumeric() || name == TypeName.YEAR)
        && cursor.isAtAny("SIGNED", "UNSIGNED", "ZEROFILL")) {
      unsigned |= !cursor.isAt("SIGNED");
      zerofill |= cursor.readToken().matches("ZEROFILL");
    }
    String characterSet = national ? NATIONAL_CHARACTER_SET : null;
    boolean binaryCollation = false;
    if (name.hasCharacterSet()) {
      binaryCollation = cursor.accept("BINARY");
      if (cursor.acceptCharacterSetKeyword()) {
        characterSet = cursor.readOptionName();
      } else if (cursor.accept("ASCII")) {
        characterSet = "latin1";
      } else if (cursor.accept("UNICODE")) {
        characterSet = "ucs2";
      } else if (cursor.accept("BYTE")) {
        characterSet = "binary";
      }
      binaryCollation = binaryCollation || cursor.accept("BINARY");
    }
    return new TypeSpec(
        name, arguments, labels, unsigned, zerofill, characterSet, null, binaryCollation);
  }

  private static Object readLabel(TokenCursor cursor) {
    return cursor.isAt(Token.Kind.HEX_DIGITS) || cursor.isAt(Token.Kind.BINARY_DIGITS)
        ? DefaultParser.readBytes(cursor)
        : cursor.readString();
  }

  private static TypeName readTypeName(TokenCursor cursor) {
    if (cursor.getDialect().realAsFloat() && cursor.accept("REAL")) {
      return TypeName.FLOAT;
    }
    for (Map.Entry<String[], TypeName> synonym : SYNONYM_WORDS) {
      if (cursor.accept(synonym.getKey())) {
        return synonym.getValue();
      }
    }
    for (TypeName name : TypeName.values()) {
      if (cursor.accept(name.name())) {
        return name;
      }
    }
    throw cursor.createError("expected a column type");
  }

  private static List<Long> readArguments(TokenCursor cursor, TypeName name) {
    int start = cursor.getIndex();
    // MySQL ignores the fraction of a length, but accepts none in the precision of a time.
    Matcher fractional = FRACTIONAL_LENGTH.matcher(cursor.peekToken(1).value());
    if (cursor.isAt("(")
        && cursor.peekToken(1).kind() == Token.Kind.NUMBER
        && fractional.matches()
        && name.maxArgumentCount > 0
        && !List.of(TypeName.TIME, TypeName.DATETIME, TypeName.TIMESTAMP, TypeName.DOUBLE)
            .contains(name)) {
      cursor.expect("(");
      cursor.readToken();
      cursor.expect(")");
      return List.of(Long.parseLong("0" + fractional.group(1)));
    }
    List<Long> arguments =
        cursor.isAt("(")
            ? cursor.readParenthesizedList(
                () -> cursor.readInteger().min(BigInteger.valueOf(Long.MAX_VALUE)).longValue())
            : List.of();
    if (arguments.size() < name.minArgumentCount
        || arguments.size() > name.maxArgumentCount
        || (name == TypeName.DOUBLE && arguments.size() == 1)) {
      cursor.rewindTo(start);
      throw cursor.createError(name + " does not take " + arguments.size() + " arguments");
    }
    return arguments;
  }
}
