package io.schemalog.router.forwarding;

import static java.util.Objects.requireNonNull;

import io.schemalog.plan.PlanKind;
import io.schemalog.sql.dml.DmlStatement;
import io.schemalog.sql.dml.Statement;
import io.schemalog.sql.parser.TableName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement that one MySQL server executes. Owned by one event loop after it is parsed. */
public final class ForwardedSql implements ClientStatement {
  private final @Nullable DmlStatement statement;
  private final List<String> tables;
  private final boolean readsMetadata;
  private final @Nullable String describedTable;
  private final int parameterCount;
  private final boolean readsTransactionMode;
  private final PlanKind kind;

  /** The latest result of {@link PlacementRouter}. */
  PlacementRouter.@Nullable Plans plans;

  private ForwardedSql(
      @Nullable DmlStatement statement,
      boolean readsMetadata,
      @Nullable String describedTable,
      int parameterCount,
      boolean readsTransactionMode) {
    this.statement = statement;
    this.tables =
        statement == null || readsMetadata
            ? List.of()
            : statement.tables().stream().map(TableName::name).distinct().toList();
    this.readsMetadata = readsMetadata;
    this.describedTable = describedTable;
    this.parameterCount = parameterCount;
    this.readsTransactionMode = readsTransactionMode;
    this.kind = statement == null ? PlanKind.SELECT : getKind(statement);
  }

  static ForwardedSql ofStatement(
      DmlStatement statement, boolean readsMetadata, boolean readsTransactionMode) {
    return new ForwardedSql(
        statement, readsMetadata, null, statement.parameterCount(), readsTransactionMode);
  }

  /** Returns a SHOW or DESCRIBE, which is about {@code table} unless that is null. */
  static ForwardedSql ofShow(
      @Nullable String table, int parameterCount, boolean readsTransactionMode) {
    return new ForwardedSql(null, true, table, parameterCount, readsTransactionMode);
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

  /** Returns whether it may read autocommit or transaction_read_only, which are not replayed. */
  public boolean readsTransactionMode() {
    return readsTransactionMode;
  }

  /** Returns the syntax if the statement inserts rows. */
  public Statement.@Nullable Insert findInsert() {
    return kind == PlanKind.INSERT ? (Statement.Insert) getStatement().syntax() : null;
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
