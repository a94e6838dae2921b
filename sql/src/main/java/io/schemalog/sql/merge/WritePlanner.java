package io.schemalog.sql.merge;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnDefault;
import io.schemalog.catalog.IndexDefinition;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.identity.ColumnConflict;
import io.schemalog.catalog.identity.ColumnCorrespondence;
import io.schemalog.catalog.placement.Placement;
import io.schemalog.catalog.placement.PlacementRule;
import io.schemalog.sql.dml.DmlParser;
import io.schemalog.sql.dml.DmlStatement;
import io.schemalog.sql.dml.Expression;
import io.schemalog.sql.dml.Functions;
import io.schemalog.sql.dml.Query;
import io.schemalog.sql.dml.Statement;
import io.schemalog.sql.dml.SyntaxDetails;
import io.schemalog.sql.dml.TableReference;
import io.schemalog.sql.parser.TableName;
import io.schemalog.sql.routing.Destination;
import io.schemalog.sql.routing.RoutingPlan;
import io.schemalog.sql.routing.ShardLookup;
import io.schemalog.sql.routing.ShardingKey;
import io.schemalog.sql.routing.SpreadQuery;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Plans one execution of a write on several shards, whose parts together must do what it would on
 * one database. Not thread-safe.
 */
public final class WritePlanner {
  /** A name that needs no escape, and has the same bytes in every character set. */
  private static final Pattern PLAIN_NAME = Pattern.compile("[\\w$ ]+");

  private static final Pattern CALL = Pattern.compile("(\\w+)\\(");

  /**
   * What the shards run.
   *
   * @param shards in ascending order
   * @param rowShards the shard of each row of an insert that is split, and otherwise empty
   * @param isCopied whether each shard makes the whole change, to its copy of a reference table
   * @param generatedColumn null unless the first copy generates values that the others must get
   * @param assignedShard -1, or the only shard that may change rows, since they get a sharding
   *     value
   */
  public record Plan(
      List<Integer> shards,
      List<Integer> rowShards,
      boolean isCopied,
      @Nullable GeneratedColumn generatedColumn,
      int assignedShard) {}

  /** An {@code AUTO_INCREMENT} column, which is value {@code index} of a row, or -1 if omitted. */
  public record GeneratedColumn(String name, int index, int rowCount) {}

  private final DmlStatement statement;
  private final @Nullable Object[] arguments;
  private final ShardLookup lookup;
  private final String database;
  private final Placement placement;
  private final SyntaxDetails details = new SyntaxDetails();
  private final Statement syntax;
  private final SourceText text;
  private final Set<String> words;

  /** {@code encoded} is the text of {@code statement} as the client has sent it. */
  public WritePlanner(
      DmlStatement statement,
      byte[] encoded,
      @Nullable Object[] arguments,
      ShardLookup lookup,
      String database,
      Placement placement) {
    this.statement = statement;
    this.arguments = arguments;
    this.lookup = lookup;
    this.database = database;
    this.placement = placement;
    this.syntax = DmlParser.parseAgain(statement, details);
    this.text = new SourceText(statement.source(), encoded);
    this.words = text.listWords();
  }

  /** Returns the plan for one definition of each table, or throws error 9006. */
  public Plan createPlan(Map<String, TableDefinition> definitions) {
    RoutingPlan routing = RoutingPlan.create(statement, database, placement, definitions::get);
    if (!(routing.findDestination(arguments, lookup) instanceof Destination.ManyShards many)) {
      throw MergePlanner.createMismatch("on some, the statement is confined to one shard");
    }
    if (details.hasWriteLimit()) {
      throw createRefusal("each shard would apply its LIMIT separately");
    }
    if (routing.writesReferenceTable()) {
      checkCopies(routing, definitions.values());
      return new Plan(many.shards(), List.of(), true, findGeneratedColumn(definitions), -1);
    }
    List<Integer> assignedShards = routing.listAssignedShards(arguments, lookup);
    if (assignedShards.size()
        > (syntax instanceof Statement.Update && routing.listPlacedTables().size() == 1 ? 1 : 0)) {
      throw createRefusal(many.reason());
    }
    List<Integer> rowShards = routing.listRowShards(arguments, lookup);
    if (syntax instanceof Statement.Insert insert && insert.query() == null) {
      if (routing.listPlacedTables().size() > 1) {
        throw createRefusal("the values of its rows need a table that is no reference table");
      }
      return new Plan(many.shards(), rowShards, false, null, -1);
    }
    if (!rowShards.isEmpty()) {
      throw createRefusal("it copies rows to another shard");
    }
    var _ = SpreadQuery.analyze(createRowQuery(), details, database, placement, definitions::get);
    return new Plan(
        many.shards(),
        List.of(),
        false,
        null,
        assignedShards.isEmpty() ? -1 : assignedShards.getFirst());
  }

