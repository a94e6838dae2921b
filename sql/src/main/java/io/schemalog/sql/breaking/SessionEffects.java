package io.schemalog.sql.breaking;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.IndexDefinition;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.value.TypeConversion;
import java.util.ArrayList;
import java.util.List;

/**
 * Describes the values that MySQL can change because an {@code ALTER TABLE} runs with the server's
 * global settings, while the application's sessions may have others.
 */
public final class SessionEffects {
  private SessionEffects() {}

  /**
   * Returns a verb phrase for each affected column or index.
   *
   * @param mayCopy whether MySQL may copy the table, which computes its stored generated columns
   * @param rebuilds whether MySQL builds all its indexes again without a copy
   */
  public static List<String> describeChanges(
      String table,
      TableDefinition source,
      TableDefinition target,
      boolean mayCopy,
      boolean rebuilds) {
    List<String> found = new ArrayList<>();
    for (Column old : source.columns()) {
      Column column = target.findColumnById(old.id());
      if (column != null && TypeConversion.usesTimeZone(old.type(), column.type())) {
        found.add(
            "converts column %s.%s from %s to %s in the server's time zone, which shifts its values for sessions in another time zone"
                .formatted(table, old.name(), old.type(), column.type()));
      }
    }
    if (mayCopy) {
      for (Column column :
          GeneratedValues.listDependentColumns(
              source, target, GeneratedValues.Dependency.SETTING)) {
        found.add(
            "may compute column %s.%s again, with the server's time zone and settings, which can change its values"
                .formatted(table, column.name()));
      }
    }
    for (IndexDefinition index : GeneratedValues.listTimeZoneIndexes(target)) {
      if (mayCopy
          || rebuilds
          || source.indexes().stream()
              .noneMatch(
                  old -> old.name().equals(index.name()) && old.parts().equals(index.parts()))) {
        found.add(
            "computes index %s of table %s in the server's time zone, so that sessions in another time zone can miss rows"
                .formatted(index.name(), table));
      }
    }
    return found;
  }
}
