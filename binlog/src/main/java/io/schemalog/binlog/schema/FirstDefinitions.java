package io.schemalog.binlog.schema;

import static java.util.Objects.requireNonNull;

import io.schemalog.binlog.source.Anchors;
import io.schemalog.binlog.source.GtidSet;
import io.schemalog.binlog.source.MultiStatementOption;
import io.schemalog.binlog.source.MysqlConnector;
import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.binlog.source.ServerFacts;
import io.schemalog.binlog.source.SourceContext;
import io.schemalog.binlog.source.SourceState;
import io.schemalog.binlog.source.UnfollowableException;
import io.schemalog.catalog.Collation;
import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnDefault;
import io.schemalog.catalog.IndexDefinition;
import io.schemalog.catalog.SchemaChange;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableChange;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TableVersion;
import io.schemalog.catalog.history.SchemaHistory;
import io.schemalog.sql.ddl.LoggedSession;
import io.schemalog.sql.ddl.render.CreateTableText;
import io.schemalog.sql.ddl.render.SqlText;
import io.schemalog.sql.parser.SqlDialect;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Gatherers;

/**
 * The tables of a MySQL database at one GTID set, from which tracking starts or starts again.
 *
 * @param change gives a history these tables; one that the history has already counts as replaced
 *     if its definition differs
 */
public record FirstDefinitions(SchemaChange change, SourceState state) {
  private static final int LOCK_TIMEOUT_SECONDS = 30;
  private static final int MAX_XA_POLL_COUNT = 300;
  private static final int BATCH_TABLE_COUNT = 100;

  /**
   * Reads the definitions while DDL is blocked. Writes continue.
   *
   * @throws SQLException if the server fails, or DDL or a prepared XA transaction outlasts 30 s
   * @throws UnfollowableException if a definition is unreadable
   */
  public static FirstDefinitions read(
      MysqlConnector connector, String database, SchemaHistory history)
      throws SQLException, UnfollowableException {
    try (MysqlSession session = new MysqlSession(connector)) {
      // The last two release the lock of a leader that is paused or cut off.
      session.execute(
          "SET lock_wait_timeout = "
              + LOCK_TIMEOUT_SECONDS
              + ", wait_timeout = 10, net_write_timeout = 10");
      session.execute("LOCK INSTANCE FOR BACKUP");
      GtidSet executed = session.queryExecutedSet();
      List<List<String>> schemas =
          session.queryRows(
              "SELECT default_collation_name FROM information_schema.schemata WHERE schema_name = ?",
              database);
      Collation collation =
          schemas.isEmpty()
              ? LoggedStatement.ABSENT_DATABASE
              : new Collation(schemas.getFirst().getFirst());
      Map<String, TableDefinition> tables =
          readTables(session, database, new ServerFacts(connector));
      boolean hasSmallBounds = RangeBounds.queryAreSmall(session, database);
      Set<String> viewNames = ViewNames.queryNames(session, database);
      session.execute("UNLOCK INSTANCE");
      SourceContext context =
          new SourceContext(collation, Map.of(), waitForPreparedXa(session))
              .withSmallBounds(hasSmallBounds)
              .withViewNames(viewNames);
      String changeId = "definitions@" + history.knownIndex();
      String comment = "-- The definitions at GTID set '" + executed + "'";
      return new FirstDefinitions(
          new SchemaChange(changeId, comment, null, listChanges(tables, history)),
          new SourceState(executed, null, 0, 0, context, Anchors.EMPTY));
    }
  }

  /** Returns a resolver for the results of {@code SHOW CREATE TABLE} in {@code session}. */
  static LoggedDdl createResolver(MysqlSession session, String database, ServerFacts server)
      throws SQLException {
    LoggedSession settings =
        new LoggedSession(
            database,
            SqlDialect.DEFAULT,
            true,
            false,
            false,
            true,
            Collation.SERVER_DEFAULT,
            Instant.EPOCH,
            new SessionServer(server, database, "", null, 0));
    boolean foldsNames = !session.queryValue("SELECT @@lower_case_table_names").equals("0");
    return new LoggedDdl(database, foldsNames, Collation.SERVER_DEFAULT, settings);
  }

