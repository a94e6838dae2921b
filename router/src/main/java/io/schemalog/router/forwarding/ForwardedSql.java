package io.schemalog.router.forwarding;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.plan.PlanKind;
import io.schemalog.sql.dml.DmlStatement;
import io.schemalog.sql.dml.Expression;
import io.schemalog.sql.dml.Statement;
import io.schemalog.sql.parser.TableName;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A statement that one MySQL server executes. Owned by one event loop after it is parsed. */
public final class ForwardedSql implements ClientStatement {
  private final @Nullable DmlStatement statement;
  private final List<String> tables;
  private final boolean readsMetadata;
  private final @Nullable String describedTable;
  private final int parameterCount;
  private final boolean readsAutocommit;
  private final PlanKind kind;

  /** The latest result of {@link PlacementRouter}. */
  PlacementRouter.@Nullable Plans plans;

  private ForwardedSql(
      @Nullable DmlStatement statement,
      boolean readsMetadata,
      @Nullable String describedTable,
      int parameterCount,
      boolean readsAutocommit) {
    this.statement = statement;
    this.tables =
        statement == null || readsMetadata
            ? List.of()
            : statement.tables().stream().map(TableName::name).distinct().toList();
    this.readsMetadata = readsMetadata;
    this.describedTable = describedTable;
    this.parameterCount = parameterCount;
    this.readsAutocommit = readsAutocommit;
    this.kind = statement == null ? PlanKind.SELECT : getKind(statement);
  }

  static ForwardedSql ofStatement(
      DmlStatement statement, boolean readsMetadata, boolean readsAutocommit) {
    return new ForwardedSql(
        statement, readsMetadata, null, statement.parameterCount(), readsAutocommit);
  }

  /** Returns a SHOW or DESCRIBE, which is about {@code table} unless that is null. */
  static ForwardedSql ofShow(@Nullable String table, int parameterCount) {
    return new ForwardedSql(null, true, table, parameterCount, false);
  }

  /** Returns a statement of the router's own, which names no table. */
  public static ForwardedSql ofInternalRead() {
    return new ForwardedSql(null, false, null, 0, false);
  }

  private static PlanKind getKind(DmlStatement statement) {
    if (!statement.isWrite()) {
      return statement.hasFeature(DmlStatement.Feature.LOCKING_READ)
          ? PlanKind.SELECT_FOR_UPDATE
          : PlanKind.SELECT;
    }
    return switch (statement.syntax()) {
      case Statement.Insert _ -> PlanKind.INSERT;
      case Statement.Delete _ -> PlanKind.DELETE;
      default -> PlanKind.UPDATE;
    };
  }

  public PlanKind getKind() {
    return kind;
  }

  /** Returns the tables of the routed database that the guard must check. */
  public List<String> getTables() {
    return tables;
  }

  public int getParameterCount() {
    return parameterCount;
  }

  /** Returns whether it reads {@code @@autocommit}, which is always 1 on a pooled connection. */
  public boolean readsAutocommit() {
    return readsAutocommit;
  }

  /** Returns the syntax if the statement inserts rows. */
  public Statement.@Nullable Insert findInsert() {
    return kind == PlanKind.INSERT ? (Statement.Insert) getStatement().syntax() : null;
  }

  /**
   * Returns whether {@code insert} certainly leaves each row's {@code AUTO_INCREMENT} value to
   * MySQL, so that its insert id is also the new {@code LAST_INSERT_ID()}.
   */
  public static boolean generatesAllKeys(
      Statement.Insert insert, TableDefinition definition, @Nullable Object[] arguments) {
    List<String> names = insert.columnNames();
    List<Column> listed =
        definition.columns().stream().filter(column -> !column.invisible()).toList();
    int index =
        IntStream.range(0, names.isEmpty() ? listed.size() : names.size())
            .filter(position -> {
              int ordinal =
                  definition.resolveOrdinal(
                      names.isEmpty() ? listed.get(position).name() : names.get(position));
              return ordinal < 0 || definition.columns().get(ordinal).autoIncrement();
            })
            .findFirst()
            .orElse(-1);
    return index < 0
        || (insert.query() == null
            && insert.rows().stream()
                .allMatch(row ->
                    index >= row.operands().size()
                        || isOmitted(row.operands().get(index), arguments)));
  }

  private static boolean isOmitted(Expression value, @Nullable Object[] arguments) {
    return switch (value) {
      case Expression.Literal literal -> literal.value() == null;
      case Expression.Parameter(int index) -> arguments[index] == null;
      case Expression.Operation operation -> operation.operator().equals("DEFAULT");
      default -> false;
    };
  }

  DmlStatement getStatement() {
    return requireNonNull(statement);
  }

  boolean readsMetadata() {
    return readsMetadata;
  }

  @Nullable String findDescribedTable() {
    return describedTable;
  }
}
