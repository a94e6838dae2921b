package io.schemalog.sql.query;

import com.github.benmanes.caffeine.cache.Interner;
import io.schemalog.sql.query.syntax.Statement;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The columns that a statement refers to. Equal instances from this package are identical.
 *
 * @param names in lower case, as the statement spells them, so that an alias is not its column
 * @param includesAll whether it has {@code SELECT *}, or is an INSERT without a column list
 */
public record ColumnReferences(Set<String> names, boolean includesAll) {
  private static final Interner<ColumnReferences> INTERNER = Interner.newWeakInterner();

  /** {@code expressionNames} are the columns that the expressions of {@code statement} read. */
  static ColumnReferences of(Statement statement, Collection<String> expressionNames) {
    List<String> names = new ArrayList<>(expressionNames);
    boolean includesAll = false;
    switch (statement) {
      case Statement.Select select ->
          includesAll = select.items().stream().anyMatch(item -> item.expression() == null);
      case Statement.Insert insert -> {
        includesAll = insert.columns() == null;
        names.addAll(Objects.requireNonNullElse(insert.columns(), List.of()));
        insert.onDuplicateKey().forEach(assignment -> names.add(assignment.column()));
      }
      case Statement.Update update ->
          update.assignments().forEach(assignment -> names.add(assignment.column()));
      case Statement.Delete _ -> {}
    }
    return of(names, includesAll);
  }

  /** Returns the canonical instance. */
  public static ColumnReferences of(Collection<String> names, boolean includesAll) {
    return INTERNER.intern(
        new ColumnReferences(
            names.stream()
                .map(name -> name.toLowerCase(Locale.ROOT))
                .collect(Collectors.toUnmodifiableSet()),
            includesAll));
  }
}
