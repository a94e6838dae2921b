package io.schemalog.sql.routing;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.sql.dml.DmlStatement;
import io.schemalog.sql.dml.DmlStatement.Feature;
import io.schemalog.sql.dml.Expression;
import io.schemalog.sql.dml.Expression.ColumnReference;
import io.schemalog.sql.dml.Query;
import io.schemalog.sql.dml.Statement;
import io.schemalog.sql.dml.Statement.Assignment;
import io.schemalog.sql.parser.TableName;
import io.schemalog.sql.routing.Relation.Origin;
import io.schemalog.sql.routing.Relation.Output;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Finds the tables that a statement changes, and the values that it stores in sharding columns. */
final class WriteBinder {
  /**
   * A literal or a parameter that the statement stores in a sharding column.
   *
   * @param isNewRow false if it replaces the key of existing rows, which must stay on their shard
   */
  record StoredKey(ShardingKey key, Expression value, boolean isNewRow) {}

  final List<StoredKey> storedKeys = new ArrayList<>();
  private final QueryBinder binder;
  private final DmlStatement statement;

  /** The rows {@code NEW} and {@code OLD}, if the statement is part of a trigger. */
  private final Scope outer;

  WriteBinder(QueryBinder binder, DmlStatement statement) {
    this(binder, statement, Scope.EMPTY);
  }

  WriteBinder(QueryBinder binder, DmlStatement statement, Scope outer) {
    this.outer = outer;
    this.binder = binder;
    this.statement = statement;
  }

  void bindStatement() {
    switch (statement.syntax()) {
      case Query query -> binder.bindQuery(query, outer);
      case Statement.Insert insert -> bindInsert(insert);
      case Statement.Update update -> {
        binder.bindCommonTables(update.commonTables());
        Scope scope = binder.bindBlock(update.from(), update.where(), List.of(), outer);
        binder.bindSubqueries(update.orderBy(), scope);
        update.assignments().forEach(assignment -> bindAssignment(assignment, scope));
      }
      case Statement.Delete delete -> {
        binder.bindCommonTables(delete.commonTables());
        Scope scope = binder.bindBlock(delete.from(), delete.where(), List.of(), outer);
        binder.bindSubqueries(delete.orderBy(), scope);
        List<String> aliases = delete.targets().stream().map(TableName::name).toList();
        listTables(scope).forEach(use -> use.isWritten = aliases.contains(use.alias));
      }
    }
  }

  private static List<TableUse> listTables(Scope scope) {
    Relation relation = scope.relation();
    return relation == null ? List.of() : relation.streamTables().toList();
  }

  private void bindAssignment(Assignment assignment, Scope scope) {
    // A later assignment sees the results of earlier ones, and each row stays on its shard.
    binder.bindSubqueries(List.of(assignment.value()), scope);
    List<TableUse> targets =
        scope.resolveColumn(assignment.column()) instanceof Origin.Stored stored
            ? List.of(stored.use())
            : listTables(scope);
    for (TableUse use : targets) {
      use.isWritten = true;
      boolean keepsKey =
          ConditionAnalysis.findOrigin(assignment.value(), scope) instanceof Origin.Stored source
              && source.use().equals(use)
              && source.isKey();
      if (!keepsKey) {
        bindKeyChange(use, assignment);
      }
    }
  }

  private void bindKeyChange(TableUse use, Assignment assignment) {
    ShardingKey key = use.key;
    if (key == null) {
      return;
    }
    checkNotGenerated(key);
    checkNotRowId(use, key, assignment.column().name());
    if (use.isKeyName(assignment.column().name())) {
      storedKeys.add(new StoredKey(key, requireConstant(key, assignment.value()), false));
    }
  }

