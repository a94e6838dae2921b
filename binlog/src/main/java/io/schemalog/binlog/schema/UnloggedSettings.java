package io.schemalog.binlog.schema;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnDefault;
import io.schemalog.catalog.Constraint;
import io.schemalog.catalog.IndexDefinition;
import io.schemalog.catalog.TableChange;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TypeKind;
import io.schemalog.catalog.UnknownDefinitions;
import io.schemalog.sql.ddl.LoggedSession;
import io.schemalog.sql.ddl.syntax.ColumnSpec;
import io.schemalog.sql.ddl.syntax.DefaultSpec;
import io.schemalog.sql.ddl.syntax.StoredExpression;
import io.schemalog.sql.ddl.syntax.TableClause;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Asks the server for the parts of a definition that the logged statement does not determine. */
final class UnloggedSettings {
  /** MySQL converts a constant that is compared with such a column, and stores the result. */
  private static final Set<TypeKind> CONVERTING_KINDS =
      Set.of(
          TypeKind.YEAR,
          TypeKind.DATE,
          TypeKind.TIME,
          TypeKind.DATETIME,
          TypeKind.TIMESTAMP,
          TypeKind.BIGINT);

  /** Who wrote the text of a logged statement. */
  enum TextOrigin {
    CLIENT,
    /** MySQL, as for {@code SHOW CREATE TABLE}. */
    SERVER,
    /** MySQL, which under {@code sql_mode=ANSI} omits the options of the table and its indexes. */
    SERVER_WITHOUT_OPTIONS
  }

  /** The longest key part of the row formats {@code COMPACT} and {@code REDUNDANT}. */
  private static final int MAX_COMPACT_KEY_BYTES = 767;

  private final LoggedSession session;
  private final LogLookahead lookahead;
  private final TextOrigin origin;
  private final boolean isAtomic;
  private final Map<String, Optional<ShownTable>> shownTables = new HashMap<>();

  /**
   * {@code isAtomic} is whether MySQL logged the statement as atomic DDL, which only InnoDB has.
   */
  UnloggedSettings(
      LoggedSession session, LogLookahead lookahead, TextOrigin origin, boolean isAtomic) {
    this.isAtomic = isAtomic;
    this.session = session;
    this.lookahead = lookahead;
    this.origin = origin;
  }

  LogLookahead getLookahead() {
    return lookahead;
  }

  /**
   * Returns the clauses of {@code CREATE TABLE} with its {@code default_storage_engine} and any
   * omitted options. One that a later statement has replaced keeps its default.
   */
  List<TableClause> addTableOptions(String table, List<TableClause> clauses) {
    if (clauses.stream().anyMatch(TableClause.SetEngine.class::isInstance)) {
      return clauses;
    }
    ShownTable shown = readTable(table);
    List<TableClause> options = new ArrayList<>();
    if (shown != null) {
      TableDefinition current = shown.definition();
      options.add(
          new TableClause.SetEngine(
              current.constraints().stream()
                  .filter(other -> other.kind() == Constraint.Kind.ENGINE)
                  .map(engine -> engine.sql().substring("ENGINE=".length()))
                  .findFirst()
                  .orElse("InnoDB")));
      if (origin == TextOrigin.SERVER_WITHOUT_OPTIONS) {
        options.add(new TableClause.SetCharacterSet(null, current.collation().name(), false));
        options.add(new TableClause.SetComment(current.comment()));
      }
      options.removeIf(option -> shown.trace().hasClause(option.getClass()::isInstance));
    }
    if (options.stream().noneMatch(TableClause.SetEngine.class::isInstance)) {
      options.add(new TableClause.SetEngine(inferEngine()));
    }
    return Stream.concat(clauses.stream(), options.stream()).toList();
  }

  /**
   * Returns {@code clauses} with a label in place of each number that is the default of an ENUM or
   * SET, which releases read differently.
   *
   * @param source the table before the statement, if it exists
   */
  List<TableClause> spellLabelDefaults(
      String table, @Nullable TableDefinition source, List<TableClause> clauses) {
    List<TableClause> spelled = new ArrayList<>(clauses);
    spelled.replaceAll(clause ->
        switch (clause) {
          case TableClause.AddColumn add ->
              new TableClause.AddColumn(spellLabelDefault(table, add.column()), add.position());
          case TableClause.ChangeColumn change ->
              new TableClause.ChangeColumn(
                  change.oldName(), spellLabelDefault(table, change.column()), change.position());
          case TableClause.AlterDefault(String name, DefaultSpec.Literal value)
              when source != null && hasLabels(source.findColumn(name)) ->
              new TableClause.AlterDefault(name, spellLabel(table, name, value));
          default -> clause;
        });
    return spelled;
  }

