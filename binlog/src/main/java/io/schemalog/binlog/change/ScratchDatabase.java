package io.schemalog.binlog.change;

import static io.schemalog.sql.ddl.render.SqlText.quoteIdentifier;

import io.schemalog.binlog.schema.ShownTexts;
import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.binlog.topology.TopologyMonitor;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.protocol.control.ControlRequest.TryStatements;
import io.schemalog.sql.ddl.MysqlSettings;
import io.schemalog.sql.ddl.render.AlterClauses;
import io.schemalog.sql.ddl.syntax.DdlParser;
import io.schemalog.sql.ddl.syntax.DdlStatement;
import io.schemalog.sql.ddl.syntax.TableClause;
import io.schemalog.sql.ddl.text.TableText;
import io.schemalog.sql.revert.ImplicitIndexes;
import java.sql.SQLException;
import java.sql.SQLTransientException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Runs DDL on empty tables in a database of its own, to learn whether MySQL accepts it and what it
 * gives. Nothing reaches the binary log, so no replica, reader or history sees it. A user lock
 * gives the database to one session at a time. See journal/definition-text.md.
 *
 * @param session has the settings of a revert, and is of no other use afterwards
 * @param database the followed database
 */
public record ScratchDatabase(MysqlSession session, String database) {
  public static final String NAME = "schemalog_scratch";

  /** What can make MySQL refuse to drop or rename a part: keys, partitions or a zero date. */
  private static final Pattern DEPENDENCY =
      Pattern.compile("REFERENCES|PARTITION|-00|-3[01]|-02-29");

  /** May execute a statement in another form. */
  interface Interceptor {
    /** Returns whether it has executed {@code sql}, the rewritten statement at {@code index}. */
    boolean tryExecute(int index, String sql) throws SQLException;
  }

  /**
   * Returns the text of the request's tables after its statements.
   *
   * @throws SqlException if MySQL refuses a statement, or the account lacks a privilege
   * @throws SQLException if another attempt may succeed. The database may then remain.
   */
  public Map<String, String> tryStatements(TryStatements request) throws SQLException {
    return tryStatements(request, null);
  }

  Map<String, String> tryStatements(TryStatements request, @Nullable Interceptor interceptor)
      throws SQLException {
    Map<String, String> originals =
        request.copiesTables() ? readRelatedTables(request.statements()) : Map.of();
    if (interceptor == null
        && request.tables().isEmpty()
        && originals.values().stream().noneMatch(sql -> DEPENDENCY.matcher(sql).find())) {
      return Map.of();
    } else if (database.equalsIgnoreCase(NAME)) {
      throw createError("the followed database must not be named " + NAME);
    }
    try {
      lockAndDrop();
      try {
        return runStatements(request, originals, interceptor);
      } finally {
        dropDatabase();
      }
    } catch (SQLException failure) {
      if (BatchRun.PRIVILEGE_ERRORS.contains(failure.getErrorCode())) {
        throw new SqlException(
            SqlError.ROLLOUT_STOPPED,
            "trying DDL on an empty copy needs more privileges on every MySQL server: GRANT SESSION_VARIABLES_ADMIN ON *.* TO %s; GRANT ALL ON %s.* TO %1$s"
                .formatted(formatAccount(), NAME),
            failure);
      }
      throw failure;
    }
  }

  /** Drops the database that a failed session has left. */
  public void dropAbandoned() throws SQLException {
    if (!database.equalsIgnoreCase(NAME)
        && !session
            .queryRows("SELECT 1 FROM information_schema.schemata WHERE schema_name = ?", NAME)
            .isEmpty()) {
      lockAndDrop();
    }
  }

  private void lockAndDrop() throws SQLException {
    session.execute("SET sql_log_bin = 0");
    if (!session.queryValue("SELECT GET_LOCK(?, 1)", NAME).equals("1")) {
      throw new SQLTransientException("another session is using database " + NAME);
    }
    dropDatabase();
  }

  private void dropDatabase() throws SQLException {
    session.execute("DROP DATABASE IF EXISTS " + NAME);
  }

