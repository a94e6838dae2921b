package io.schemalog.sql.query.syntax;

import io.schemalog.plan.Expression;
import java.util.List;
import java.util.function.UnaryOperator;

/** Applies {@code rewriter} to the conditions and the assigned values of a statement. */
public record StatementRewriter(UnaryOperator<Expression> rewriter) {
  public Statement rewriteStatement(Statement statement) {
    return switch (statement) {
      case Statement.Select select ->
          new Statement.Select(
              select.items(),
              select.aggregates(),
              rewriteSelection(select.selection()),
              select.distinct(),
              select.locking());
      case Statement.Delete delete -> new Statement.Delete(rewriteSelection(delete.selection()));
      case Statement.Update update ->
          new Statement.Update(
              rewriteAssignments(update.assignments()), rewriteSelection(update.selection()));
      case Statement.Insert insert ->
          new Statement.Insert(
              insert.columns(),
              insert.rows().stream().map(this::rewriteRow).toList(),
              rewriteAssignments(insert.onDuplicateKey()),
              insert.rowAliasReferences());
    };
  }

  private Statement.RowTemplate rewriteRow(Statement.RowTemplate row) {
    return new Statement.RowTemplate(
        rewriteExpressions(row.values()), row.firstParameter(), row.parameterCount());
  }

  private Statement.Selection rewriteSelection(Statement.Selection selection) {
    return new Statement.Selection(
        rewriteExpressions(selection.conditions()),
        selection.order(),
        selection.offset(),
        selection.limit());
  }

  private List<Statement.Assignment> rewriteAssignments(List<Statement.Assignment> assignments) {
    return assignments.stream()
        .map(assignment ->
            assignment.value() == null
                ? assignment
                : new Statement.Assignment(assignment.column(), rewriter.apply(assignment.value())))
        .toList();
  }

  private List<Expression> rewriteExpressions(List<Expression> expressions) {
    return expressions.stream().map(rewriter).toList();
  }
}
