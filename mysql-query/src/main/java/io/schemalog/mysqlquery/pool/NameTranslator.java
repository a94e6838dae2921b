package io.schemalog.mysqlquery.pool;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.sql.parser.DatabaseReferences;
import io.schemalog.sql.parser.DatabaseReferences.Reference;
import io.schemalog.sql.parser.DatabaseReferences.Role;
import io.schemalog.sql.parser.ReservedWords;
import io.schemalog.sql.parser.SqlDialect;
import io.schemalog.sql.parser.Token;
import java.util.List;
import java.util.Locale;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;

/**
 * Makes one statement of a client mean a shard's own database, and refuses one that names another
 * shard's on the same server. See journal/shard-databases.md.
 */
final class NameTranslator {
  private static final Pattern PLAIN_NAME = Pattern.compile("[A-Za-z]\\w*");

  /** These show each database under its own name. */
  private static final Set<String> UNTRANSLATED_DATABASES =
      Set.of("mysql", "performance_schema", "sys");

  private record Edit(int end, String replacement) {}

  private final ShardDatabase database;
  private final SystemTables systemTables;
  private final SqlDialect dialect;

  /** One character for each byte. */
  private final String text;

  private final List<Token> tokens;
  private final NavigableMap<Integer, Edit> editsByStart = new TreeMap<>();

  private NameTranslator(
      String text, SqlDialect dialect, ShardDatabase database, SystemTables systemTables) {
    this.database = database;
    this.systemTables = systemTables;
    this.dialect = dialect;
    this.text = text;
    this.tokens = DatabaseReferences.readTokens(text, dialect);
  }

  /** Returns {@code sql} itself if it needs no change. Throws error 1235 for a refusal. */
  static byte[] translate(
      byte[] sql, Set<String> syntaxModes, ShardDatabase database, SystemTables systemTables) {
    SqlDialect dialect =
        new SqlDialect(
            syntaxModes.contains("ANSI_QUOTES"),
            syntaxModes.contains("NO_BACKSLASH_ESCAPES"),
            /* realAsFloat= */ false,
            /* pipesAsConcat= */ false,
            /* highNotPrecedence= */ false,
            SqlDialect.DEFAULT.characterSet());
    String text = new String(sql, ISO_8859_1);
    String translated = new NameTranslator(text, dialect, database, systemTables).translateText();
    return translated.equals(text) ? sql : translated.getBytes(ISO_8859_1);
  }

  private String translateText() {
    if (matches(0, "SHOW")
        && matches(2, "STATUS")
        && (matches(1, "FUNCTION") || matches(1, "PROCEDURE"))) {
      int end = tokens.get(tokens.size() - (matches(tokens.size() - 1, ";") ? 2 : 1)).end();
      String filter = text.substring(tokens.get(2).end(), end);
      String query =
          SystemTables.formatRoutineStatus(
              tokens.get(1).value().toUpperCase(Locale.ROOT),
              matches(3, "LIKE") ? "WHERE Name" + filter : filter);
      return new NameTranslator(query, dialect, database, systemTables).translateText();
    }
    if (matches(0, "SHOW")
        && matches(1, "CREATE")
        && (matches(2, "DATABASE") || matches(2, "SCHEMA"))
        && tokens.getLast().value().equalsIgnoreCase(database.clientName)) {
      return SystemTables.formatDatabaseCreation(database, matches(3, "IF"));
    }
    boolean readsUntranslatedTable = false;
    for (Reference reference : DatabaseReferences.find(tokens)) {
      String name = tokens.get(reference.index()).value().toLowerCase(Locale.ROOT);
      readsUntranslatedTable |= UNTRANSLATED_DATABASES.contains(name);
      if (name.equalsIgnoreCase(database.clientName)) {
        replaceName(reference.index(), database.name);
      } else if (name.equals("information_schema")) {
        replaceSystemTable(reference);
      } else if (database.isOtherShard(name)) {
        throw new SqlException(
            SqlError.NOT_SUPPORTED,
            "The database '%s' is another shard's; name that shard, as in '%s:0'"
                .formatted(name, database.clientName));
      }
    }
    for (int index = 0; index < tokens.size(); index++) {
      if (database.alias != null && !readsUntranslatedTable && isDatabaseCall(index)) {
        String call = text.substring(tokens.get(index).start(), tokens.get(index + 2).end());
        replaceTokens(index, index + 2, database.alias.replaceCall(call));
      } else if (matches(0, "SHOW")
          && tokens.get(index).kind() != Token.Kind.STRING
          && tokens.get(index).value().equalsIgnoreCase("Tables_in_" + database.clientName)) {
        replaceName(index, "Tables_in_" + database.name);
      }
    }
    return applyEdits();
  }

  private boolean isDatabaseCall(int index) {
    return matches(index + 1, "(")
        && (matches(index, "DATABASE") || matches(index, "SCHEMA"))
        && matches(index + 2, ")")
        && !matches(index - 1, ".");
  }

  private void replaceSystemTable(Reference reference) {
    int index = reference.index();
    boolean isDescription =
        matches(0, "SHOW")
            || matches(index - 1, "DESCRIBE")
            || matches(index - 1, "DESC")
            || matches(index - 1, "EXPLAIN");
    Token table = isDescription ? null : tokens.get(index + 2);
    String view = table == null ? null : systemTables.formatView(table.value(), database);
    if (table == null || view == null) {
      return;
    }
    String name = "`" + table.value() + "`";
    if (reference.role() == Role.COLUMN || hasAlias(index + 3)) {
      replaceTokens(index, index + 2, reference.role() == Role.COLUMN ? name : view);
    } else if (matches(index - 1, "TABLE")) {
      replaceTokens(index - 1, index + 2, "SELECT * FROM " + view + " AS " + name);
    } else {
      replaceTokens(index, index + 2, view + " AS " + name);
    }
  }

  private boolean hasAlias(int index) {
    return index < tokens.size()
        && switch (tokens.get(index).kind()) {
          case QUOTED_IDENTIFIER -> true;
          case WORD -> matches(index, "AS") || !ReservedWords.isReserved(tokens.get(index).value());
          default -> false;
        };
  }

  /** It keeps the quoting, which is a part of an expression's label. */
  private void replaceName(int index, String name) {
    Token token = tokens.get(index);
    String quote =
        token.kind() != Token.Kind.WORD
            ? text.substring(token.start(), token.start() + 1)
            : PLAIN_NAME.matcher(name).matches() && !ReservedWords.isReserved(name) ? "" : "`";
    replaceTokens(index, index, quote + name + quote);
  }

  private void replaceTokens(int first, int last, String replacement) {
    editsByStart.put(tokens.get(first).start(), new Edit(tokens.get(last).end(), replacement));
  }

  private String applyEdits() {
    if (editsByStart.isEmpty()) {
      return text;
    }
    StringBuilder edited = new StringBuilder(text);
    editsByStart
        .reversed()
        .forEach((start, edit) -> edited.replace(start, edit.end, edit.replacement));
    return edited.toString();
  }

  private boolean matches(int index, String keywordOrSymbol) {
    return index >= 0 && index < tokens.size() && tokens.get(index).matches(keywordOrSymbol);
  }
}
