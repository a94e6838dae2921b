package io.schemalog.sql.ddl;

import io.schemalog.sql.ddl.syntax.TableClause;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The clauses of one statement, and which of them have not yet been matched with a column or an
 * index. Confined to one thread.
 */
final class PendingClauses {
  private final List<TableClause> all;
  private final List<TableClause> pending;

  PendingClauses(List<TableClause> clauses) {
    all = clauses;
    pending = new ArrayList<>(clauses);
  }

  /** All clauses in the order written, including those already taken. */
  List<TableClause> getAll() {
    return all;
  }

  /** Removes and returns the first pending clause of {@code type} that names {@code name}. */
  <C extends TableClause> @Nullable C takeByName(
      Class<C> type, Function<C, String> nameGetter, String name) {
    for (int index = 0; index < pending.size(); index++) {
      TableClause clause = pending.get(index);
      if (type.isInstance(clause) && nameGetter.apply(type.cast(clause)).equalsIgnoreCase(name)) {
        return type.cast(pending.remove(index));
      }
    }
    return null;
  }

  <C extends TableClause> List<C> takeAll(Class<C> type) {
    List<C> taken = pending.stream().filter(type::isInstance).map(type::cast).toList();
    pending.removeIf(type::isInstance);
    return taken;
  }
}
