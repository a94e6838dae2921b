package io.schemalog.router.session.local;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.value.WildcardSyntax;
import io.schemalog.plan.Refusals;
import io.schemalog.sql.parser.TableName;
import io.schemalog.sql.parser.TokenCursor;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Parses what follows the keyword SHOW. */
final class ShowParser {
  /** Bounds the time to match each name. */
  private static final int MAX_PATTERN_LENGTH = 1024;

  private final TokenCursor cursor;

  ShowParser(TokenCursor cursor) {
    this.cursor = cursor;
  }

  SessionStatement readShow(String clusterDatabase) {
    if (cursor.accept("SHARD", "VERSIONS")) {
      return new SessionStatement.ShowShardVersions();
    }
    if (cursor.accept("CREATE", "TABLE")) {
      return new SessionStatement.ShowCreateTable(cursor.readTableName());
    }
    if (cursor.acceptAny("DATABASES", "SCHEMAS")) {
      return new SessionStatement.ShowDatabases(readFilter(/* ignoreCase= */ false));
    }
    if (cursor.accept("WARNINGS")) {
      return new SessionStatement.ShowWarnings();
    }
    if (cursor.accept("VARIABLES") || cursor.accept("SESSION", "VARIABLES")) {
      return new SessionStatement.ShowVariables(readVariableFilter());
    }
    boolean full = cursor.accept("FULL");
    if (cursor.accept("TABLES")) {
      return new SessionStatement.ShowTables(
          "Tables_in_" + clusterDatabase,
          readDatabase(),
          full,
          readFilter(/* ignoreCase= */ false));
    }
    if (cursor.acceptAny("COLUMNS", "FIELDS")) {
      cursor.expectAny("FROM", "IN");
      TableName table = cursor.readTableName();
      String database = readDatabase();
      return new SessionStatement.ShowColumns(
          database == null ? table : new TableName(database, table.name()),
          full,
          readFilter(/* ignoreCase= */ true));
    }
    throw Refusals.create("SHOW " + cursor.readToken().value());
  }

  private @Nullable String readDatabase() {
    return cursor.acceptAny("FROM", "IN") ? cursor.readIdentifier() : null;
  }

  private Predicate<String> readFilter(boolean ignoreCase) {
    if (cursor.isAt("WHERE")) {
      throw Refusals.create("this form of SHOW ... WHERE");
    }
    if (!cursor.accept("LIKE")) {
      return _ -> true;
    }
    String pattern = cursor.readString();
    if (pattern.length() > MAX_PATTERN_LENGTH) {
      throw new SqlException(
          SqlError.LIMIT_EXCEEDED,
          "The pattern of SHOW exceeds the limit of " + MAX_PATTERN_LENGTH + " characters");
    }
    WildcardSyntax syntax = ignoreCase ? WildcardSyntax.LIKE_IGNORING_CASE : WildcardSyntax.LIKE;
    return name -> syntax.matches(pattern, name);
  }

  private Predicate<String> readVariableFilter() {
    if (!cursor.accept("WHERE", "Variable_name")) {
      return readFilter(/* ignoreCase= */ true);
    }
    Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    do {
      if (cursor.accept("IN")) {
        names.addAll(cursor.readParenthesizedList(cursor::readString));
      } else {
        cursor.expect("=");
        names.add(cursor.readString());
      }
    } while (cursor.accept("OR", "Variable_name"));
    return names::contains;
  }
}
