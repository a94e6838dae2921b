package io.schemalog.catalog.row;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.IndexDefinition;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.value.TypeConversion;
import java.util.Objects;

/**
 * What one ALTER means for a table's keys and open transactions.
 *
 * @param converter converts rows from {@code source} to {@code target}
 */
public record AlterEffects(TableDefinition source, TableDefinition target, RowConverter converter) {
  /**
   * Returns whether open transactions can continue: their rows stay valid and keep their keys and
   * values, and no name or position that they use comes to mean another column.
   */
  public boolean preservesTransactions() {
    int previousOrdinal = -1;
    for (Column column : target.columns()) {
      int ordinal = source.findOrdinalById(column.id());
      int namesakeOrdinal = source.resolveOrdinal(column.name());
      if (namesakeOrdinal >= 0 && namesakeOrdinal != ordinal) {
        return false;
      } else if (ordinal >= 0
          && (ordinal < previousOrdinal
              || !preservesValues(source.columns().get(ordinal), column))) {
        return false;
      } else if (ordinal < 0 && column.autoIncrement()) {
        return false;
      }
      previousOrdinal = Math.max(previousOrdinal, ordinal);
    }
    return !changesPrimaryKey()
        && !converter.lacksFillValue()
        && target.indexes().stream()
            .filter(IndexDefinition::isUnique)
            .allMatch(index ->
                source.indexes().stream()
                    .anyMatch(old -> old.isUnique() && old.parts().equals(index.parts())));
  }

  private static boolean preservesValues(Column before, Column after) {
    return TypeConversion.isWidening(before.type(), after.type())
        && Objects.equals(before.type().findCollator(), after.type().findCollator())
        && (after.nullable() || !before.nullable());
  }

  /** Returns whether the rows get other primary keys, and so every index gets other entries. */
  public boolean changesPrimaryKey() {
    return !hasSameKeys(
        requireNonNull(source.findPrimaryKey()), requireNonNull(target.findPrimaryKey()));
  }

  /** Returns whether every row has the same entry in both indexes. */
  public boolean hasSameKeys(IndexDefinition before, IndexDefinition after) {
    return before.parts().equals(after.parts())
        && after.parts().stream()
            .allMatch(part ->
                converter.preservesEncoding(part.columnId())
                    && KeyCodec.isSearchable(source, before, part)
                        == KeyCodec.isSearchable(target, after, part));
  }
}