  /**
   * Throws error 9001 unless {@code plan}, made for {@code planned}, holds for all of {@code
   * actual}.
   */
  public void checkVersions(
      Plan plan,
      Map<String, TableDefinition> planned,
      Collection<Map<String, TableDefinition>> actual) {
    for (Map<String, TableDefinition> first : actual) {
      if (!first.equals(planned) && !hasPlan(first, plan)) {
        throw MergePlanner.createMismatch("they would split the statement differently");
      }
      for (Map<String, TableDefinition> second : actual) {
        first.forEach((table, definition) ->
            checkColumns(table, definition, second.getOrDefault(table, definition)));
      }
    }
  }

  /** Returns whether the statement may name a column that only some of {@code versions} have. */
  public boolean namesChangingColumn(List<TableDefinition> versions) {
    return text.namesChangingColumn(versions);
  }

  /** Returns whether it reads no row but those with its own unique keys, which it always locks. */
  public boolean onlyInsertsValues() {
    return syntax instanceof Statement.Insert && !hasQuery();
  }

  /**
   * Throws error 9006 unless, without gap locks, equal row counts prove that it has changed the
   * same rows of each copy. A {@code DELETE} and a search by key wait for every locked row, so a
   * later copy can only match more rows than the first. Other statements skip uncommitted ones.
   */
  public void checkWithoutGapLocks(Map<String, TableDefinition> definitions) {
    boolean isProven =
        switch (syntax) {
          case Statement.Delete delete -> delete.from() instanceof TableReference.Table;
          case Statement.Update update ->
              update.from() instanceof TableReference.Table table
                  && fixesPrimaryKey(
                      update.where(), requireNonNull(definitions.get(table.name().name())));
          default -> false;
        };
    if (!isProven || hasQuery()) {
      throw createRefusal(
          "below REPEATABLE READ it could see other rows in each copy of a reference table. Use that level, or give the primary key and no subquery");
    }
  }

  /**
   * Returns a query that has a row on each shard where the statement may match one. Returns null
   * unless that is usually at most one shard: the statement gives a primary key that lacks the
   * sharding column, or replaces the NULLs of a column, as a migration does before NOT NULL.
   */
  public @Nullable Sql createLocatingQuery(Map<String, TableDefinition> definitions) {
    if (syntax instanceof Statement.Insert || hasQuery() || details.hasWriteLimit()) {
      return null;
    }
    Query.Select rows = (Query.Select) createRowQuery().terms().getFirst();
    if (!(rows.from() instanceof TableReference.Table(TableName name, _))
        || !(placement.findRule(name.name()) instanceof PlacementRule.ByColumn rule)
        || !PLAIN_NAME.matcher(name.name()).matches()) {
      return null;
    }
    TableDefinition definition = requireNonNull(definitions.get(name.name()));
    String filledColumn =
        syntax instanceof Statement.Update update ? findFilledColumn(update) : null;
    Sql condition =
        filledColumn != null
            ? Sql.of("`" + filledColumn + "` IS NULL")
            : findKeyCondition(
                rows.where(),
                definition,
                ShardingKey.find(name.name(), definition, rule, placement.shardCount()).column());
    return condition == null
        ? null
        : Sql.concatenate("SELECT 1 FROM `" + name.name() + "` WHERE ", condition, " LIMIT 1");
  }

