package io.schemalog.sql.ddl;

import static io.schemalog.sql.ddl.render.SqlText.quoteIdentifier;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnAlias;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableChange;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TableVersion;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Adds aliases to the columns of one table before they are renamed, or removes them afterwards.
 *
 * @param renames all belong to {@code table}
 * @param rolloutId the owner of added aliases; empty in a check, before the rollout exists
 */
public record AliasChange(
    String table, List<ColumnRename> renames, boolean isRemoval, String rolloutId)
    implements ChangeResolver {

  /** Returns one change for each table among {@code renames}. */
  public static List<AliasChange> groupByTable(List<ColumnRename> renames, boolean isRemoval) {
    return renames.stream()
        .collect(
            Collectors.groupingBy(ColumnRename::table, LinkedHashMap::new, Collectors.toList()))
        .entrySet()
        .stream()
        .map(entry -> new AliasChange(entry.getKey(), entry.getValue(), isRemoval, ""))
        .toList();
  }

  public AliasChange withRolloutId(String id) {
    return new AliasChange(table, renames, isRemoval, id);
  }

  /** Returns the text for history and events. A consumer that runs it on MySQL changes nothing. */
  public String formatSql() {
    String description =
        renames.stream()
            .map(rename ->
                isRemoval
                    ? "remove the old name %s of %s"
                        .formatted(
                            quoteIdentifier(rename.oldName()), quoteIdentifier(rename.newName()))
                    : "add the alias %s to %s"
                        .formatted(
                            quoteIdentifier(rename.newName()), quoteIdentifier(rename.oldName())))
            .collect(Collectors.joining(", "));
    return "ALTER TABLE %s /* %s */"
        .formatted(quoteIdentifier(table), description.replace("*/", "* /"));
  }

  @Override
  public List<String> listTableNames() {
    return List.of(table);
  }

  @Override
  public List<TableChange> resolve(Map<String, TableVersion> tables, Instant now) {
    TableNamespace namespace = new TableNamespace(listTableNames(), tables);
    if (!isRemoval && !namespace.containsTable(table)) {
      throw createRefusal(renames.getFirst(), "the table does not exist before the rollout");
    }
    TableDefinition definition = namespace.getVersion(table).definition();
    List<Column> columns = new ArrayList<>(definition.columns());
    for (ColumnRename rename : renames) {
      if (isRemoval) {
        columns.replaceAll(column ->
            column.hasName(rename.oldName()) && column.hasName(rename.newName())
                ? column.withAlias(null)
                : column);
      } else {
        addAlias(columns, definition.findOrdinal(rename.oldName()), rename);
      }
    }
    namespace.alterTable(table, definition.withColumns(columns), 0);
    return namespace.computeChanges(now);
  }

  /** Throws unless {@code changes}, which make {@code rename}, keep the column's old name. */
  public static void requireOldName(ColumnRename rename, List<TableChange> changes) {
    for (TableChange change : changes) {
      if (change instanceof TableChange.Alter alter
          && alter.definition().columns().stream().anyMatch(column -> isRenamed(column, rename))) {
        return;
      }
    }
    throw createRefusal(rename, "an earlier statement has replaced the column or its table");
  }

  private static boolean isRenamed(Column column, ColumnRename rename) {
    return column.name().equals(rename.newName())
        && column.visibleName().equalsIgnoreCase(rename.oldName());
  }

  private void addAlias(List<Column> columns, int ordinal, ColumnRename rename) {
    if (ordinal < 0) {
      throw createRefusal(rename, "the table has no such column before the rollout");
    }
    DdlLimits.checkName(rename.newName(), "column", SqlError.WRONG_COLUMN_NAME);
    Column column = columns.get(ordinal);
    ColumnAlias alias = new ColumnAlias(rename.newName(), false, rolloutId);
    ColumnAlias existing = column.alias();
    if (existing != null
        && existing.rolloutId().equals(rolloutId)
        && existing.name().equals(alias.name())) {
      return;
    } else if (existing != null) {
      throw createRefusal(
          rename,
          "rollout %s has given it the alias '%s'"
              .formatted(existing.rolloutId(), existing.name()));
    }
    if (columns.stream()
        .anyMatch(other -> other.id() != column.id() && other.hasName(alias.name()))) {
      throw createRefusal(rename, "another column has the name '" + alias.name() + "'");
    }
    if (!column.name().equals(alias.name())) {
      columns.set(ordinal, column.withAlias(alias));
    }
  }

  private static SqlException createRefusal(ColumnRename rename, String reason) {
    return DdlErrors.create(
        SqlError.ROLLOUT_STOPPED,
        "--keep-old-names cannot rename column %s.%s to %s: %s",
        rename.table(),
        rename.oldName(),
        rename.newName(),
        reason);
  }
}
