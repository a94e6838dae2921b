package io.schemalog.catalog.history;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.FillValue;
import io.schemalog.catalog.TableVersion;
import io.schemalog.catalog.value.TypeConversion;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a saved change did to one table name.
 *
 * @param before the name's previous version, or null if it did not exist
 * @param after the name's new version, or null if it was dropped or renamed away
 * @param sourceName the name under which {@code after}'s rows existed before; null for a new table
 * @param fillValues the values that existing rows get in added columns
 */
public record TableTransition(
    String name,
    @Nullable TableVersion before,
    @Nullable TableVersion after,
    @Nullable String sourceName,
    List<FillValue> fillValues) {
  public TableTransition {
    fillValues = List.copyOf(fillValues);
  }

  /** Returns whether the name now means other rows, or none: anything but an ALTER. */
  public boolean isReplacement() {
    return !name.equals(sourceName);
  }

  /**
   * Returns whether a server that has yet to apply this change may hold values that the name no
   * longer has: after a replacement, or a conversion that can alter a value. No later definition
   * shows that, since a column can return to its earlier type.
   */
  public boolean replacesValues() {
    if (isReplacement() || before == null || after == null) {
      return true;
    }
    for (Column column : after.definition().columns()) {
      Column old = before.definition().findColumnById(column.id());
      if (old != null && !TypeConversion.isWidening(old.type(), column.type())) {
        return true;
      }
    }
    return false;
  }
}