  private static @Nullable String findFilledColumn(Statement.Update update) {
    return update.where()
                instanceof Expression.Operation(String operator, List<Expression> operands)
            && operator.equals("IS NULL")
            && operands.getFirst() instanceof Expression.ColumnReference column
            && PLAIN_NAME.matcher(column.name()).matches()
            && update.assignments().stream()
                .allMatch(assignment -> assignment.column().name().equalsIgnoreCase(column.name()))
        ? column.name()
        : null;
  }

  private @Nullable Sql findKeyCondition(
      @Nullable Expression where, TableDefinition definition, Column shardingColumn) {
    IndexDefinition key = definition.findPrimaryKey();
    if (key == null) {
      return null;
    }
    Sql condition = Sql.of("TRUE");
    for (IndexDefinition.KeyPart part : key.parts()) {
      String name = requireNonNull(definition.findColumnById(part.columnId())).name();
      List<Expression> values = listColumnValues(where, name);
      if (values.isEmpty()
          || part.columnId() == shardingColumn.id()
          || !PLAIN_NAME.matcher(name).matches()) {
        return null;
      }
      Sql list = Sql.join("", values.stream().map(value -> text.copy(getSpan(value))).toList());
      condition = Sql.concatenate(condition, " AND `" + name + "` IN (", list, ")");
    }
    return condition;
  }

  /** Returns the constants to which {@code condition} limits the column {@code name}, if any. */
  private static List<Expression> listColumnValues(@Nullable Expression condition, String name) {
    if (!(condition instanceof Expression.Operation(String operator, List<Expression> operands))) {
      return List.of();
    } else if (operator.equals("AND")) {
      return operands.stream()
          .map(operand -> listColumnValues(operand, name))
          .filter(values -> !values.isEmpty())
          .findFirst()
          .orElse(List.of());
    } else if (operands.size() != 2
        || !(operands.getFirst() instanceof Expression.ColumnReference column)
        || !column.name().equalsIgnoreCase(name)) {
      return List.of();
    }
    List<Expression> values =
        operator.equals("IN") && operands.getLast() instanceof Expression.Row row
            ? row.operands()
            : operator.equals("=") ? List.of(operands.getLast()) : List.of();
    return values.stream().allMatch(WritePlanner::isConstant) ? values : List.of();
  }

  private static boolean isConstant(Expression value) {
    return value instanceof Expression.Literal || value instanceof Expression.Parameter;
  }

  private boolean hasQuery() {
    return text.hasKeyword("SELECT") || text.hasKeyword("TABLE") || text.hasKeyword("WITH");
  }

  private static boolean fixesPrimaryKey(@Nullable Expression where, TableDefinition definition) {
    IndexDefinition key = definition.findPrimaryKey();
    return key != null
        && key.parts().stream()
            .allMatch(part ->
                fixesColumn(
                    where, requireNonNull(definition.findColumnById(part.columnId())).name()));
  }

  private static boolean fixesColumn(@Nullable Expression condition, String name) {
    if (!(condition instanceof Expression.Operation(String operator, List<Expression> operands))) {
      return false;
    }
    return operator.equals("AND")
        ? operands.stream().anyMatch(operand -> fixesColumn(operand, name))
        : operator.equals("=")
            && operands.getFirst() instanceof Expression.ColumnReference column
            && column.name().equalsIgnoreCase(name)
            && isConstant(operands.getLast());
  }

  /** Returns the insert of each shard's own rows. */
  public Map<Integer, Sql> splitRows(Plan plan) {
    List<Expression.Row> rows = ((Statement.Insert) syntax).rows();
    SequencedMap<Integer, List<Sql>> rowsByShard = new LinkedHashMap<>();
    for (int index = 0; index < rows.size(); index++) {
      rowsByShard
          .computeIfAbsent(plan.rowShards.get(index), _ -> new ArrayList<>())
          .add(text.copy(getSpan(rows.get(index))));
    }
    Sql head = text.copy(0, getSpan(rows.getFirst()).start());
    Sql tail = text.copy(getSpan(rows.getLast()).end(), statement.source().sql().length());
    Map<Integer, Sql> statements = new LinkedHashMap<>();
    rowsByShard.forEach(
        (shard, own) -> statements.put(shard, Sql.concatenate(head, Sql.join("", own), tail)));
    return statements;
  }

