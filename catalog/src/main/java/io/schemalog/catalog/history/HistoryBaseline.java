package io.schemalog.catalog.history;

import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.TableVersion;
import java.util.Map;

/**
 * The state that remains of everything at or before {@code index} once that is pruned.
 *
 * @param schemaPosition the last change at or before {@code index}
 * @param lastReplacedIndex no table's values were replaced after this index and at or before {@code
 *     index}
 * @param changePositions the positions of the most recently pruned changes, by change id
 */
record HistoryBaseline(
    long index,
    LogPosition schemaPosition,
    long lastReplacedIndex,
    long nextTableId,
    Map<String, TableVersion> versions,
    Map<String, LogPosition> changePositions) {}
