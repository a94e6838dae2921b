package io.schemalog.innodb;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.Collation;
import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnDefault;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TypeKind;
import io.schemalog.catalog.value.CharacterSets;
import io.schemalog.innodb.Operations.Kind;
import io.schemalog.sql.ddl.syntax.TableClause;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/** Finds the operations that a statement makes on columns. */
record ColumnOperations(
    List<TableClause> clauses,
    TableDefinition source,
    TableDefinition target,
    Operations operations) {

  void addAll() {
    for (Column old : source.columns()) {
      Column column = target.findColumnById(old.id());
      if (column == null) {
        operations.add(
            isVirtual(old) ? Kind.DROP_VIRTUAL_COLUMN : Kind.ADD_OR_DROP_COLUMN,
            "dropping column " + old.name());
      } else {
        addChange(old, column);
      }
    }
    boolean dropsOnlyVirtual =
        operations.hasAny(Kind.DROP_VIRTUAL_COLUMN) && !operations.hasAny(Kind.ADD_OR_DROP_COLUMN);
    for (Column column : target.columns()) {
      if (source.findColumnById(column.id()) == null) {
        addNewColumn(column);
      }
    }
    if (dropsOnlyVirtual && operations.hasAny(Kind.ADD_OR_DROP_COLUMN)) {
      operations.add(Kind.FORBID_INSTANT, "adding a column while dropping only virtual ones");
    }
    if (!listRetainedIds(source, target, false).equals(listRetainedIds(target, source, false))) {
      operations.add(Kind.MOVE_COLUMN, "reordering columns");
    }
    addVirtualOrder();
  }

  /** In place, virtual columns keep their order, and new ones follow the others. */
  private void addVirtualOrder() {
    List<Integer> retainedIds = listRetainedIds(source, target, true);
    List<Integer> targetIds = listRetainedIds(target, target, true);
    boolean retainsHidden =
        source.indexes().stream()
            .anyMatch(index ->
                TableOperations.isFunctional(index)
                    && target.indexes().stream()
                        .anyMatch(other -> other.parts().equals(index.parts())));
    if (!targetIds.stream().limit(retainedIds.size()).toList().equals(retainedIds)
        || (retainsHidden && targetIds.size() > retainedIds.size())) {
      operations.add(Kind.COPY, AlterCost.VIRTUAL_ORDER_CAUSE);
    } else if ((retainsHidden && source.columns().size() != target.columns().size())
        || retainedIds.stream()
            .anyMatch(id -> source.findOrdinalById(id) != target.findOrdinalById(id))) {
      operations.add(Kind.SHIFT_VIRTUAL_COLUMN, "moving a virtual column");
    }
  }

  static boolean isVirtual(Column column) {
    return column.generation() != null && column.generation().endsWith("VIRTUAL");
  }

  private void addNewColumn(Column column) {
    String cause = "adding column " + column.name();
    if (isVirtual(column)) {
      operations.add(Kind.ADD_VIRTUAL_COLUMN, "adding virtual column " + column.name());
    } else if (column.generation() != null) {
      operations.add(Kind.COPY, "adding stored generated column " + column.name());
    } else if (column.defaultValue() instanceof ColumnDefault.Expression) {
      operations.add(Kind.COPY, cause + " with an expression as its default");
    } else if (column.autoIncrement()) {
      operations.addLocking(
          Kind.ADD_AUTO_INCREMENT, "adding AUTO_INCREMENT column " + column.name());
    } else if (!column.nullable()
        && column.defaultValue().equals(ColumnDefault.NONE)
        && AlterCost.KINDS_WITHOUT_IMPLICIT_DEFAULT.contains(column.type().kind())) {
      operations.add(
          Kind.REBUILD, "adding NOT NULL column " + column.name() + " without a default");
    } else {
      operations.add(Kind.ADD_OR_DROP_COLUMN, cause);
    }
  }

  private void addChange(Column old, Column column) {
    String name = old.name();
    if (!name.equals(column.name())) {
      operations.add(Kind.RENAME_COLUMN, "renaming column " + name);
    }
    if (!Objects.equals(old.generation(), column.generation())) {
      operations.add(Kind.COPY, "changing the expression of column " + name);
    }
    if (column.autoIncrement() != old.autoIncrement()) {
      operations.add(Kind.COPY, "changing AUTO_INCREMENT of column " + name);
    }
    if (old.autoIncrement()
        && source.findOrdinalById(old.id()) != target.findOrdinalById(old.id())) {
      operations.add(Kind.MOVE_COLUMN, "moving AUTO_INCREMENT column " + name);
    }
    if (old.nullable() != column.nullable()) {
      operations.add(
          isVirtual(old) ? Kind.COPY : Kind.REBUILD, "changing the nullability of column " + name);
    }
    ColumnType from = old.type();
    ColumnType to = column.type();
    if (!from.equals(to) && !hasSameStorage(from, to)) {
      operations.add(
          isExtensibleInPlace(old, to) ? Kind.OTHER_IN_PLACE : Kind.COPY,
          from.toSql().equals(to.toSql())
              ? "changing the collation of column " + name
              : "changing column %s from %s to %s".formatted(name, from, to));
    }
  }

  private static boolean hasSameStorage(ColumnType from, ColumnType to) {
    return from.kind() == to.kind()
        && switch (from.family()) {
          case INTEGER, FLOAT, DOUBLE -> from.unsigned() == to.unsigned();
          case DECIMAL ->
              from.unsigned() == to.unsigned()
                  && from.length() == to.length()
                  && from.scale() == to.scale();
          case ENUM, SET -> appendsLabels(from, to);
          // Only a new SRID needs a check of the rows.
          case BYTES ->
              from.kind() == TypeKind.SPATIAL
                  && from.labels().equals(to.labels())
                  && to.length() == 0;
          default -> false;
        };
  }

  private static boolean appendsLabels(ColumnType from, ColumnType to) {
    int count = from.labels().size();
    return count <= to.labels().size()
        && countLabelBytes(from) == countLabelBytes(to)
        && IntStream.range(0, count).allMatch(index -> keepsLabel(from, to, index));
  }

  /** MySQL compares the old label's bytes with the new label, in the new collation. */
  private static boolean keepsLabel(ColumnType from, ColumnType to, int index) {
    String charset = requireNonNull(from.collation()).charset();
    Collation collation = requireNonNull(to.collation());
    String label = from.labels().get(index);
    if (!charset.equals(collation.charset())
        && !(CharacterSets.isUtf8Subset(charset)
            && CharacterSets.isUtf8Subset(collation.charset()))) {
      byte[] bytes =
          CharacterSets.canEncode(label, charset) ? CharacterSets.encode(label, charset) : null;
      label =
          (bytes != null && CharacterSets.canDecode(bytes, collation.charset()))
              ? CharacterSets.decode(bytes, collation.charset())
              : null;
    }
    return label != null && collation.getLabelOrder().compare(label, to.labels().get(index)) == 0;
  }

  private static int countLabelBytes(ColumnType type) {
    int count = type.labels().size();
    if (type.kind() == TypeKind.ENUM) {
      return count > 255 ? 2 : 1;
    }
    return count > 32 ? Long.BYTES : Math.ceilDiv(count, Byte.SIZE);
  }

  /** A longer VARCHAR or another collation, for which every stored value keeps its bytes. */
  private boolean isExtensibleInPlace(Column old, ColumnType to) {
    ColumnType from = old.type();
    if (from.kind() != to.kind()) {
      if (from.kind() != TypeKind.VARCHAR || to.kind() != TypeKind.VARBINARY || isIndexed(old)) {
        return false;
      }
    } else if (!Objects.equals(from.collation(), to.collation())) {
      String fromCharset = requireNonNull(from.collation()).charset();
      String toCharset = requireNonNull(to.collation()).charset();
      boolean keepsBytes =
          fromCharset.equals(toCharset)
              || (fromCharset.equals("utf8mb3") && toCharset.equals("utf8mb4"));
      if (!keepsBytes || isIndexed(old)) {
        return false;
      }
    }
    return switch (from.kind()) {
      case VARCHAR, VARBINARY ->
          to.maxByteLength() >= from.maxByteLength()
              && (from.maxByteLength() > 255) == (to.maxByteLength() > 255);
      case CHAR ->
          from.length() == to.length()
              && (from.maxByteLength() > 255) == (to.maxByteLength() > 255);
      case TINYTEXT, TEXT, MEDIUMTEXT, LONGTEXT -> true;
      default -> false;
    };
  }

  private boolean isIndexed(Column old) {
    return source.indexes().stream()
        .flatMap(index -> index.parts().stream())
        .anyMatch(part -> part.columnId() == old.id());
  }

  private static List<Integer> listRetainedIds(
      TableDefinition table, TableDefinition other, boolean isVirtual) {
    return table.columns().stream()
        .filter(
            column -> isVirtual(column) == isVirtual && other.findColumnById(column.id()) != null)
        .map(Column::id)
        .toList();
  }
}