  private ColumnSpec spellLabelDefault(String table, ColumnSpec column) {
    return !column.type().labels().isEmpty()
            && column.defaultValue() instanceof DefaultSpec.Literal value
        ? column.withDefault(spellLabel(table, column.name(), value))
        : column;
  }

  private DefaultSpec spellLabel(String table, String column, DefaultSpec.Literal written) {
    if (!(written.value() instanceof BigDecimal number) || TableNames.isForeignName(table)) {
      return written;
    }
    ShownTable shown = readTable(table);
    Column current = shown == null ? null : shown.findColumn(column);
    boolean isLabel =
        (current != null && hasLabels(current))
            ? current.defaultValue().equals(new ColumnDefault.Literal(number.toPlainString()))
            : session.dialect().version().readsNumericDefaultAsLabel();
    return isLabel ? new DefaultSpec.Literal(number.toPlainString()) : written;
  }

  private static boolean hasLabels(@Nullable Column column) {
    return column != null
        && (column.type().kind() == TypeKind.ENUM || column.type().kind() == TypeKind.SET);
  }

  private String inferEngine() {
    if (isAtomic) {
      return "InnoDB";
    }
    String engine = session.server().getDefaultEngine();
    return engine.equals("InnoDB") ? UnknownDefinitions.ENGINE : engine;
  }

  TableChange.Create completeCreate(TableChange.Create change) {
    TableDefinition target = copyIndexDetails(change.name(), change.definition());
    return new TableChange.Create(
        change.name(),
        change.expectedIndex(),
        origin == TextOrigin.CLIENT ? target : copyDefaults(change.name(), target),
        change.autoIncrementStart());
  }

  TableChange.Alter completeAlter(TableDefinition source, TableChange.Alter change) {
    String table = change.name();
    if (TableNames.isForeignName(table)) {
      return change;
    }
    TableDefinition target =
        copyIndexDetails(
            table,
            copyConvertedConstants(
                table, source, addImplicitOnUpdate(table, source, change.definition())));
    return new TableChange.Alter(
        table, change.expectedIndex(), change.sourceName(), target, change.fillValues());
  }

  private @Nullable ShownTable readTable(String table) {
    return shownTables
        .computeIfAbsent(table, _ -> Optional.ofNullable(lookahead.readTable(table)))
        .orElse(null);
  }

  private @Nullable Column readColumn(String table, Column column) {
    ShownTable shown = readTable(table);
    return shown == null ? null : shown.findColumn(column.name());
  }

  /** For {@code CREATE TABLE ... SELECT}, MySQL can log other defaults than the table has. */
  private TableDefinition copyDefaults(String table, TableDefinition target) {
    List<Column> columns = new ArrayList<>(target.columns());
    columns.replaceAll(column -> {
      Column shown = readColumn(table, column);
      return shown == null || !shown.type().equals(column.type())
          ? column
          : column.withDefault(shown.defaultValue());
    });
    return target.withColumns(columns);
  }

  /** Outside strict mode, MySQL shortens a long key by the row format, which is not recorded. */
  private TableDefinition copyIndexDetails(String table, TableDefinition target) {
    List<IndexDefinition> indexes = new ArrayList<>(target.indexes());
    indexes.replaceAll(index -> {
      boolean lacksOptions = origin == TextOrigin.SERVER_WITHOUT_OPTIONS;
      ShownTable shown =
          lacksOptions || (!session.isStrict() && hasLongPart(index, target))
              ? readTable(table)
              : null;
      IndexDefinition other = shown == null ? null : shown.findIndex(index, target);
      if (other == null) {
        return index;
      }
      List<IndexDefinition.KeyPart> parts = new ArrayList<>();
      for (IndexDefinition.KeyPart part : index.parts()) {
        parts.add(
            new IndexDefinition.KeyPart(
                part.columnId(),
                other.parts().get(parts.size()).prefixLength(),
                part.descending(),
                part.expression()));
      }
      return (lacksOptions ? other.withOrigin(index.origin()) : index).withParts(parts);
    });
    return target.withIndexes(indexes);
  }

