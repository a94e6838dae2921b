package io.schemalog.agent.state;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.FillValue;
import io.schemalog.catalog.Fingerprint;
import io.schemalog.catalog.SchemaChange;
import io.schemalog.catalog.TableChange;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TableVersion;
import io.schemalog.catalog.history.RolloutArchive;
import io.schemalog.catalog.history.SavedChange;
import io.schemalog.catalog.history.SchemaHistory;
import io.schemalog.catalog.history.TableTransition;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Estimates the heap that a schema history and its archive occupy. Equal definitions and columns
 * are stored once.
 */
final class HistorySize {
  private static final int CHANGE_BYTES = 300;

  /** A version in the history, with its table's layout in the store. */
  private static final int VERSION_BYTES = 600;

  private HistorySize() {}

  /** Takes time in proportion to the history, so it does not run on the event loop. */
  static long estimateBytes(SchemaHistory history, RolloutArchive archive) {
    Predicate<Column> isNewColumn = Collections.<Column>newSetFromMap(new IdentityHashMap<>())::add;
    Set<Fingerprint> counted = new HashSet<>();
    long byteCount = 0;
    for (TableVersion version : history.getVersionsAt(history.oldestIndex()).values()) {
      byteCount +=
          estimateVersion(version.definition(), counted.add(version.fingerprint()), isNewColumn);
    }
    for (SavedChange change : history.getChangesAfter(history.oldestIndex())) {
      byteCount += estimateChange(change, counted, isNewColumn);
    }
    for (SavedChange change : archive.getChanges()) {
      byteCount += estimateChange(change, counted, isNewColumn);
      for (TableTransition table : change.tables()) {
        TableVersion before = table.before();
        if (before != null && counted.add(before.fingerprint())) {
          byteCount += estimateVersion(before.definition(), true, isNewColumn);
        }
      }
    }
    return byteCount;
  }

  private static long estimateChange(
      SavedChange change, Set<Fingerprint> counted, Predicate<Column> isNewColumn) {
    long byteCount = (long) CHANGE_BYTES + change.ddl().length();
    for (TableTransition table : change.tables()) {
      TableVersion after = table.after();
      if (after != null) {
        byteCount +=
            estimateVersion(after.definition(), counted.add(after.fingerprint()), isNewColumn);
        byteCount += estimateFillValues(table.fillValues());
      }
    }
    return byteCount;
  }

  /** Returns what applying {@code change} adds to {@code history}. */
  static long estimateGrowth(
      SchemaHistory history, SchemaChange change, Predicate<Column> isNewColumn) {
    Set<Fingerprint> counted = new HashSet<>();
    long byteCount = (long) CHANGE_BYTES + change.ddl().length();
    for (TableChange table : change.tables()) {
      TableDefinition definition =
          switch (table) {
            case TableChange.Create create -> create.definition();
            case TableChange.Alter alter -> {
              byteCount += estimateFillValues(alter.fillValues());
              yield alter.definition();
            }
            case TableChange.Drop _ -> null;
          };
      if (definition != null) {
        Fingerprint fingerprint = definition.fingerprint();
        byteCount +=
            estimateVersion(
                definition,
                history.findDefinition(fingerprint) == null && counted.add(fingerprint),
                isNewColumn);
      }
    }
    return byteCount;
  }

  private static long estimateVersion(
      TableDefinition definition, boolean newDefinition, Predicate<Column> isNewColumn) {
    if (!newDefinition) {
      return VERSION_BYTES;
    }
    long byteCount = VERSION_BYTES + definition.estimateHeapBytes();
    for (Column column : definition.columns()) {
      long labelBytes = TableDefinition.estimateLabelBytes(column);
      byteCount -= labelBytes == 0 || isNewColumn.test(column) ? 0 : labelBytes;
    }
    return byteCount;
  }

  /** A converter holds a second, encoded copy of each value. */
  private static long estimateFillValues(List<FillValue> fillValues) {
    long byteCount = 0;
    for (FillValue fill : fillValues) {
      Object value = fill.value();
      if (value instanceof String text) {
        byteCount += 2L * text.length();
      } else if (value instanceof byte[] bytes) {
        byteCount += 2L * bytes.length;
      }
    }
    return byteCount;
  }
}
