package io.schemalog.stream;

import io.schemalog.protocol.stream.TableFilter;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The tables that a reader's checkpoints list. If the resumed checkpoint lists none, each shard's
 * record of the reader's name has its former selection. Thread-safe.
 */
final class TableCoverage {
  private static final int MAX_REPORTED_GLOBS = 10;

  private final @Nullable List<String> globs;
  private final Set<Integer> uncheckedShards = ConcurrentHashMap.newKeySet();

  /** {@code globs} is null if checkpoints list no tables. */
  TableCoverage(@Nullable List<String> globs, Collection<Integer> uncheckedShards) {
    this.globs = globs;
    this.uncheckedShards.addAll(uncheckedShards);
  }

  /** Throws {@link IllegalArgumentException} unless {@code former} includes all {@code globs}. */
  static void requireCoverage(TableFilter former, List<String> globs) {
    List<String> added =
        globs.stream()
            .filter(glob -> !former.includesGlob(glob))
            .limit(MAX_REPORTED_GLOBS)
            .toList();
    if (!added.isEmpty()) {
      throw new IllegalArgumentException(
          ("the checkpoint does not cover the tables %s, so their existing rows would be missing."
                  + " Read them from a snapshot with a new checkpoint, or accept only their later"
                  + " changes with --accept-added-tables (ReaderOptions.acceptAddedTables)")
              .formatted(added));
    }
  }

  /** Returns whether {@link #checkShard} must precede a subscription, which replaces the record. */
  boolean needsCheck(int shard) {
    return uncheckedShards.contains(shard);
  }

  /** Like {@link #requireCoverage}, for the filter that {@code shard} has recorded, if any. */
  void checkShard(int shard, @Nullable TableFilter recorded) {
    if (globs != null && recorded != null && !recorded.isAbbreviated()) {
      requireCoverage(new TableFilter(recorded.listGlobs()), globs);
    }
    uncheckedShards.remove(shard);
  }

  /** Returns null while a shard is unchecked, so that the next resume repeats the check. */
  @Nullable List<String> findTables() {
    return uncheckedShards.isEmpty() ? globs : null;
  }
}
