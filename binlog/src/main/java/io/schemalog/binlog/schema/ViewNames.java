package io.schemalog.binlog.schema;

import static java.util.stream.Collectors.toUnmodifiableSet;

import io.schemalog.binlog.source.GtidSet;
import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.binlog.source.ServerFacts;
import io.schemalog.catalog.SqlException;
import io.schemalog.sql.ddl.syntax.DdlStatement;
import io.schemalog.sql.parser.TableName;
import io.schemalog.sql.parser.TokenCursor;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Tracks the names of the database's views, which {@link ConditionalCreation} needs. */
public final class ViewNames {
  /** The views that a server had after exactly the transactions {@code executed}. */
  public record Inspection(GtidSet executed, Set<String> names) {}

  private ViewNames() {}

  /** Returns null if the views have changed during the queries. */
  public static @Nullable Inspection inspectServer(ServerFacts server, String database) {
    return server
        .query(session -> {
          Set<String> names = queryNames(session, database);
          Inspection inspection = new Inspection(session.queryExecutedSet(), names);
          return names.equals(queryNames(session, database))
              ? Optional.of(inspection)
              : Optional.<Inspection>empty();
        })
        .orElse(null);
  }

  public static Set<String> queryNames(MysqlSession session, String database) throws SQLException {
    return session
        .queryRows(
            "SELECT table_name FROM information_schema.tables WHERE table_schema = ? AND table_type = 'VIEW'",
            database)
        .stream()
        .map(List::getFirst)
        .collect(toUnmodifiableSet());
  }

  /** Returns the views after {@code statement}. Null stands for unknown ones. */
  public static @Nullable Set<String> applyStatement(
      @Nullable Set<String> views, LoggedStatement statement) {
    if (statement.dropsTrackedDatabase()) {
      return Set.of();
    } else if (views == null) {
      return null;
    }
    try {
      Set<String> updated = new HashSet<>(views);
      updateNames(updated, statement);
      return Set.copyOf(updated);
    } catch (SqlException _) {
      return null;
    }
  }

  private static void updateNames(Set<String> views, LoggedStatement statement) {
    TableNames names = statement.getTableNames();
    TokenCursor cursor = statement.createCursor();
    if (cursor.accept("DROP", "VIEW")) {
      var _ = cursor.accept("IF", "EXISTS");
      cursor
          .readList(cursor::readTableName)
          .forEach(view -> views.remove(names.mapName(view).name()));
    } else if (cursor.accept("CREATE", "ALGORITHM")
        || cursor.accept("CREATE", "OR", "REPLACE", "ALGORITHM")) {
      // MySQL writes this part of the statement itself, with all options.
      while (!cursor.accept("SQL", "SECURITY", "DEFINER")
          && !cursor.accept("SQL", "SECURITY", "INVOKER")) {
        if (cursor.isAtEnd()) {
          throw cursor.createError("expected VIEW");
        }
        var _ = cursor.readToken();
      }
      var _ = cursor.accept("JSON", "RELATIONAL", "DUALITY");
      cursor.expect("VIEW");
      var _ = cursor.accept("IF", "NOT", "EXISTS");
      TableName view = names.normalizeName(cursor.readTableName());
      if (view.database() == null) {
        views.add(view.name());
      }
    } else if (cursor.isAt("RENAME")
        && statement.findParsedDdl() instanceof DdlStatement.RenameTables rename) {
      // MySQL moves no view to another database.
      for (DdlStatement.RenameTables.Step step : rename.steps()) {
        if (views.remove(names.mapName(step.from()).name())) {
          views.add(names.mapName(step.to()).name());
        }
      }
    }
  }
}
