package io.schemalog.sql.names;

import io.schemalog.catalog.SqlException;
import io.schemalog.sql.ddl.ColumnRename;
import io.schemalog.sql.dml.DmlStatement;
import io.schemalog.sql.dml.Expression;
import io.schemalog.sql.dml.Expression.ColumnReference;
import io.schemalog.sql.dml.Statement;
import io.schemalog.sql.parser.TableName;
import java.util.List;
import java.util.stream.Stream;

/**
 * Checks a statement that MySQL gets without {@link AliasRewriter}. Where a table does not store a
 * name, MySQL looks for it in the enclosing queries, and would use another table's column.
 */
public final class StoredNameCheck extends NameWalk {
  private final ColumnRename rename;

  private final boolean createsTable;

  private StoredNameCheck(ColumnRename rename, boolean createsTable) {
    this.rename = rename;
    this.createsTable = createsTable;
  }

  /**
   * Throws error 1235 if the meaning of {@code statement} may depend on the stored name.
   *
   * @param createsTable whether its labels become the columns of a table
   */
  public static void requireSameMeaning(
      DmlStatement statement, ColumnRename rename, boolean createsTable) {
    new StoredNameCheck(rename, createsTable).walkStatement(statement.syntax());
  }

  /** Returns error 1235 for a new table that would get the stored name of the column. */
  public static SqlException createCopyRefusal(ColumnRename rename) {
    return AliasRewriter.createDoubt(
        rename, "a copy by LIKE or * would have only one; name the columns");
  }

  @Override
  void visitColumn(ColumnReference column, Scope scope, Clause clause) {
    if (!column.name().equalsIgnoreCase(rename.oldName())
        && !column.name().equalsIgnoreCase(rename.newName())) {
      return;
    }
    boolean hasInnerOwner = false;
    for (Scope level : scope.streamLevels().toList()) {
      List<Source.Named> candidates =
          level.sources().stream()
              .filter(
                  source -> column.table() == null || column.table().name().equals(source.alias()))
              .toList();
      if (hasInnerOwner && !candidates.isEmpty()) {
        throw AliasRewriter.createDoubt(
            rename,
            "'" + column.name() + "' could mean a column of the enclosing query; qualify it");
      }
      boolean hasOwner = candidates.stream().anyMatch(this::mayHaveColumn);
      // Only here does a column come before a select item of its name.
      boolean seesLabels =
          !level.equals(scope) || clause == Clause.GROUP || clause == Clause.HAVING;
      if ((hasOwner || hasInnerOwner) && seesLabels && hasRivalLabel(level, column)) {
        throw AliasRewriter.createAmbiguity(rename, column);
      }
      hasInnerOwner |= hasOwner;
    }
  }

  @Override
  void visitJoin(Source.Joined join) {
    if (join.syntax().isNatural() && listLeaves(join).stream().anyMatch(this::mayHaveColumn)) {
      throw AliasRewriter.createDoubt(
          rename, "NATURAL JOIN would depend on which is stored; use ON");
    }
  }

  @Override
  void visitBlock(Source.Block block, boolean isNested) {
    if (createsTable && !isNested && showsStoredName(block)) {
      throw createCopyRefusal(rename);
    }
  }

  @Override
  void visitInsert(Statement.Insert insert) {}

  private static boolean hasRivalLabel(Scope level, ColumnReference column) {
    return column.table() == null
        && level.select() != null
        && level.select().items().stream()
            .anyMatch(item ->
                column.name().equalsIgnoreCase(SourceColumns.findLabel(item))
                    && !isColumn(item.value(), column.name()));
  }

  private boolean showsStoredName(Source.Block block) {
    return block.items().stream()
        .flatMap(item ->
            item.value() instanceof Expression.Star(TableName qualifier)
                ? listLeaves(block.from()).stream()
                    .filter(source -> qualifier == null || qualifier.name().equals(source.alias()))
                : Stream.empty())
        .anyMatch(source ->
            source instanceof Source.Derived(_, List<String> names, Source.Block inner)
                ? names.isEmpty() && inner != null && showsStoredName(inner)
                : mayHaveColumn(source));
  }

  private boolean mayHaveColumn(Source.Named source) {
    return !(source instanceof Source.Table table) || table.name().equals(rename.table());
  }
}
