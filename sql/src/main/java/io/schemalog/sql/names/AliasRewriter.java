package io.schemalog.sql.names;

import static io.schemalog.sql.ddl.render.SqlText.quoteIdentifier;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.sql.ddl.ColumnRename;
import io.schemalog.sql.dml.DmlParser;
import io.schemalog.sql.dml.DmlStatement;
import io.schemalog.sql.dml.Expression;
import io.schemalog.sql.dml.Expression.ColumnReference;
import io.schemalog.sql.dml.Query;
import io.schemalog.sql.dml.Statement;
import io.schemalog.sql.dml.SyntaxDetails;
import io.schemalog.sql.dml.SyntaxDetails.Span;
import io.schemalog.sql.merge.SourceText;
import io.schemalog.sql.names.SourceColumns.Presence;
import io.schemalog.sql.parser.TableName;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives the columns that have two names the one that their tables' definitions have. The result
 * keeps its labels, and {@code *} shows the old names. See journal/column-aliases-on-mysql.md.
 */
public final class AliasRewriter extends NameWalk {
  private static final int MAX_LABEL_LENGTH = 256;
  private static final int MAX_COLUMN_NAME_LENGTH = 64;

  private record Edit(Span span, String replacement) {}

  private final SyntaxDetails details = new SyntaxDetails();
  private final String sql;
  private final SourceColumns columns;
  private final List<Edit> edits = new ArrayList<>();
  private final List<String> usingColumns = new ArrayList<>();

  private AliasRewriter(String sql, SourceColumns columns) {
    this.sql = sql;
    this.columns = columns;
  }

  /**
   * Returns the text to send instead of {@code encoded}, which is that of {@code statement}, or
   * null if that needs no change.
   *
   * @param definitions returns the possible definitions of a table, or none if they are not known
   * @param encoder converts text to the character set of {@code encoded}
   * @throws SqlException 1235 if a name may or may not refer to a column of {@code renames}
   */
  public static byte @Nullable [] rewriteNames(
      DmlStatement statement,
      byte[] encoded,
      List<ColumnRename> renames,
      Function<String, List<TableDefinition>> definitions,
      Function<String, byte[]> encoder) {
    AliasRewriter rewriter =
        new AliasRewriter(statement.source().sql(), new SourceColumns(definitions, renames));
    rewriter.walkStatement(DmlParser.parseAgain(statement, rewriter.details));
    if (rewriter.edits.isEmpty()) {
      return null;
    }
    rewriter.edits.sort(
        Comparator.comparingInt((Edit edit) -> edit.span.start())
            .thenComparingInt(edit -> edit.span.end()));
    SourceText source = new SourceText(statement.source(), encoded);
    StringBuilder text = new StringBuilder();
    int offset = 0;
    for (Edit edit : rewriter.edits) {
      text.append(source.copy(offset, edit.span.start()).text())
          .append(new String(encoder.apply(" " + edit.replacement + " "), ISO_8859_1));
      offset = edit.span.end();
    }
    text.append(source.copy(offset, rewriter.sql.length()).text());
    return text.toString().getBytes(ISO_8859_1);
  }

  @Override
  void visitColumn(ColumnReference column, Scope written, Clause clause) {
    Scope scope = clause == Clause.HAVING ? limitToGroupedColumns(column, written) : written;
    List<Source.Named> owners =
        scope
            .streamLevels()
            .flatMap(level -> listCandidates(level, column))
            .filter(source -> columns.findRename(source, column.name()) != null)
            .toList();
    if (owners.isEmpty()) {
      return;
    }
    Source.Named owner = owners.getFirst();
    ColumnRename rename = requireNonNull(columns.findRename(owner, column.name()));
    if (refersToLabel(column, scope, clause)) {
      if (clause == Clause.HAVING
          && mayGroupBy(scope, rename)
          && !labelsOnlyColumn(scope, column, rename)) {
        // Under its other name, the grouping key would take precedence.
        throw createAmbiguity(rename, column);
      }
      return;
    }
    boolean isNewName = rename.newName().equalsIgnoreCase(column.name());
    boolean isFound = false;
    for (Scope level : scope.streamLevels().toList()) {
      List<Source.Named> candidates = listCandidates(level, column).toList();
      boolean hasOwner = !isFound && candidates.contains(owner);
      if (!isFound
          && !hasOwner
          && candidates.stream().anyMatch(other -> hasColumn(other, column))) {
        return;
      }
      // Beyond its table, the new name may have meant something else before the rename.
      boolean hasRival =
          hasOwner
              ? candidates.size() > 1 && !isUsingColumn(rename, column)
              : (!isFound || isNewName) && !owners.containsAll(candidates);
      boolean seesLabels = !level.equals(scope) || clause != Clause.ROW;
      if (hasRival
          || (seesLabels
              && hasRivalLabel(level, column, isNewName || !(hasOwner || isFound))
              && !(hasOwner && labelsOnlyColumn(level, column, rename)))) {
        throw createAmbiguity(rename, column);
      }
      isFound |= hasOwner;
    }
    String storedName =
        owner instanceof Source.Derived ? rename.oldName() : columns.getStoredName(rename);
    if (!storedName.equalsIgnoreCase(column.name())) {
      requireVisible(owner, written, rename);
      edits.add(
          new Edit(
              details.getNameSpan(column),
              // The result of a set operation has no alias.
              (owner.alias().isEmpty() ? "" : quoteIdentifier(owner.alias()) + ".")
                  + quoteIdentifier(storedName)));
    }
  }

