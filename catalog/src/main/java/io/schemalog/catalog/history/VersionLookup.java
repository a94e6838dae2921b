package io.schemalog.catalog.history;

import io.schemalog.catalog.TableVersion;

/** What the history knows of one table at one index. It never substitutes another version. */
public sealed interface VersionLookup {
  record Found(TableVersion version) implements VersionLookup {}

  /** No table had the name at that index. */
  record Absent() implements VersionLookup {}

  /** The history ends at {@code knownIndex}, before the requested index. */
  record NotYetKnown(long knownIndex) implements VersionLookup {}

  /** The history starts at {@code oldestIndex}, after the requested index. */
  record Pruned(long oldestIndex) implements VersionLookup {}
}
