package io.schemalog.catalog.history;

import io.schemalog.catalog.TableVersion;
import org.jspecify.annotations.Nullable;

/** A link in one name's chain of versions, newest first. A null version marks a removal. */
final class Revision {
  final long index;
  final @Nullable TableVersion version;
  final @Nullable Revision previous;

  /** The number of removals in the chain that starts here. */
  final int removalCount;

  Revision(long index, @Nullable TableVersion version, @Nullable Revision previous) {
    this.index = index;
    this.version = version;
    this.previous = previous;
    this.removalCount = (previous == null ? 0 : previous.removalCount) + (version == null ? 1 : 0);
  }

  @Nullable TableVersion findVersionAt(long targetIndex) {
    Revision revision = this;
    while (revision != null && revision.index > targetIndex) {
      revision = revision.previous;
    }
    return revision == null ? null : revision.version;
  }
}