  @Override
  void visitBlock(Source.Block block, boolean isNested) {
    for (Query.Item item : block.items()) {
      if (item.value() instanceof Expression.Star(TableName qualifier)) {
        expandStar(item, qualifier, block);
        continue;
      }
      Span span = requireNonNull(details.findItemSpan(item));
      if (item.alias() == null
          && edits.stream()
              .anyMatch(
                  edit -> edit.span.start() >= span.start() && edit.span.end() <= span.end())) {
        String label =
            unwrapName(item.value()) instanceof ColumnReference column
                ? column.name()
                : sql.substring(
                    span.start(), Math.min(span.end(), span.start() + MAX_LABEL_LENGTH));
        // MySQL numbers the columns of a subquery whose text is too long for a name.
        if (!isNested || label.length() <= MAX_COLUMN_NAME_LENGTH) {
          edits.add(new Edit(new Span(span.end(), span.end()), "AS " + quoteIdentifier(label)));
        }
      }
    }
  }

  @Override
  boolean isHaving(Query.Select select, Expression laterExpression) {
    return laterExpression.equals(requireNonNull(details.findClauses(select)).having());
  }

  @Override
  void visitJoin(Source.Joined join) {
    for (Source.Named source : listLeaves(join)) {
      for (ColumnRename rename : columns.renames()) {
        if (join.syntax().isNatural()
            && rename.equals(columns.findRename(source, rename.oldName()))) {
          throw createDoubt(rename, "NATURAL JOIN would depend on which is stored; use ON");
        }
      }
      for (String name : join.syntax().usingColumns()) {
        ColumnRename rename = columns.findRename(source, name);
        if (rename != null && !columns.getStoredName(rename).equalsIgnoreCase(name)) {
          throw createDoubt(rename, "USING takes only one; use ON");
        }
      }
    }
    usingColumns.addAll(join.syntax().usingColumns());
  }

  @Override
  void visitInsert(Statement.Insert insert) {
    String table = insert.table().name().name();
    Stream.concat(
            details.listInsertColumns().stream(),
            insert.updates().stream().map(Statement.Assignment::column))
        .forEach(column -> {
          ColumnRename rename =
              columns.findRename(new Source.Table(table, table, false), column.name());
          if (rename != null && !columns.getStoredName(rename).equalsIgnoreCase(column.name())) {
            edits.add(
                new Edit(
                    details.getNameSpan(column), quoteIdentifier(columns.getStoredName(rename))));
          }
        });
  }

  /** Lists the sources of {@code level} that may have {@code column}. */
  private Stream<Source.Named> listCandidates(Scope level, ColumnReference column) {
    TableName qualifier = column.table();
    return level.sources().stream()
        .filter(source ->
            qualifier == null
                ? !(source instanceof Source.Table table && table.needsQualifier())
                : qualifier.name().equals(source.alias()))
        .filter(source -> columns.findColumn(source, column.name()) != Presence.ABSENT);
  }

  private boolean hasColumn(Source.Named source, ColumnReference column) {
    return columns.findColumn(source, column.name()) == Presence.PRESENT;
  }

  /** {@link #visitJoin} has checked that such a name is the stored one of all its tables. */
  private boolean isUsingColumn(ColumnRename rename, ColumnReference column) {
    return columns.getStoredName(rename).equalsIgnoreCase(column.name())
        && usingColumns.stream().anyMatch(column.name()::equalsIgnoreCase);
  }

  /** Returns whether MySQL takes {@code column} for a select item, whose label never changes. */
  private static boolean refersToLabel(ColumnReference column, Scope scope, Clause clause) {
    Query.Select select = scope.select();
    return select != null
        && column.table() == null
        && (clause == Clause.SORT_KEY
            || (clause == Clause.HAVING
                && select.groupBy().stream().noneMatch(key -> isColumn(key, column.name()))))
        && select.items().stream()
            .anyMatch(item -> column.name().equalsIgnoreCase(SourceColumns.findLabel(item)));
  }

  /**
   * HAVING looks in the enclosing query for a column that its own neither selects nor groups by.
   */
  private Scope limitToGroupedColumns(ColumnReference column, Scope scope) {
    Query.Select select = requireNonNull(scope.select());
    List<Expression> visible = new ArrayList<>(select.groupBy());
    select.items().forEach(item -> visible.add(item.value()));
    boolean isVisible =
        listCandidates(scope, column)
            .flatMap(source -> Stream.ofNullable(columns.findRename(source, column.name())))
            .allMatch(rename -> visible.stream().anyMatch(value -> mayBeColumn(value, rename)));
    return isVisible ? scope : new Scope(List.of(), select, scope.outer());
  }

