package io.schemalog.binlog.schema;

import static java.util.Objects.requireNonNull;

import io.schemalog.binlog.source.ServerFacts;
import io.schemalog.catalog.Column;
import io.schemalog.catalog.IndexDefinition;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.sql.ddl.syntax.IndexSpec;
import io.schemalog.sql.ddl.syntax.TableClause;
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
  /** Returns null if {@code name} is absent or its definition is unreadable. */
  static @Nullable ShownTable read(
      ServerFacts server, String database, String name, TableTrace trace) {
    return server
        .query(session -> {
          List<List<String>> rows =
              SessionServer.queryIfPresent(
                  session, "SHOW CREATE TABLE " + SessionServer.quoteTable(database, name));
          try {
            return rows.isEmpty()
                ? Optional.<ShownTable>empty()
                : Optional.of(
                    new ShownTable(
                        rows.getFirst().get(1).startsWith("CREATE TABLE ")
                            ? FirstDefinitions.createResolver(session, database, server)
                                .resolveShownTable(rows.getFirst().get(1))
                            : TableDefinition.of(List.of(), List.of()),
                        trace));
          } catch (SqlException _) {
            return Optional.<ShownTable>empty();
          }
        })
        .orElse(null);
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
