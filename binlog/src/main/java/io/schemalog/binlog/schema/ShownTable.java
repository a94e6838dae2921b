package io.schemalog.binlog.schema;

import static java.util.Objects.requireNonNull;

import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.binlog.source.ServerFacts;
import io.schemalog.catalog.Column;
import io.schemalog.catalog.IndexDefinition;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.sql.ddl.syntax.IndexSpec;
import io.schemalog.sql.ddl.syntax.TableClause;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A table as the server has it now, and the statements that have altered it since the followed one.
 *
 * @param definition has no columns if the name is a view's
 */
record ShownTable(TableDefinition definition, TableTrace trace) {
  private static final int ACCESS_DENIED_ERROR = 1142;

  /** Returns null if {@code name} is absent or its definition is unreadable. */
  static @Nullable ShownTable read(
      ServerFacts server, String database, String name, TableTrace trace) {
    return server
        .query(session -> Optional.ofNullable(readDefinition(session, server, database, name)))
        .map(definition -> new ShownTable(definition, trace))
        .orElse(null);
  }

  private static @Nullable TableDefinition readDefinition(
      MysqlSession session, ServerFacts server, String database, String name) throws SQLException {
    TableDefinition view = TableDefinition.of(List.of(), List.of());
    try {
      List<List<String>> rows =
          SessionServer.queryIfPresent(
              session, "SHOW CREATE TABLE " + SessionServer.quoteTable(database, name));
      if (rows.isEmpty()) {
        return null;
      }
      String sql = rows.getFirst().get(1);
      return sql.startsWith("CREATE TABLE ")
          ? FirstDefinitions.createResolver(session, database, server).resolveShownTable(sql)
          : view;
    } catch (SqlException _) {
      return null;
    } catch (SQLException failure) {
      // Only the text of a view needs the privilege SHOW VIEW.
      if (failure.getErrorCode() == ACCESS_DENIED_ERROR
          && !session
              .queryRows(
                  "SELECT 1 FROM information_schema.tables WHERE table_schema = ? AND table_name = ? AND table_type = 'VIEW'",
                  database,
                  name)
              .isEmpty()) {
        return view;
      }
      throw failure;
    }
  }

  boolean isView() {
    return definition.columns().isEmpty();
  }

  /**
   * Returns the column that had {@code name} after the followed statement, unless it was redefined.
   */
  @Nullable Column findColumn(String name) {
    String current = trace.findColumnName(name, /* requiresDefinition= */ true);
    return current == null ? null : definition.findColumn(current);
  }

  /**
   * Returns the current form of {@code index} of {@code table}, unless it or one of its columns was
   * replaced.
   */
  @Nullable IndexDefinition findIndex(IndexDefinition index, TableDefinition table) {
    if (trace.hasClause(
            clause ->
                clause instanceof TableClause.DropIndex drop
                    && drop.name().equalsIgnoreCase(index.name()))
        || index.parts().stream()
            .flatMap(part -> Stream.ofNullable(table.findColumnById(part.columnId())))
            .anyMatch(column -> findColumn(column.name()) == null)) {
      return null;
    }
    return definition.indexes().stream()
        .filter(other ->
            other.name().equals(index.name()) && other.parts().size() == index.parts().size())
        .findFirst()
        .orElse(null);
  }

  /**
   * Returns the definition right after the followed statement, or null if a later one has discarded
   * a part of it.
   */
  @Nullable TableDefinition undoAlterations() {
    TableDefinition result = definition;
    for (TableTrace.Alteration alteration : trace.alterations().reversed()) {
      List<TableClause> inverse = new ArrayList<>();
      for (TableClause clause : alteration.clauses()) {
        switch (clause) {
          case TableClause.AddColumn add ->
              inverse.add(new TableClause.DropColumn(add.column().name()));
          case TableClause.RenameColumn(String from, String to) ->
              inverse.add(new TableClause.RenameColumn(to, from));
          case TableClause.RenameIndex(String from, String to) ->
              inverse.add(new TableClause.RenameIndex(to, from));
          case TableClause.AddIndex(IndexSpec index)
              when index.name() != null && index.kind() != IndexDefinition.Kind.PRIMARY ->
              inverse.add(new TableClause.DropIndex(requireNonNull(index.name())));
          case TableClause.AddIndex(IndexSpec index)
              when index.parts().stream()
                  .allMatch(part -> addsColumn(alteration, part.column())) -> {}
          case TableClause.StorageOption _,
              TableClause.ChangePartitions _,
              TableClause.Unenforceable _,
              TableClause.ReplaceRows _,
              TableClause.SetAutoIncrement _ -> {}
          default -> {
            return null;
          }
        }
      }
      result = new TableTrace.Alteration(inverse, alteration.rules()).applyTo("", result);
    }
    return result;
  }

  private static boolean addsColumn(TableTrace.Alteration alteration, @Nullable String name) {
    return alteration.clauses().stream()
        .anyMatch(clause ->
            clause instanceof TableClause.AddColumn add
                && add.column().name().equalsIgnoreCase(name));
  }
}
