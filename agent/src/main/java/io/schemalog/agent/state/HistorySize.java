package io.schemalog.agent.state;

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
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Estimates the heap that a schema history and its archive occupy. Equal definitions are stored
 * once.
 */
public final class HistorySize {
  private static final int CHANGE_BYTES = 300;

  /** A version in the history, with its table's layout in the store. */
  private static final int VERSION_BYTES = 600;

  private HistorySize() {}

  /** Takes time in proportion to the history, so it does not run on the event loop. */
  static long estimateBytes(SchemaHistory history, RolloutArchive archive) {
    Set<Fingerprint> counted = new HashSet<>();
    long byteCount = 0;
    for (TableVersion version : history.getVersionsAt(history.oldestIndex()).values()) {
      byteCount += estimateVersion(version.definition(), counted.add(version.fingerprint()));
    }
    for (SavedChange change : history.getChangesAfter(history.oldestIndex())) {
      byteCount += estimateChange(change, counted);
    }
    for (SavedChange change : archive.getChanges()) {
      byteCount += estimateChange(change, counted);
      for (TableTransition table : change.tables()) {
        TableVersion before = table.before();
        if (before != null && counted.add(before.fingerprint())) {
          byteCount += estimateVersion(before.definition(), true);
        }
      }
    }
    return byteCount;
  }

  private static long estimateChange(SavedChange change, Set<Fingerprint> counted) {
    long byteCount = (long) CHANGE_BYTES + change.ddl().length();
    for (TableTransition table : change.tables()) {
      TableVersion after = table.after();
      if (after != null) {
        byteCount += estimateVersion(after.definition(), counted.add(after.fingerprint()));
        byteCount += estimateFillValues(table.fillValues());
      }
    }
    return byteCount;
  }

  /** Returns what applying {@code change} adds to {@code history}. */
  public static long estimateGrowth(SchemaHistory history, SchemaChange change) {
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
                history.findDefinition(fingerprint) == null && counted.add(fingerprint));
      }
    }
    return byteCount;
  }

  private static long estimateVersion(TableDefinition definition, boolean newDefinition) {
    return VERSION_BYTES + (newDefinition ? definition.estimateHeapBytes() : 0);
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
