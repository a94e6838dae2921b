package io.schemalog.catalog.identity;

import io.schemalog.catalog.Column;
import java.util.List;

/** A column of one definition that may be a differently named column of another. */
public record ColumnConflict(Column column, Column other) {
  /**
   * Describes the conflict for an operator. Where nothing shows that a rename is under way, the
   * text includes the statement that resolves it.
   */
  public String describe() {
    boolean isRecorded =
        !(column.lineage().formerNames().isEmpty() && other.lineage().formerNames().isEmpty());
    return isRecorded
        ? "column '%s' is named '%s' on other shards%s"
            .formatted(column.name(), other.name(), describeRemedy())
        : ("column '%s' may be named '%s' on other shards, as releases before 0.3.0 did not record"
                + " renames (if it is not, run RENAME COLUMN `%1$s` TO `%1$s` on all shards)")
            .formatted(column.name(), other.name());
  }

  /** Returns a remedy if neither column has had the other's name, since no one rename ends that. */
  private String describeRemedy() {
    List<String> names = Lineages.listNames(column);
    List<String> otherNames = Lineages.listNames(other);
    return names.contains(otherNames.getLast()) || otherNames.contains(names.getLast())
        ? ""
        : " (if both names are right, run RENAME COLUMN `%1$s` TO `%1$s`, RENAME COLUMN `%2$s` TO `%2$s` on all shards)"
            .formatted(column.name(), other.name());
  }
}
