package io.schemalog.binlog.translate;

import io.schemalog.protocol.change.SourceRecord;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The records that a shard's log retains of its incomplete transaction, in order. */
@FunctionalInterface
public interface LoggedRecords {
  /** Returns the next record, or null after the last. */
  @Nullable SourceRecord readRecord() throws IOException;
}
