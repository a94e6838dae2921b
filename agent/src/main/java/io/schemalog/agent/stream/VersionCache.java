package io.schemalog.agent.stream;

import static java.util.Objects.requireNonNull;

import io.schemalog.agent.fault.FaultHooks;
import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.TableVersion;
import io.schemalog.catalog.history.SchemaHistory;
import io.schemalog.catalog.history.VersionLookup;
import io.schemalog.protocol.change.RowBatch;
import java.lang.ref.WeakReference;
import org.jspecify.annotations.Nullable;

/**
 * Recent results of history look-ups, which otherwise take half of a catching-up reader's time. A
 * version never changes, so nothing is ever invalidated. Thread-safe: slots hold immutable records,
 * and a lost update only costs another look-up.
 */
final class VersionCache {
  private static final int SLOT_COUNT = 4_096;

  /** The reference is weak, because no budget covers a version that the history has pruned. */
  private record Slot(String table, long versionIndex, WeakReference<TableVersion> version) {}

  private final @Nullable Slot[] slots = new Slot[SLOT_COUNT];

  /** Returns the version that {@code batch} names, which is in effect at {@code position}. */
  TableVersion getVersion(RowBatch.Header batch, LogPosition position, SchemaHistory history) {
    if (FaultHooks.INSTANCE.streamsCurrentDefinitions()) {
      return requireNonNull(history.findCurrent(batch.table()));
    }
    int slotIndex = batch.table().hashCode() & (SLOT_COUNT - 1);
    Slot slot = slots[slotIndex];
    if (slot != null
        && slot.versionIndex() == batch.versionIndex()
        && slot.table().equals(batch.table())) {
      TableVersion cached = slot.version().get();
      if (cached != null) {
        return cached;
      }
    }
    VersionLookup lookup = history.findVersion(batch.table(), position.index());
    if (!(lookup instanceof VersionLookup.Found(TableVersion version))
        || version.index() != batch.versionIndex()) {
      throw new IllegalStateException(
          "entry %s names version %d of %s, but the history has %s"
              .formatted(position, batch.versionIndex(), batch.table(), lookup));
    }
    slots[slotIndex] = new Slot(batch.table(), version.index(), new WeakReference<>(version));
    return version;
  }
}