  private void bindInsert(Statement.Insert insert) {
    TableUse use = binder.bindTable(insert.table());
    use.isWritten = true;
    binder.bindSubqueries(insert.rows(), outer);
    binder.bindSubqueries(insert.updates().stream().map(Assignment::value).toList(), Scope.EMPTY);
    Query query = insert.query();
    List<Output> columns = query == null ? null : binder.bindQuery(query, outer);
    ShardingKey key = use.key;
    if (key == null) {
      return;
    }
    checkNotGenerated(key);
    // The statement reads only the rows that have the keys which it stores.
    use.bounds.add(new KeyBound.AnyOf(List.of()));
    List<String> names =
        insert.columnNames().isEmpty()
            ? use.definition.columns().stream()
                .filter(column -> !column.invisible())
                .map(Column::name)
                .toList()
            : insert.columnNames();
    int keyIndex =
        IntStream.range(0, names.size())
            .filter(index -> use.isKeyName(names.get(index)))
            .findFirst()
            .orElse(-1);
    names.forEach(name -> checkNotRowId(use, key, name));
    for (Expression.Row row : insert.rows()) {
      List<Expression> values = row.operands();
      if (!values.isEmpty()) {
        checkValueCount(values.size(), names.size());
      }
      Expression value = keyIndex < 0 || values.isEmpty() ? null : values.get(keyIndex);
      if (value == null
          || !(ConditionAnalysis.findOrigin(value, outer) instanceof Origin.Stored source
              && keepsShard(source, key))) {
        storedKeys.add(new StoredKey(key, requireConstant(key, value), true));
      }
    }
    if (query != null) {
      checkValueCount(columns == null ? names.size() : columns.size(), names.size());
      bindSelectedKey(key, keyIndex, columns);
    }
    for (Assignment update : insert.updates()) {
      if (!isOwnKey(use, insert, update.value())) {
        bindKeyChange(use, update);
      }
    }
  }

  private static void checkValueCount(int valueCount, int columnCount) {
    if (valueCount != columnCount) {
      throw new SqlException(SqlError.WRONG_VALUE_COUNT, "Column count doesn't match value count");
    }
  }

  private void bindSelectedKey(ShardingKey key, int keyIndex, @Nullable List<Output> columns) {
    Origin origin =
        keyIndex < 0
            ? new Origin.Constant(requireConstant(key, null))
            : columns == null ? Origin.UNKNOWN : columns.get(keyIndex).origin();
    if (origin instanceof Origin.Constant(Expression value)) {
      storedKeys.add(new StoredKey(key, value, true));
    } else if (!(origin instanceof Origin.Stored source && keepsShard(source, key))) {
      throw key.createRefusal("select a constant, or the key of a co-located table, for it");
    }
  }

  /** Returns whether the value {@code source}, once stored in {@code key}, has its row's shard. */
  private boolean keepsShard(Origin.Stored source, ShardingKey key) {
    ShardingKey sourceKey = source.use().key;
    boolean mayBeNull =
        statement.hasFeature(Feature.OUTER_JOIN)
            || statement.hasFeature(Feature.ROLLUP)
            || (statement.hasAggregate() && !(source.isDirect() && isGrouped()));
    return sourceKey != null
        && source.isKey()
        && !mayBeNull
        && !key.column().autoIncrement()
        && sourceKey.isColocatedWith(key)
        && sourceKey.getType().equals(key.getType());
  }

  private boolean isGrouped() {
    return statement.syntax() instanceof Statement.Insert insert
        && insert.query() != null
        && insert.query().terms().getFirst() instanceof Query.Select select
        && !select.groupBy().isEmpty();
  }

  /** Returns whether {@code value} is the key of the inserted row, or of the row that it hits. */
  private static boolean isOwnKey(TableUse use, Statement.Insert insert, Expression value) {
    if (value instanceof Expression.Call(String name, List<Expression> arguments)) {
      return name.equals("VALUES")
          && arguments.size() == 1
          && arguments.getFirst() instanceof ColumnReference column
          && use.isKeyName(column.name());
    }
    if (!(value instanceof ColumnReference(TableName table, String name))) {
      return false;
    }
    return use.isKeyName(name)
        && (table == null
            || table.name().equals(insert.rowAlias())
            || (insert.query() == null && table.name().equals(use.alias)));
  }

  private static void checkNotRowId(TableUse use, ShardingKey key, String name) {
    if (name.equalsIgnoreCase("_rowid") && use.definition.findColumn(name) == null) {
      throw key.createRefusal("name the column instead of _rowid");
    }
  }

  /** Returns the literal or parameter {@code value}, which is null if the statement omits it. */
  private static Expression requireConstant(ShardingKey key, @Nullable Expression value) {
    if (value == null
        || (value instanceof Expression.Operation operation
            && operation.operator().equals("DEFAULT"))) {
      throw key.createRefusal(
          key.column().autoIncrement()
              ? "MySQL would generate its value"
              : "the statement gives it no value");
    }
    if (ConditionAnalysis.findOrigin(value, Scope.EMPTY) instanceof Origin.Constant constant) {
      return constant.value();
    }
    throw key.createRefusal("its value must be a literal or a parameter");
  }

  private static void checkNotGenerated(ShardingKey key) {
    if (key.column().generation() != null) {
      throw key.createRefusal("MySQL would generate its value");
    }
  }
}
