package io.schemalog.sql.replay;

import io.schemalog.catalog.Collation;
import io.schemalog.catalog.SqlError;
import io.schemalog.sql.ddl.Collations;
import io.schemalog.sql.ddl.DdlErrors;
import io.schemalog.sql.ddl.DdlRules;
import io.schemalog.sql.ddl.syntax.DdlParser;
import io.schemalog.sql.ddl.syntax.TableClause;
import io.schemalog.sql.parser.TableName;
import io.schemalog.sql.parser.TokenCursor;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The databases that replayed scripts name, of which one can hold tables. Before any {@code USE},
 * an unqualified table is in that one. Confined to one thread.
 */
final class ReplayedDatabases {
  private final Map<String, Collation> collations = new HashMap<>();
  private final Collation defaultCollation;

  /** The collation of the latest {@code CREATE} or {@code ALTER DATABASE}. */
  private Collation latestCollation;

  private @Nullable String currentName;
  private @Nullable String tableDatabaseName;

  /** {@code defaultCollation} is that of a database for which the scripts declare none. */
  ReplayedDatabases(Collation defaultCollation) {
    this.defaultCollation = defaultCollation;
    this.latestCollation = defaultCollation;
  }

  void startScript() {
    currentName = null;
  }

  void applyUse(String sql) {
    TokenCursor cursor = new TokenCursor(sql);
    cursor.expect("USE");
    currentName = cursor.readToken().value();
  }

  /** Applies {@code CREATE} or {@code ALTER DATABASE}. */
  void applyOptions(String sql) {
    TokenCursor cursor = new TokenCursor(sql);
    boolean isCreate = cursor.readToken().matches("CREATE");
    cursor.readToken();
    boolean ifNotExists = cursor.accept("IF", "NOT", "EXISTS");
    String name =
        cursor.isAtIdentifier() && !cursor.isAt("CHARSET")
            ? cursor.readIdentifier()
            : getDefaultName();
    if (ifNotExists && collations.containsKey(name)) {
      return;
    }
    TableClause.SetCharacterSet options = DdlParser.parseDatabaseOptions(new TokenCursor(sql));
    latestCollation =
        Collations.resolveCollation(
            options.characterSet(),
            options.collation(),
            isCreate ? defaultCollation : getCollation(name),
            DdlRules.OFFLINE);
    if (name != null) {
      collations.put(name, latestCollation);
    }
  }

  /** Applies {@code DROP DATABASE}, and returns whether that database held the tables. */
  boolean applyDrop(String sql) {
    TokenCursor cursor = new TokenCursor(sql);
    cursor.expect("DROP");
    cursor.readToken();
    cursor.accept("IF", "EXISTS");
    String name = cursor.readIdentifier();
    collations.remove(name);
    boolean heldTables = name.equals(tableDatabaseName);
    if (heldTables) {
      tableDatabaseName = null;
    }
    return heldTables;
  }

  /** Records the database of {@code table}, and refuses a second one. */
  void registerTable(TableName table) {
    String name = table.database() == null ? getDefaultName() : table.database();
    if (tableDatabaseName != null && !tableDatabaseName.equals(name)) {
      throw DdlErrors.create(
          SqlError.NOT_SUPPORTED,
          "table '%s' is in database '%s', but earlier tables are in '%s'; replay one database at a"
              + " time",
          table.name(),
          String.valueOf(name),
          tableDatabaseName);
    }
    tableDatabaseName = name;
  }

  DdlRules getRules() {
    return DdlRules.forMysql(getCollation(tableDatabaseName));
  }

  private Collation getCollation(@Nullable String name) {
    return name == null ? latestCollation : collations.getOrDefault(name, defaultCollation);
  }

  private @Nullable String getDefaultName() {
    return currentName == null ? tableDatabaseName : currentName;
  }
}
