package io.schemalog.sql.names;

import io.schemalog.sql.dml.Query;
import io.schemalog.sql.dml.TableReference;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Something from which a query block takes columns. */
sealed interface Source {
  /** Returns the sources that are no joins, from left to right. */
  default Stream<Named> streamLeaves() {
    return switch (this) {
      case Named leaf -> Stream.of(leaf);
      case Joined joined -> Stream.concat(joined.left.streamLeaves(), joined.right.streamLeaves());
    };
  }

  /** A source that a qualifier can name. */
  sealed interface Named extends Source {
    String alias();
  }

  /** A table or a view. With {@code needsQualifier}, it is the new row of an upsert. */
  record Table(String name, String alias, boolean needsQualifier) implements Named {}

  /**
   * A subquery, a common table or a table function.
   *
   * @param columnNames empty if it has no list
   * @param block that which names its columns, or null if there is none or it is not known
   */
  record Derived(String alias, List<String> columnNames, @Nullable Block block) implements Named {}

  /** A join. */
  record Joined(TableReference.Join syntax, Source left, Source right) implements Source {}

  /** A select list with the tables that it reads. */
  record Block(List<Query.Item> items, @Nullable Source from) {}
}
