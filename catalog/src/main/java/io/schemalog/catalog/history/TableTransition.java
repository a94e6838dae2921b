package io.schemalog.catalog.history;

import io.schemalog.catalog.FillValue;
import io.schemalog.catalog.TableVersion;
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
}
