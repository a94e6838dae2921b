package io.schemalog.sql.ddl;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.Constraint;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.identity.Lineages;
import io.schemalog.sql.ddl.syntax.ColumnSpec;
import io.schemalog.sql.ddl.syntax.DefaultSpec;
import io.schemalog.sql.ddl.syntax.TableClause;
import io.schemalog.sql.ddl.syntax.TableClause.AddColumn;
import io.schemalog.sql.ddl.syntax.TableClause.AlterDefault;
import io.schemalog.sql.ddl.syntax.TableClause.ChangeColumn;
import io.schemalog.sql.ddl.syntax.TableClause.DropColumn;
import io.schemalog.sql.ddl.syntax.TableClause.Position;
import io.schemalog.sql.ddl.syntax.TableClause.RenameColumn;
import io.schemalog.sql.ddl.syntax.TableClause.SetColumnVisible;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Applies the column clauses of one statement. They do not run one after another: as in MySQL,
 * DROP, CHANGE, RENAME and ALTER name columns of the old table, and then ADD, FIRST and AFTER take
 * effect in the order written, using the new names. Confined to one thread.
 */
final class ColumnListBuilder {
  private final String table;
  private final ColumnResolver resolver;
  private final PendingClauses clauses;
  private final List<Column> columns = new ArrayList<>();
  private final IdentityHashMap<TableClause, Column> changedColumns = new IdentityHashMap<>();
  private final Set<Integer> explicitlyNullableIds = new HashSet<>();
  private final Set<Integer> lineageResetIds = new HashSet<>();
  private int nextColumnId;

  ColumnListBuilder(
      String table, ColumnResolver resolver, PendingClauses clauses, int nextColumnId) {
    this.table = table;
    this.resolver = resolver;
    this.clauses = clauses;
    this.nextColumnId = nextColumnId;
  }

  List<Column> buildColumns(TableDefinition old) {
    List<Column> oldColumns = old.columns();
    oldColumns.forEach(this::carryOverColumn);
    for (TableClause clause : clauses.getAll()) {
      if (clause instanceof AddColumn add) {
        insertColumn(resolveColumn(nextColumnId++, add.column()), add.position());
      } else if (clause instanceof ChangeColumn change) {
        moveColumn(change);
      }
    }
    // MySQL keeps a generated primary key first in InnoDB.
    if (!oldColumns.isEmpty() && isGeneratedKey(oldColumns.getFirst()) && staysInInnoDb(old)) {
      columns.sort(Comparator.comparing(column -> !isGeneratedKey(column)));
    }
    for (RenameColumn rename : clauses.takeAll(RenameColumn.class)) {
      throw DdlErrors.createUnknownColumn(rename.oldName(), table);
    }
    for (AlterDefault alter : clauses.takeAll(AlterDefault.class)) {
      throw DdlErrors.createUnknownColumn(alter.name(), table);
    }
    if (columns.isEmpty()) {
      throw oldColumns.isEmpty()
          ? new SqlException(
              SqlError.TABLE_MUST_HAVE_COLUMNS, "A table must have at least 1 column")
          : new SqlException(
              SqlError.CANNOT_REMOVE_ALL_COLUMNS,
              "You can't delete all columns with ALTER TABLE; use DROP TABLE instead");
    }
    return Aliases.deriveAliases(
        table,
        old,
        Lineages.deriveLineages(old, columns, lineageResetIds),
        lineageResetIds,
        resolver.rules().session() != null);
  }

  /** The columns whose definition in this statement says {@code NULL} or {@code DEFAULT NULL}. */
  Set<Integer> getExplicitlyNullableIds() {
    return explicitlyNullableIds;
  }

  private boolean staysInInnoDb(TableDefinition old) {
    return old.constraints().stream().noneMatch(other -> other.kind() == Constraint.Kind.ENGINE)
        && clauses.getAll().stream()
            .noneMatch(clause ->
                clause instanceof TableClause.SetEngine(String engine)
                    && !engine.matches("(?i)inno(db|base)"));
  }

  private static boolean isGeneratedKey(Column column) {
    return column.name().equals("my_row_id")
        && column.invisible()
        && column.autoIncrement()
        && column.type().equals(ColumnType.BIGINT.withUnsigned(true));
  }

  private void carryOverColumn(Column old) {
    if (clauses.takeByName(DropColumn.class, DropColumn::name, old.name()) != null) {
      return;
    }
    ChangeColumn change = clauses.takeByName(ChangeColumn.class, ChangeColumn::oldName, old.name());
    if (change != null) {
      Column changed = resolveColumn(old.id(), change.column());
      if (change.column().type().arguments().isEmpty()) {
        changed = resolver.resizeConvertedColumn(old, changed);
      }
      changedColumns.put(change, changed);
      columns.add(changed);
      return;
    }
    Column column = resolver.convertColumn(old);
    SetColumnVisible visibility =
        clauses.takeByName(SetColumnVisible.class, SetColumnVisible::name, old.name());
    if (visibility != null) {
      column = column.withInvisible(!visibility.visible());
    }
    AlterDefault alter = clauses.takeByName(AlterDefault.class, AlterDefault::name, old.name());
    if (alter != null) {
      if (DefaultSpec.NULL.equals(alter.value())) {
        explicitlyNullableIds.add(column.id());
      }
      columns.add(resolver.alterDefault(column, alter.value()));
      return;
    }
    RenameColumn rename = clauses.takeByName(RenameColumn.class, RenameColumn::oldName, old.name());
    if (rename != null) {
      DdlLimits.checkName(rename.newName(), "column", SqlError.WRONG_COLUMN_NAME);
      column = column.withName(rename.newName());
      // A rename to the same name declares that the name means one column on all shards.
      if (rename.newName().equals(old.name())) {
        lineageResetIds.add(old.id());
      }
    }
    columns.add(column);
  }

  private Column resolveColumn(int id, ColumnSpec spec) {
    if (Boolean.TRUE.equals(spec.nullable()) || DefaultSpec.NULL.equals(spec.defaultValue())) {
      explicitlyNullableIds.add(id);
    }
    return resolver.resolveColumn(id, spec);
  }

  private void moveColumn(ChangeColumn change) {
    Column column = changedColumns.get(change);
    if (column == null) {
      throw DdlErrors.createUnknownColumn(change.oldName(), table);
    }
    if (change.position() != null) {
      columns.remove(column);
      insertColumn(column, change.position());
    }
  }

  private void insertColumn(Column column, @Nullable Position position) {
    if (position == null) {
      columns.add(column);
      return;
    }
    String after = position.after();
    if (after == null) {
      columns.addFirst(column);
      return;
    }
    for (int ordinal = 0; ordinal < columns.size(); ordinal++) {
      if (columns.get(ordinal).name().equalsIgnoreCase(after)) {
        columns.add(ordinal + 1, column);
        return;
      }
    }
    throw DdlErrors.createUnknownColumn(after, table);
  }
}