  /**
   * Takes no lock, so DDL may run between two tables. Enables multi-statements in {@code session}.
   */
  public static Map<String, TableDefinition> readTables(
      MysqlSession session, String database, ServerFacts server)
      throws SQLException, UnfollowableException {
    LoggedDdl resolver = createResolver(session, database, server);
    Map<String, TableDefinition> tables = new TreeMap<>();
    UnaryOperator<String> quoteTable = table -> SessionServer.quoteTable(database, table);
    MultiStatementOption.enableOption(session);
    for (List<String> batch :
        session
            .queryRows(
                "SELECT table_name FROM information_schema.tables WHERE table_schema = ? AND table_type = 'BASE TABLE'",
                database)
            .stream()
            .map(List::getFirst)
            .gather(Gatherers.windowFixed(BATCH_TABLE_COUNT))
            .toList()) {
      Iterator<String> texts =
          showTables(session, batch.stream().map(quoteTable).toList()).iterator();
      for (String table : batch) {
        try {
          tables.put(
              table,
              readFloatDefaults(
                  session, quoteTable.apply(table), resolver.resolveShownTable(texts.next())));
        } catch (SqlException failure) {
          throw new UnfollowableException(
              "the definition of table `" + table + "` is unreadable: " + failure.getMessage());
        }
      }
    }
    return tables;
  }

  /** Returns each result of {@code SHOW CREATE TABLE}, after one round trip. */
  private static List<String> showTables(MysqlSession session, List<String> quotedTables)
      throws SQLException {
    List<String> texts = new ArrayList<>();
    String sql = "SHOW CREATE TABLE " + String.join("; SHOW CREATE TABLE ", quotedTables);
    try (PreparedStatement statement = session.getConnection().prepareStatement(sql)) {
      statement.execute();
      do {
        ResultSet result = requireNonNull(statement.getResultSet());
        result.next();
        texts.add(result.getString(2));
      } while (statement.getMoreResults());
    }
    return texts;
  }

  /** {@code SHOW CREATE TABLE} rounds the default of a FLOAT to six digits. */
  static TableDefinition readFloatDefaults(
      MysqlSession session, String quotedTable, TableDefinition shown) throws SQLException {
    List<Column> columns = new ArrayList<>();
    for (Column column : shown.columns()) {
      String exact = "";
      if (column.type().length() == 0
          && column.defaultValue()
              instanceof ColumnDefault.Literal(Float value, boolean isParenthesized)
          && !isParenthesized
          && value != 0) {
        // The result is NULL for a NOT NULL column of an empty table. A hash join would read all
        // rows.
        exact =
            session.queryValue(
                "SELECT /*+ NO_BNL(t) */ DEFAULT(t.%s) + 0e0 FROM (SELECT 1) AS one LEFT JOIN %s AS t ON TRUE LIMIT 1"
                    .formatted(SqlText.quoteIdentifier(column.name()), quotedTable));
        if (exact.isEmpty()) {
          exact =
              session.queryValue(
                  "SELECT DEFAULT(%s) + 0e0, COUNT(*) FROM %s"
                      .formatted(SqlText.quoteIdentifier(column.name()), quotedTable));
        }
      }
      columns.add(
          exact.isEmpty()
              ? column
              : column.withDefault(new ColumnDefault.Literal(Float.valueOf(exact))));
    }
    return shown.withColumns(columns);
  }

  /**
   * The rows of an XA transaction that is prepared now precede the start. Its locks order it before
   * every later write to those rows, so once it has committed it counts as part of the start.
   */
  private static GtidSet waitForPreparedXa(MysqlSession session) throws SQLException {
    Set<List<String>> prepared = new HashSet<>(session.queryRows("XA RECOVER CONVERT XID"));
    for (int count = 0; !prepared.isEmpty(); count++) {
      if (count == MAX_XA_POLL_COUNT) {
        throw new SQLException(
            "XA transactions stay prepared; commit them or roll them back: " + prepared);
      }
      session.execute("DO SLEEP(0.1)");
      prepared.retainAll(new HashSet<>(session.queryRows("XA RECOVER CONVERT XID")));
    }
    return session.queryExecutedSet();
  }

  private static List<TableChange> listChanges(
      Map<String, TableDefinition> tables, SchemaHistory history) {
    Map<String, TableVersion> known = history.getVersionsAt(history.knownIndex());
    List<TableChange> changes = new ArrayList<>();
    tables.forEach((name, definition) -> {
      TableVersion version = known.remove(name);
      if (version == null || !hasSameText(version.definition(), definition)) {
        changes.add(
            new TableChange.Create(
                name, version == null ? TableChange.ABSENT : version.index(), definition));
      }
    });
    known.forEach((name, version) -> changes.add(new TableChange.Drop(name, version.index())));
    return changes;
  }

  /** Ignores ids and lineages, which MySQL does not have, and the order of indexes. */
  private static boolean hasSameText(TableDefinition known, TableDefinition shown) {
    return formatWithSortedIndexes(known).equals(formatWithSortedIndexes(shown));
  }

  private static String formatWithSortedIndexes(TableDefinition table) {
    List<IndexDefinition> indexes =
        table.indexes().stream().sorted(Comparator.comparing(IndexDefinition::name)).toList();
    return CreateTableText.format(
        "",
        TableDefinition.of(
            table.columns(), indexes, table.constraints(), table.collation(), table.comment()));
  }
}
