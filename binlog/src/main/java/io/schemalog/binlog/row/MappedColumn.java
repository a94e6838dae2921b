package io.schemalog.binlog.row;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.TypeKind;
import io.schemalog.sql.ddl.syntax.ShownLabels;
import java.util.List;

/**
 * What a table map says of one column.
 *
 * @param type without display widths, {@code ZEROFILL} and SRID, which a table map lacks
 */
record MappedColumn(String name, ColumnType type, boolean nullable, boolean invisible) {

  /** Returns whether MySQL added this column for a functional index. */
  boolean isHidden() {
    return name.startsWith("!hidden!");
  }

  /** Returns what a table map says of {@code column}, in the form of {@link #normalize}. */
  static MappedColumn describe(Column column) {
    return new MappedColumn(column.name(), column.type(), column.nullable(), column.invisible())
        .normalize();
  }

  /** {@code SHOW CREATE TABLE} has a question mark for a supplementary character in a label. */
  MappedColumn normalize() {
    boolean hasDisplayWidth =
        type.family() == TypeKind.Family.INTEGER
            || type.kind() == TypeKind.FLOAT
            || type.kind() == TypeKind.DOUBLE
            || type.kind() == TypeKind.SPATIAL;
    List<String> labels = type.labels().stream().map(ShownLabels::formatLabel).toList();
    return new MappedColumn(
        name,
        new ColumnType(
            type.kind(),
            hasDisplayWidth ? 0 : type.length(),
            hasDisplayWidth ? 0 : type.scale(),
            type.unsigned(),
            false,
            type.collation(),
            labels),
        nullable,
        invisible);
  }

  @Override
  public String toString() {
    return "`%s` %s%s%s%s"
        .formatted(
            name,
            type,
            type.collation() == null ? "" : " COLLATE " + type.collation().name(),
            nullable ? "" : " NOT NULL",
            invisible ? " INVISIBLE" : "");
  }
}