  /** Returns whether a key of GROUP BY may be the column, also by a position or a label. */
  private static boolean mayGroupBy(Scope scope, ColumnRename rename) {
    Query.Select select = requireNonNull(scope.select());
    return select.groupBy().stream()
        .map(NameWalk::unwrapName)
        .anyMatch(key ->
            mayBeColumn(key, rename)
                || select.items().stream()
                    .filter(item -> mayBeColumn(item.value(), rename))
                    .anyMatch(item ->
                        key instanceof Expression.Literal
                            || (item.alias() != null && isColumn(key, item.alias()))));
  }

  /** Returns whether each select item with the name of {@code column} is the renamed column. */
  private boolean labelsOnlyColumn(Scope scope, ColumnReference column, ColumnRename rename) {
    return requireNonNull(scope.select()).items().stream()
        .filter(item -> column.name().equalsIgnoreCase(SourceColumns.findLabel(item)))
        .allMatch(item ->
            unwrapName(item.value()) instanceof ColumnReference labelled
                && listCandidates(scope, labelled).findAny().isPresent()
                && listCandidates(scope, labelled)
                    .allMatch(
                        source -> rename.equals(columns.findRename(source, labelled.name()))));
  }

  private static boolean mayBeColumn(Expression expression, ColumnRename rename) {
    return expression instanceof Expression.Star
        || isColumn(expression, rename.oldName())
        || isColumn(expression, rename.newName());
  }

  /** Returns whether a select item of that name, which does not use the column, could be meant. */
  private static boolean hasRivalLabel(Scope level, ColumnReference column, boolean mayBeMeant) {
    return mayBeMeant
        && column.table() == null
        && level.select() != null
        && level.select().items().stream()
            .filter(item -> column.name().equalsIgnoreCase(item.alias()))
            .anyMatch(item ->
                SyntaxDetails.listNodes(List.of(item.value())).stream()
                    .noneMatch(node -> isColumn(node, column.name())));
  }

  /** Throws if an inner table has the alias by which the new text names {@code owner}. */
  private void requireVisible(Source.Named owner, Scope scope, ColumnRename rename) {
    Source.Named first =
        scope
            .streamLevels()
            .flatMap(level -> level.sources().stream())
            .filter(source -> source.alias().equals(owner.alias()))
            .findFirst()
            .orElseThrow();
    if (!first.equals(owner)) {
      throw createDoubt(rename, "two tables have the alias '" + owner.alias() + "'");
    }
  }

  private void expandStar(Query.Item item, @Nullable TableName qualifier, Source.Block block) {
    List<Source.Named> sources =
        listLeaves(block.from()).stream()
            .filter(source -> qualifier == null || qualifier.name().equals(source.alias()))
            .toList();
    if (sources.stream().noneMatch(columns::hasRelabelledColumn)) {
      return;
    }
    Span span = details.findItemSpan(item);
    if (span == null) {
      throw createRefusal("TABLE cannot show the old name of a renamed column; use SELECT *");
    }
    edits.add(
        new Edit(
            span,
            qualifier == null && mergesColumns(requireNonNull(block.from()))
                ? formatOutputs(block.from())
                : sources.stream()
                    .map(source ->
                        columns.hasRelabelledColumn(source)
                            ? formatOutputs(source)
                            : quoteIdentifier(source.alias()) + ".*")
                    .collect(joining(", "))));
  }

  private static boolean mergesColumns(Source source) {
    return source instanceof Source.Joined(var syntax, Source left, Source right)
        && (syntax.isNatural()
            || !syntax.usingColumns().isEmpty()
            || mergesColumns(left)
            || mergesColumns(right));
  }

  private String formatOutputs(Source source) {
    List<SourceColumns.Output> outputs = columns.listOutputs(source);
    if (outputs == null) {
      throw createRefusal(
          "* cannot show the old name of a renamed column in this join; name the columns");
    }
    return outputs.stream()
        .map(output ->
            quoteIdentifier(output.source().alias())
                + "."
                + quoteIdentifier(output.name())
                + (output.label().equals(output.name())
                    ? ""
                    : " AS " + quoteIdentifier(output.label())))
        .collect(joining(", "));
  }

  static SqlException createAmbiguity(ColumnRename rename, ColumnReference column) {
    return createDoubt(rename, "'" + column.name() + "' may also mean something else here");
  }

  static SqlException createDoubt(ColumnRename rename, String reason) {
    return createRefusal(
        "Until 'rollout complete', column '%s.%s' also has the name '%s', and %s"
            .formatted(rename.table(), rename.oldName(), rename.newName(), reason));
  }

  private static SqlException createRefusal(String message) {
    return new SqlException(SqlError.NOT_SUPPORTED, message);
  }
}
