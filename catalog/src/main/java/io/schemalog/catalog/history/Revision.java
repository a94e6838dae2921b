package io.schemalog.catalog.history;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.TableVersion;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A link in one name's chain of versions, newest first. A null version marks a removal. */
final class Revision {
  /** Per table; enough for a rename of every column of the widest one. */
  private static final int MAX_FORMER_NAME_COUNT = 1024;

  final long index;
  final @Nullable TableVersion version;
  final @Nullable Revision previous;

  Revision(long index, @Nullable TableVersion version, @Nullable Revision previous) {
    this.index = index;
    this.version = version;
    this.previous = previous;
  }

  @Nullable TableVersion findVersionAt(long targetIndex) {
    Revision revision = this;
    while (revision != null && revision.index > targetIndex) {
      revision = revision.previous;
    }
    return revision == null ? null : revision.version;
  }

  /**
   * Returns the names that the columns at {@code targetIndex} had before, one for each rename.
   *
   * @param prunedNames the result for the oldest revision of the chain
   */
  List<ColumnName> listFormerColumnNames(long targetIndex, List<ColumnName> prunedNames) {
    TableVersion target = findVersionAt(targetIndex);
    if (target == null) {
      return List.of();
    }
    List<ColumnName> names = new ArrayList<>();
    TableVersion newer = target;
    Revision revision = this;
    for (; revision != null; revision = revision.previous) {
      if (revision.index >= target.index()) {
        continue;
      }
      TableVersion older = revision.version;
      // TRUNCATE changes the table id, but keeps the columns.
      if (older == null
          || (older.tableId() != newer.tableId()
              && !older.definition().equals(newer.definition()))) {
        break;
      }
      for (Column column : older.definition().columns()) {
        Column successor = newer.definition().findColumnById(column.id());
        if (successor != null && !successor.name().equalsIgnoreCase(column.name())) {
          names.add(ColumnName.of(column));
        }
      }
      newer = older;
    }
    if (revision == null) {
      names.addAll(prunedNames);
    }
    names.removeIf(name -> target.definition().findColumnById(name.id()) == null);
    return List.copyOf(names.subList(0, Math.min(names.size(), MAX_FORMER_NAME_COUNT)));
  }
}
