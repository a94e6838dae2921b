package io.schemalog.server.warmup;

import io.schemalog.catalog.Collation;
import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.IndexDefinition;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TypeKind;
import io.schemalog.plan.Expression;
import io.schemalog.plan.Operator;
import io.schemalog.plan.Parameters;
import io.schemalog.plan.Plan;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A table of the most common types, and its statements by key. Parameter N is for column N. */
final class ScratchTable {
  static final String NAME = "scratch";

  static final TableDefinition DEFINITION =
      TableDefinition.of(
          List.of(
              Column.of(1, "id", ColumnType.BIGINT, false),
              Column.of(2, "quantity", ColumnType.INT, false),
              Column.of(3, "name", ColumnType.varchar(64), true),
              Column.of(4, "price", ColumnType.decimal(10, 2), true),
              Column.of(5, "created", ColumnType.of(TypeKind.DATETIME), true)),
          List.of(IndexDefinition.primaryKey(1)));

  private static final List<Expression.Field> FIELDS =
      IntStream.range(0, DEFINITION.columns().size())
          .mapToObj(ordinal -> Expression.Field.of(Expression.Source.TABLE, DEFINITION, ordinal))
          .toList();

  private static final Plan.Selection BY_KEY =
      new Plan.Selection(List.of(applyParameter(Operator.EQUAL, 0)), List.of(), null, null);

  static final Plan INSERT = new Plan.Insert(FIELDS, List.of());
  static final Plan DELETE = new Plan.Delete(BY_KEY);
  static final Plan UPDATE =
      new Plan.Update(
          BY_KEY,
          List.of(
              new Plan.Assignment(FIELDS.get(1), applyParameter(Operator.ADD, 1)),
              new Plan.Assignment(FIELDS.get(2), new Expression.Parameter(2))));

  private ScratchTable() {}

  /** The plan contains {@code key}, so that a server decodes it as it does another table's. */
  static Plan createSelect(long key, boolean reversesColumns) {
    Expression condition =
        new Expression.Call(
            Operator.EQUAL, List.of(FIELDS.getFirst(), new Expression.Constant(key)));
    return new Plan.Select(
        new Plan.Selection(List.of(condition), List.of(), null, null),
        List.of(),
        (reversesColumns ? FIELDS.reversed() : FIELDS)
            .stream().map(field -> new Plan.Output(field, field.type())).toList(),
        /* distinct= */ false,
        /* partial= */ false,
        /* locking= */ false);
  }

  static Parameters createParameters(Plan plan, long key) {
    @Nullable Object[] row = {key, 1L, "name", "9.99", "2020-02-29 03:04:05"};
    List<@Nullable Object[]> rows = new ArrayList<>();
    if (plan instanceof Plan.Insert) {
      rows.add(row);
    }
    return new Parameters(row, rows, 0, Collation.SERVER_DEFAULT);
  }

  private static Expression applyParameter(Operator operator, int ordinal) {
    return new Expression.Call(
        operator, List.of(FIELDS.get(ordinal), new Expression.Parameter(ordinal)));
  }
}
