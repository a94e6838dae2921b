package io.schemalog.sql.names;

import io.schemalog.sql.ddl.ColumnRename;
import io.schemalog.sql.dml.DmlStatement;
import io.schemalog.sql.dml.Expression.ColumnReference;
import io.schemalog.sql.dml.Statement;
import java.util.List;

/**
 * Checks a statement that MySQL gets without {@link AliasRewriter}. Where a table does not store a
 * name, MySQL looks for it in the enclosing queries, and would use another table's column.
 */
public final class StoredNameCheck extends NameWalk {
  private final ColumnRename rename;

  private StoredNameCheck(ColumnRename rename) {
    this.rename = rename;
  }

  /** Throws error 1235 if the meaning of {@code statement} may depend on the stored name. */
  public static void requireSameMeaning(DmlStatement statement, ColumnRename rename) {
    new StoredNameCheck(rename).walkStatement(statement.syntax());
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
      hasInnerOwner |= candidates.stream().anyMatch(this::mayHaveColumn);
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
  void visitBlock(Source.Block block, boolean isNested) {}

  @Override
  void visitInsert(Statement.Insert insert) {}

  private boolean mayHaveColumn(Source.Named source) {
    return !(source instanceof Source.Table table) || table.name().equals(rename.table());
  }
}