  private static boolean hasLongPart(IndexDefinition index, TableDefinition table) {
    return index.parts().stream()
        .flatMap(part -> Stream.ofNullable(table.findColumnById(part.columnId())))
        .map(Column::type)
        .anyMatch(type ->
            (type.family() == TypeKind.Family.STRING || type.family() == TypeKind.Family.BYTES)
                && type.maxByteLength() > MAX_COMPACT_KEY_BYTES);
  }

  /**
   * Without {@code explicit_defaults_for_timestamp}, any {@code ALTER TABLE} gives {@code ON
   * UPDATE} to the first TIMESTAMP column if that is NOT NULL and has no default. MySQL logs the
   * setting only if the statement defines a TIMESTAMP column.
   */
  private TableDefinition addImplicitOnUpdate(
      String table, TableDefinition source, TableDefinition target) {
    List<Column> columns = new ArrayList<>(target.columns());
    Column first =
        columns.stream()
            .filter(column -> column.type().kind() == TypeKind.TIMESTAMP)
            .findFirst()
            .orElse(null);
    Column old = first == null ? null : source.findColumnById(first.id());
    if (first == null || old == null || !isPromotable(first)) {
      return target;
    }
    Column shown = readColumn(table, first);
    if (shown == null || !shown.onUpdateCurrentTimestamp()) {
      return target;
    }
    columns.set(columns.indexOf(first), first.withOnUpdateCurrentTimestamp());
    return target.withColumns(columns);
  }

  /**
   * MySQL stores {@code made <> 77} as {@code made <> 1977} for a YEAR column. The two mean the
   * same until the column gets another kind of type, and then MySQL's text is taken.
   */
  private TableDefinition copyConvertedConstants(
      String table, TableDefinition source, TableDefinition target) {
    Predicate<@Nullable String> isAffected =
        sql ->
            sql != null
                && StoredExpression.parse(sql).listColumns(target).stream()
                    .anyMatch(column -> {
                      Column old = source.findColumnById(column.id());
                      return old != null
                          && CONVERTING_KINDS.contains(old.type().kind())
                          && old.type().family() != column.type().family();
                    });
    ShownTable shown =
        StoredExpression.listSql(target).stream().anyMatch(isAffected) ? readTable(table) : null;
    if (shown == null) {
      return target;
    }
    List<Column> columns = new ArrayList<>(target.columns());
    columns.replaceAll(column -> {
      Column other = shown.findColumn(column.name());
      return other != null
              && isAffected.test(column.generation())
              && isAffected.test(other.generation())
          ? column.withGeneration(other.generation())
          : column;
    });
    List<Constraint> constraints = new ArrayList<>(target.constraints());
    for (Constraint other : shown.definition().constraints()) {
      if (other.kind() == Constraint.Kind.CHECK && isAffected.test(other.sql())) {
        constraints.replaceAll(check ->
            check.kind() == other.kind() && check.name().equals(other.name()) ? other : check);
      }
    }
    List<IndexDefinition> indexes = new ArrayList<>(target.indexes());
    indexes.replaceAll(index -> {
      IndexDefinition other = shown.findIndex(index, target);
      List<IndexDefinition.KeyPart> parts = new ArrayList<>(index.parts());
      for (int ordinal = 0; other != null && ordinal < parts.size(); ordinal++) {
        IndexDefinition.KeyPart shownPart = other.parts().get(ordinal);
        if (isAffected.test(parts.get(ordinal).expression())
            && isAffected.test(shownPart.expression())) {
          parts.set(ordinal, shownPart);
        }
      }
      return index.withParts(parts);
    });
    return target.withColumns(columns).withIndexes(indexes).withConstraints(constraints);
  }

  private static boolean isPromotable(Column column) {
    return !column.nullable()
        && column.generation() == null
        && !column.onUpdateCurrentTimestamp()
        && column.defaultValue().equals(ColumnDefault.NONE);
  }
}