  /**
   * Returns the insert with the values that MySQL has generated from the unsigned {@code
   * firstValue}.
   */
  public Sql addGeneratedValues(GeneratedColumn column, long firstValue, long increment) {
    int length = statement.source().sql().length();
    if (column.index < 0 && details.getAssignmentsStart() >= 0) {
      return Sql.concatenate(
          text.copy(0, details.getAssignmentsStart()),
          " `%s` = %s, ".formatted(column.name, Long.toUnsignedString(firstValue)),
          text.copy(details.getAssignmentsStart(), length));
    }
    List<Object> parts = new ArrayList<>();
    int offset = 0;
    if (column.index < 0) {
      offset = details.getColumnListEnd();
      parts.add(text.copy(0, offset));
      parts.add(", `" + column.name + "`");
    }
    long value = firstValue;
    for (Expression.Row row : ((Statement.Insert) syntax).rows()) {
      SyntaxDetails.Span replaced =
          column.index < 0
              ? new SyntaxDetails.Span(getSpan(row).end() - 1, getSpan(row).end() - 1)
              : getSpan(row.operands().get(column.index));
      parts.add(text.copy(offset, replaced.start()));
      parts.add((column.index < 0 ? ", " : " ") + Long.toUnsignedString(value) + " ");
      offset = replaced.end();
      value += increment;
    }
    parts.add(text.copy(offset, length));
    return Sql.concatenate(parts.toArray());
  }

  private boolean hasPlan(Map<String, TableDefinition> definitions, Plan plan) {
    try {
      return createPlan(definitions).equals(plan);
    } catch (SqlException _) {
      return false;
    }
  }

  private void checkColumns(String table, TableDefinition first, TableDefinition second) {
    if (first.equals(second)) {
      return;
    }
    boolean isPositional =
        text.hasWildcard()
            || (syntax instanceof Statement.Insert insert
                && insert.columnNames().isEmpty()
                && insert.table().name().name().equals(table));
    if (isPositional && !listVisibleNames(first).equals(listVisibleNames(second))) {
      throw MergePlanner.createMismatch(
          "they have other columns in table '" + table + "', and the statement names none");
    }
    for (ColumnConflict conflict : ColumnCorrespondence.between(first, second).getConflicts()) {
      if (isPositional || words.contains(conflict.column().name().toLowerCase(Locale.ROOT))) {
        throw MergePlanner.createMismatch(conflict.describe());
      }
    }
  }

  /** Returns a query of the rows that the statement changes or copies, with all that it reads. */
  private Query createRowQuery() {
    return switch (syntax) {
      case Statement.Update update ->
          createQuery(
              update.commonTables(),
              update.assignments().stream().map(Statement.Assignment::value).toList(),
              update.from(),
              update.where(),
              update.orderBy());
      case Statement.Delete delete ->
          createQuery(
              delete.commonTables(), List.of(), delete.from(), delete.where(), delete.orderBy());
      case Statement.Insert insert ->
          createQuery(
              List.of(),
              insert.updates().stream().map(Statement.Assignment::value).toList(),
              new TableReference.Derived(requireNonNull(insert.query()), false, "", List.of()),
              null,
              List.of());
      case Query _ -> throw new IllegalStateException("the statement is no write");
    };
  }

  private static Query createQuery(
      List<Query.CommonTable> commonTables,
      List<Expression> values,
      TableReference from,
      @Nullable Expression where,
      List<Expression> orderBy) {
    List<Query.Item> items = values.stream().map(value -> new Query.Item(value, null)).toList();
    return new Query(
        commonTables, List.of(new Query.Select(items, from, where, List.of(), List.of())), orderBy);
  }

