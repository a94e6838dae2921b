package io.schemalog.sql.ddl.syntax;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The function of {@code PARTITION BY}.
 *
 * @param method such as {@code RANGE} or {@code LINEAR KEY}
 * @param columns the names that the function reads, in lower case; none for {@code KEY ()}
 * @param operations its functions, operators and numbers in order, or null if MySQL rewrites one
 */
public record PartitionScheme(
    String method,
    List<String> columns,
    @Nullable String operations,
    @Nullable PartitionScheme subpartitioning) {
  public boolean matches(@Nullable PartitionScheme other) {
    return other != null
        && method.equals(other.method)
        && columns.equals(other.columns)
        && (operations == null ? !"".equals(other.operations) : operations.equals(other.operations))
        && (subpartitioning == null
            ? other.subpartitioning == null
            : subpartitioning.matches(other.subpartitioning));
  }

  public boolean isByKey() {
    return method.endsWith("KEY");
  }

  /** Returns whether the count of partitions decides the partition of each row. */
  public boolean isHashed() {
    return isByKey() || method.endsWith("HASH");
  }
}
