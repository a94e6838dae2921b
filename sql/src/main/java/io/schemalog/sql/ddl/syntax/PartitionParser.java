package io.schemalog.sql.ddl.syntax;

import io.schemalog.sql.parser.ReservedWords;
import io.schemalog.sql.parser.Token;
import io.schemalog.sql.parser.TokenCursor;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The grammar of partitioning functions and lists of partitions. */
final class PartitionParser {
  private PartitionParser() {}

  /** Reads what follows {@code PARTITION BY}. */
  static TableClause.ChangePartitions readScheme(TokenCursor cursor) {
    PartitionScheme scheme = readFunction(cursor);
    int count = cursor.accept("PARTITIONS") ? readCount(cursor) : 1;
    if (cursor.accept("SUBPARTITION", "BY")) {
      scheme = new PartitionScheme(scheme.method(), scheme.columns(), readFunction(cursor));
      if (cursor.accept("SUBPARTITIONS")) {
        cursor.readToken();
      }
    }
    List<String> names = readDefinedNames(cursor);
    return new TableClause.ChangePartitions(scheme, List.of(), names, names.isEmpty() ? count : 0);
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
    List<String> addedNames = readDefinedNames(cursor);
    cursor.rewindTo(startIndex);
    return new TableClause.ChangePartitions(null, removedNames, addedNames, count);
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
    for (int index = 0; index < tokens.size(); index++) {
      Token token = tokens.get(index);
      Token next = tokens.get(Math.min(index + 1, tokens.size() - 1));
      boolean isName =
          token.kind() == Token.Kind.QUOTED_IDENTIFIER
              || (token.kind() == Token.Kind.WORD && !ReservedWords.isReserved(token.value()));
      if (isName && Stream.of("(", ".", "FROM").noneMatch(next::matches)) {
        columns.add(token.value().toLowerCase(Locale.ROOT));
      }
    }
    return new PartitionScheme(method, columns, null);
  }

  private static int readCount(TokenCursor cursor) {
    return cursor.isAt(Token.Kind.HEX_DIGITS)
        ? new BigInteger("0" + cursor.readToken().value(), 16).intValue()
        : cursor.readSmallInteger();
  }

  private static List<String> readDefinedNames(TokenCursor cursor) {
    List<Token> tokens =
        cursor.isAt("(", "PARTITION") ? cursor.readParenthesizedTokens() : List.of();
    return IntStream.range(1, tokens.size())
        .filter(index -> tokens.get(index - 1).matches("PARTITION"))
        .mapToObj(index -> tokens.get(index).value())
        .toList();
  }
}
