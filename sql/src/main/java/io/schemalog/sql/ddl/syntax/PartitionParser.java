package io.schemalog.sql.ddl.syntax;

import io.schemalog.sql.parser.ReservedWords;
import io.schemalog.sql.parser.Token;
import io.schemalog.sql.parser.TokenCursor;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The grammar of partitioning functions and lists of partitions. */
final class PartitionParser {
  /** The parts of an expression that MySQL shows as they were written. */
  private static final Pattern STABLE_OPERATION =
      Pattern.compile(
          "[-+*%]|0|[1-9][0-9]*|DIV|ABS|CEILING|FLOOR|YEAR|QUARTER|MONTH|DAYOF(WEEK|MONTH|YEAR)|WEEKDAY|HOUR|MINUTE|SECOND|TO_(DAYS|SECONDS)|UNIX_TIMESTAMP");

  private PartitionParser() {}

  /** Reads what follows {@code PARTITION BY}. */
  static TableClause.ChangePartitions readScheme(TokenCursor cursor) {
    PartitionScheme scheme = readFunction(cursor);
    int count = cursor.accept("PARTITIONS") ? readCount(cursor) : 1;
    if (cursor.accept("SUBPARTITION", "BY")) {
      scheme =
          new PartitionScheme(
              scheme.method(), scheme.columns(), scheme.operations(), readFunction(cursor));
      if (cursor.accept("SUBPARTITIONS")) {
        cursor.readToken();
      }
    }
    Map<String, PartitionValues> values = readDefinitions(cursor);
    return new TableClause.ChangePartitions(
        scheme, List.of(), values, values.isEmpty() ? count : 0);
  }

  /** Returns the effect of the operation on partitions at {@code cursor}, which stays there. */
  static TableClause.ChangePartitions peekOperation(TokenCursor cursor) {
    int startIndex = cursor.getIndex();
    Token verb = cursor.readToken();
    cursor.readToken();
    if (!verb.matches("DROP")) {
      cursor.acceptAny("NO_WRITE_TO_BINLOG", "LOCAL");
    }
    List<String> removedNames = List.of();
    int count = 0;
    if (verb.matches("COALESCE")) {
      count = -readCount(cursor);
    } else if (verb.matches("ADD") && cursor.accept("PARTITIONS")) {
      count = readCount(cursor);
    } else if ((verb.matches("DROP") || verb.matches("REORGANIZE")) && cursor.isAtIdentifier()) {
      removedNames = cursor.readList(cursor::readIdentifier);
      cursor.accept("INTO");
    }
    Map<String, PartitionValues> values = readDefinitions(cursor);
    cursor.rewindTo(startIndex);
    return new TableClause.ChangePartitions(null, removedNames, values, count);
  }

  private static PartitionScheme readFunction(TokenCursor cursor) {
    String method =
        (cursor.accept("LINEAR") ? "LINEAR " : "")
            + cursor.peekToken(0).value().toUpperCase(Locale.ROOT);
    cursor.expectAny("HASH", "KEY", "RANGE", "LIST");
    cursor.acceptAny("COLUMNS", "FIELDS");
    if (cursor.accept("ALGORITHM", "=")) {
      cursor.readToken();
    }
    List<Token> tokens = cursor.accept("(", ")") ? List.of() : cursor.readParenthesizedTokens();
    List<String> columns = new ArrayList<>();
    List<String> operations = new ArrayList<>();
    boolean followsOperand = false;
    for (int index = 0; index < tokens.size(); index++) {
      Token token = tokens.get(index);
      Token next = tokens.get(Math.min(index + 1, tokens.size() - 1));
      boolean isName =
          token.kind() == Token.Kind.QUOTED_IDENTIFIER
              || (token.kind() == Token.Kind.WORD && !ReservedWords.isReserved(token.value()));
      if (isName && Stream.of("(", ".", "FROM").noneMatch(next::matches)) {
        columns.add(token.value().toLowerCase(Locale.ROOT));
      } else if (Stream.of("(", ")", ",", ".").noneMatch(token::matches)
          && !next.matches(".")
          && (followsOperand || !token.matches("+"))) {
        operations.add(
            followsOperand && token.matches("MOD")
                ? "%"
                : token.value().toUpperCase(Locale.ROOT) + formatRadix(token));
      }
      followsOperand = isName || token.matches(")") || token.kind() == Token.Kind.NUMBER;
    }
    boolean isStable = operations.stream().allMatch(STABLE_OPERATION.asMatchPredicate());
    return new PartitionScheme(
        method, columns, isStable ? String.join(" ", operations) : null, null);
  }

  private static int readCount(TokenCursor cursor) {
    return cursor.isAt(Token.Kind.HEX_DIGITS)
        ? new BigInteger("0" + cursor.readToken().value(), 16).intValue()
        : cursor.readSmallInteger();
  }

  private static Map<String, PartitionValues> readDefinitions(TokenCursor cursor) {
    Map<String, PartitionValues> values = new LinkedHashMap<>();
    if (!cursor.isAt("(", "PARTITION")) {
      return values;
    }
    int startIndex = cursor.getIndex();
    cursor.readParenthesizedTokens();
    int endIndex = cursor.getIndex();
    cursor.rewindTo(startIndex);
    while (cursor.getIndex() < endIndex) {
      if (cursor.readToken().matches("PARTITION")) {
        String name = cursor.readIdentifier();
        values.put(
            name,
            new PartitionValues(
                cursor.accept("VALUES", "LESS", "THAN")
                    ? List.of(readTuple(cursor))
                    : cursor.accept("VALUES", "IN")
                        ? cursor.readParenthesizedList(() -> readListElement(cursor))
                        : List.of()));
      }
    }
    return values;
  }

  private static List<String> readListElement(TokenCursor cursor) {
    // A parenthesis can also start an operand, as in (1 + 2) * 3.
    int startIndex = cursor.getIndex();
    boolean isTuple = cursor.readTerm().size() > 1 && cursor.isAtAny(",", ")");
    cursor.rewindTo(startIndex);
    return isTuple ? readTuple(cursor) : List.of(readValue(cursor));
  }

  private static List<String> readTuple(TokenCursor cursor) {
    return cursor.accept("MAXVALUE")
        ? List.of("MAXVALUE")
        : cursor.readParenthesizedList(() -> readValue(cursor));
  }

  private static String readValue(TokenCursor cursor) {
    List<Token> tokens = new ArrayList<>();
    while (!cursor.isAtAny(",", ")")) {
      tokens.addAll(cursor.readTerm());
    }
    String sql = cursor.formatTokens(tokens);
    return sql.matches("(?i)MAXVALUE|NULL") ? sql.toUpperCase(Locale.ROOT) : sql;
  }

  /** Keeps the digits of another radix from being taken for a decimal number. */
  private static String formatRadix(Token token) {
    return token.kind() == Token.Kind.HEX_DIGITS || token.kind() == Token.Kind.BINARY_DIGITS
        ? " " + token.kind()
        : "";
  }
}