  private Map<String, String> runStatements(
      TryStatements request, Map<String, String> originals, @Nullable Interceptor interceptor)
      throws SQLException {
    String collation = request.collation();
    session.execute(
        "CREATE DATABASE "
            + NAME
            + (collation == null ? "" : " COLLATE " + quoteIdentifier(collation)));
    session.execute("USE " + NAME);
    ScratchStatements rewriter = new ScratchStatements(database);
    String sqlMode =
        request.allowsZeroDates() ? "STRICT_ALL_TABLES" : session.queryValue("SELECT @@sql_mode");
    // A copy has whatever its original was once allowed to have.
    session.execute(
        "SET sql_mode = ALLOW_INVALID_DATES, foreign_key_checks = OFF, innodb_strict_mode = OFF, sql_require_primary_key = OFF, sql_generate_invisible_primary_key = OFF"
            + formatParentKeyRule("OFF"));
    for (Map.Entry<String, String> original : originals.entrySet()) {
      String subject = "an empty copy of table " + original.getKey();
      executeStatement(rewriter.rewriteStatement(original.getValue()), Map.of(), subject);
      for (String sql :
          AlterClauses.listDropDefaults(
              original.getKey(), new TableText(original.getValue()).getDefinition().columns())) {
        executeStatement(sql, Map.of(), subject);
      }
    }
    session.execute(
        "SET sql_mode = '%s', innodb_strict_mode = DEFAULT, sql_require_primary_key = DEFAULT, sql_generate_invisible_primary_key = DEFAULT%s"
            .formatted(sqlMode, formatParentKeyRule("DEFAULT")));
    for (int index = 0; index < request.statements().size(); index++) {
      String sql = request.statements().get(index);
      String rewritten = rewriter.rewriteStatement(sql);
      Map<String, String> variables =
          request.variables().isEmpty() ? Map.of() : request.variables().get(index);
      session.execute(
          "SET foreign_key_checks = "
              + (request.copiesTables()
                  && !"0".equals(variables.get(MysqlSettings.FOREIGN_KEY_CHECKS))
                  && !ScratchStatements.hasForeignParent(rewritten)
                  && !ImplicitIndexes.skipsForeignKeyChecks(sql)));
      if (interceptor == null || !interceptor.tryExecute(index, rewritten)) {
        executeStatement(rewritten, variables, sql.replaceAll("\\s+", " "));
      }
    }
    Map<String, String> texts = new ShownTexts(session, NAME).readTexts(request.tables());
    texts.replaceAll((_, sql) -> rewriter.restoreParents(sql));
    return texts;
  }

  private void executeStatement(String sql, Map<String, String> variables, String subject)
      throws SQLException {
    try {
      new DdlSession(session).executeWithVariables(sql, variables);
    } catch (SQLException failure) {
      if (BatchRun.isTransient(failure)
          || BatchRun.PRIVILEGE_ERRORS.contains(failure.getErrorCode())) {
        throw failure;
      }
      throw createError(
          "MySQL refuses %s (error %d: %s)"
              .formatted(
                  subject,
                  failure.getErrorCode(),
                  TopologyMonitor.describeFailure(failure).replace(NAME, database)));
    }
  }

  /**
   * Returns the texts of the tables that {@code statements} name, of the parents and children of
   * those, and of the tables that have the name of an added constraint.
   */
  private Map<String, String> readRelatedTables(List<String> statements) throws SQLException {
    Set<String> named = new HashSet<>();
    Set<String> tables = new TreeSet<>();
    Set<String> constraintNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    for (String sql : statements) {
      DdlStatement statement = DdlParser.parseStatement(sql);
      named.addAll(statement.listTableNames());
      for (TableClause clause :
          switch (statement) {
            case DdlStatement.AlterTable alter -> alter.clauses();
            case DdlStatement.CreateTable create -> create.clauses();
            default -> List.<TableClause>of();
          }) {
        if (clause instanceof TableClause.AddForeignKey add) {
          tables.add(add.key().parent().name());
          constraintNames.add(String.valueOf(add.name()));
        } else if (clause instanceof TableClause.AddCheck add) {
          constraintNames.add(String.valueOf(add.name()));
        }
      }
    }
    tables.addAll(named);
    for (List<String> key :
        session.queryRows(
            "SELECT table_name, referenced_table_name FROM information_schema.referential_constraints WHERE constraint_schema = ? AND unique_constraint_schema = constraint_schema",
            database)) {
      tables.addAll(key.stream().anyMatch(named::contains) ? key : List.of());
    }
    for (List<String> constraint :
        constraintNames.isEmpty()
            ? List.<List<String>>of()
            : session.queryRows(
                "SELECT table_name, constraint_name FROM information_schema.table_constraints WHERE table_schema = ? AND constraint_type IN ('CHECK', 'FOREIGN KEY')",
                database)) {
      if (constraintNames.contains(constraint.getLast())) {
        tables.add(constraint.getFirst());
      }
    }
    return new ShownTexts(session, database).readTexts(tables);
  }

  private String formatAccount() throws SQLException {
    String account = session.queryValue("SELECT CURRENT_USER()");
    int separator = account.lastIndexOf('@');
    return quoteIdentifier(account.substring(0, separator))
        + "@"
        + quoteIdentifier(account.substring(separator + 1));
  }

  private static SqlException createError(String message) {
    return new SqlException(SqlError.ROLLOUT_STOPPED, message);
  }

  private String formatParentKeyRule(String value) {
    return session.getVersion().restrictsParentKeys()
        ? ", restrict_fk_on_non_standard_key = " + value
        : "";
  }
}
