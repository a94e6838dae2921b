package io.schemalog.router.forwarding;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.placement.Placement;
import io.schemalog.plan.PlanKind;
import io.schemalog.sql.dml.DmlStatement;
import io.schemalog.sql.dml.Statement;
import io.schemalog.sql.merge.MergePlanner;
import io.schemalog.sql.names.ColumnUses;
import io.schemalog.sql.parser.StatementDigest;
import io.schemalog.sql.parser.TableName;
import io.schemalog.sql.query.ColumnReferences;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A statement that one MySQL server executes. Owned by one event loop after it is parsed. */
public final class ForwardedSql implements ClientStatement {
  /** A text that is {@code template} with {@code arguments}. It is parsed only when needed. */
  record Instance(
      ForwardedSql template, Object[] arguments, ForwardingParser parser, byte[] text) {}

  final @Nullable Instance instance;
  private @Nullable DmlStatement statement;
  private final List<String> tables;
  private final boolean readsMetadata;
  private final @Nullable String describedTable;
  private final int parameterCount;
  private final PlanKind kind;

  /** The session's own tables among the statement's, which are not guarded. */
  final Map<String, TemporaryTable> temporaryTables;

  /** The latest result of {@link PlacementRouter}. */
  PlacementRouter.@Nullable Plans plans;

  /** Of a template, the digest of its instances. */
  private @Nullable StatementDigest digest;

  /** Created when the statement first reads several shards. */
  @Nullable MergePlanner mergePlanner;

  /** The placement of {@link #mergePlanner}. */
  @Nullable Placement mergePlacement;

  /** Like {@link #plans}, under the target of a transition. */
  PlacementRouter.@Nullable Plans targetPlans;

  /** The latest result of {@link ColumnAliases#useOldNames}. */
  ColumnAliases.@Nullable Result withOldNames;

  private @Nullable ColumnAliases aliases;
  private @Nullable List<ColumnReferences> columnUses;

  private ForwardedSql(
      @Nullable DmlStatement statement,
      boolean readsMetadata,
      @Nullable String describedTable,
      int parameterCount,
      PlanKind kind,
      Map<String, TemporaryTable> temporaryTables) {
    this.instance = null;
    this.statement = statement;
    this.tables =
        statement == null || readsMetadata
            ? List.of()
            : statement.tables().stream()
                .map(TableName::name)
                .filter(table -> !temporaryTables.containsKey(table))
                .distinct()
                .toList();
    this.readsMetadata = readsMetadata;
    this.describedTable = describedTable;
    this.parameterCount = parameterCount;
    this.kind = kind;
    this.temporaryTables = temporaryTables;
  }

  ForwardedSql(Instance instance) {
    this.instance = instance;
    this.tables = instance.template.tables;
    this.readsMetadata = false;
    this.describedTable = null;
    this.parameterCount = 0;
    this.kind = instance.template.kind;
    this.temporaryTables = Map.of();
  }

  static ForwardedSql ofStatement(DmlStatement statement, boolean readsMetadata) {
    return new ForwardedSql(
        statement, readsMetadata, null, statement.parameterCount(), getKind(statement), Map.of());
  }

  /** Returns a SHOW or DESCRIBE, which is about {@code table} unless that is null. */
  static ForwardedSql ofShow(@Nullable String table, int parameterCount) {
    return new ForwardedSql(null, true, table, parameterCount, PlanKind.SELECT, Map.of());
  }

  /** Returns a statement of the router's own, which names no table. */
  public static ForwardedSql ofInternalRead() {
    return ofOpaque(PlanKind.SELECT, 0);
  }

  /** Returns a statement whose tables play no part in choosing its shard. */
  public static ForwardedSql ofOpaque(PlanKind kind, int parameterCount) {
    return new ForwardedSql(
        null, false, null, parameterCount, kind.isWrite() ? PlanKind.UPDATE : kind, Map.of());
  }

  /** {@code effect} is what a routine or CREATE makes of the statement, and is not INSERT. */
  public ForwardedSql withKind(PlanKind effect) {
    ForwardedSql copy =
        new ForwardedSql(
            findStatement(),
            readsMetadata,
            describedTable,
            parameterCount,
            effect,
            temporaryTables);
    copy.aliases = aliases;
    return copy;
  }

  public ForwardedSql withTemporaryTables(Map<String, TemporaryTable> hiding) {
    return new ForwardedSql(
        findStatement(), readsMetadata, describedTable, parameterCount, kind, hiding);
  }

  /** {@code renamed} is this statement under the old names, or null if it has only those. */
  ForwardedSql withAliases(ColumnAliases added, @Nullable DmlStatement renamed) {
    ForwardedSql copy =
        instance != null && renamed == null
            ? new ForwardedSql(instance)
            : new ForwardedSql(
                renamed == null ? statement : renamed,
                readsMetadata,
                describedTable,
                parameterCount,
                kind,
                temporaryTables);
    copy.aliases = added;
    return copy;
  }

  /** Returns null unless the statement is a result of {@link ColumnAliases#useOldNames}. */
  public @Nullable ColumnAliases findAliases() {
    return aliases;
  }

  /** Returns the columns that the statement may use of each of {@link #getTables}. */
  public List<ColumnReferences> listColumnUses() {
    if (instance != null) {
      return instance.template.listColumnUses();
    }
    if (columnUses == null) {
      columnUses = tables.isEmpty() ? List.of() : ColumnUses.list(getStatement(), tables);
    }
    return columnUses;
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

  /** Returns null unless the statement's shape is cached. */
  public @Nullable StatementDigest findCachedDigest() {
    if (instance == null) {
      return null;
    }
    if (instance.template.digest == null) {
      instance.template.digest =
          instance.parser.createDigest(instance.text, 0, instance.text.length).withTables(tables);
    }
    return instance.template.digest;
  }

  public boolean isExplanation() {
    return instance != null
        ? instance.template.isExplanation()
        : statement != null && statement.hasFeature(DmlStatement.Feature.EXPLAIN);
  }

  @Override
  public int getParameterCount() {
    return parameterCount;
  }

  /** Returns whether the statement itself neither changes nor deletes an existing row. */
  public boolean onlyAddsRows() {
    Statement.Insert insert = findInsert();
    return insert != null
        && insert.updates().isEmpty()
        && !getStatement().hasFeature(DmlStatement.Feature.REPLACE);
  }

  /** Returns the syntax if the statement inserts rows. */
  public Statement.@Nullable Insert findInsert() {
    return kind == PlanKind.INSERT ? (Statement.Insert) getStatement().syntax() : null;
  }

  DmlStatement getStatement() {
    return requireNonNull(findStatement());
  }

  private @Nullable DmlStatement findStatement() {
    if (statement == null && instance != null) {
      statement = instance.parser.analyze(instance.text).statement;
    }
    return statement;
  }

  public boolean readsMetadata() {
    return readsMetadata;
  }

  public @Nullable String findDescribedTable() {
    return describedTable;
  }
}
