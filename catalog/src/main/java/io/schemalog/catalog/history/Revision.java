package io.schemalog.catalog.history;

import io.schemalog.catalog.TableVersion;
import org.jspecify.annotations.Nullable;

/** A link in one name's chain of versions, newest first. A null version marks a removal. */
final class Revision {
  final long index;
  final @Nullable TableVersion version;
  final @Nullable Revision previous;

  Revision(long index, @Nullable TableVersion version, @Nullable Revision previous) {
    this.index = index;
    this.version = version;
    this.previous = previous;
  }

  @Nullable TableVersion findVersionAt(long targetIndex) {
    Revision revision = this;
    while (revision != null && revision.index > targetIndex) {
      revision = revision.previous;
    }
    return revision == null ? null : revision.version;
  }
}