  /** Throws error 9006 unless equal copies are equal after the statement too. */
  private void checkCopies(RoutingPlan routing, Collection<TableDefinition> definitions) {
    if (!routing.listPlacedTables().isEmpty()) {
      throw createRefusal(
          "each copy of a reference table would see other rows of table '%s'"
              .formatted(routing.listPlacedTables().getFirst()));
    }
    Stream<String> defaultFunctions =
        definitions.stream()
            .flatMap(definition -> definition.columns().stream())
            .filter(this::mayUseDefault)
            .flatMap(column ->
                column.defaultValue() instanceof ColumnDefault.Expression(String sql)
                    ? CALL.matcher(sql).results()
                    : Stream.empty())
            .map(call -> call.group(1).toUpperCase(Locale.ROOT));
    String cause =
        Stream.concat(statement.functions().stream(), defaultFunctions)
            .filter(Functions::isVolatile)
            .findFirst()
            .orElse(
                statement.hasFeature(DmlStatement.Feature.SYSTEM_VARIABLE)
                    ? "a system variable"
                    : text.hasKeyword("LIMIT") ? "LIMIT" : null);
    if (cause != null) {
      throw createRefusal(cause + " could give each copy of a reference table other values");
    }
  }

  private boolean mayUseDefault(Column column) {
    return text.hasKeyword("DEFAULT")
        || (syntax instanceof Statement.Insert insert
            && (insert.rows().stream().anyMatch(row -> row.operands().isEmpty())
                || (insert.columnNames().isEmpty()
                    ? column.invisible()
                    : insert.columnNames().stream().noneMatch(column.name()::equalsIgnoreCase))));
  }

  private @Nullable GeneratedColumn findGeneratedColumn(Map<String, TableDefinition> definitions) {
    if (!(syntax instanceof Statement.Insert insert)) {
      return null;
    }
    TableDefinition definition = requireNonNull(definitions.get(insert.table().name().name()));
    String name =
        definition.columns().stream()
            .filter(Column::autoIncrement)
            .map(column -> column.name().toLowerCase(Locale.ROOT))
            .findFirst()
            .orElse(null);
    if (name == null) {
      return null;
    }
    int index =
        (insert.columnNames().isEmpty()
                ? listVisibleNames(definition)
                : insert.columnNames().stream()
                    .map(column -> column.toLowerCase(Locale.ROOT))
                    .toList())
            .indexOf(name);
    List<Expression.Row> rows = insert.rows();
    if (index >= 0 && !rows.isEmpty() && rows.stream().allMatch(row -> isGiven(row, index))) {
      return null;
    }
    boolean skipsRows = text.hasKeyword("IGNORE") || !insert.updates().isEmpty();
    if (rows.isEmpty()
        || (skipsRows && rows.size() > 1)
        || (index < 0
            ? insert.columnNames().isEmpty() || !PLAIN_NAME.matcher(name).matches()
            : !rows.stream().allMatch(row -> isGenerated(row, index)))) {
      throw createRefusal(
          "the copies of a reference table could get other values of its AUTO_INCREMENT column '%s'. Give them in all rows or, with a column list, in none; IGNORE and upserts can generate only one"
              .formatted(name));
    }
    return new GeneratedColumn(name, index, rows.size());
  }

  private boolean isGiven(Expression.Row row, int index) {
    Object value = index < row.operands().size() ? findValue(row.operands().get(index)) : null;
    return (value instanceof Number || value instanceof String)
        && value.toString().matches("-?\\d+")
        && new BigInteger(value.toString()).signum() != 0;
  }

  private boolean isGenerated(Expression.Row row, int index) {
    return index < row.operands().size()
        && switch (row.operands().get(index)) {
          case Expression.Literal literal -> literal.value() == null;
          case Expression.Parameter parameter -> findValue(parameter) == null;
          case Expression.Operation operation -> operation.operator().equals("DEFAULT");
          default -> false;
        };
  }

  private @Nullable Object findValue(Expression expression) {
    return switch (expression) {
      case Expression.Literal literal -> literal.value();
      case Expression.Parameter(int index) -> arguments[index];
      default -> null;
    };
  }

  private SyntaxDetails.Span getSpan(Expression expression) {
    return requireNonNull(details.findSpan(expression));
  }

  private static List<String> listVisibleNames(TableDefinition definition) {
    return definition.columns().stream()
        .filter(column -> !column.invisible())
        .map(column -> column.name().toLowerCase(Locale.ROOT))
        .toList();
  }

  /** Returns error 9006. */
  public static SqlException createRefusal(String reason) {
    return new SqlException(
        SqlError.CROSS_SHARD_WRITE, "The write cannot span shards, since " + reason);
  }
}
