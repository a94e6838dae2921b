package io.schemalog.binlog.pending;

import io.schemalog.binlog.follow.AppliedSource;
import io.schemalog.binlog.schema.PendingSchema;
import io.schemalog.binlog.source.GtidSet;
import io.schemalog.catalog.TableVersion;
import io.schemalog.catalog.history.SavedChange;
import io.schemalog.catalog.history.SchemaHistory;
import io.schemalog.catalog.identity.TableLineages;
import io.schemalog.protocol.change.Gtid;
import org.jspecify.annotations.Nullable;

/** A member's state after one log entry. Immutable. */
public record SavedSchema(AppliedSource source, SchemaHistory history, TableLineages lineages) {
  /** Returns the transactions whose DDL {@link #history} has. */
  GtidSet getTransactions() {
    return source.getStartedSet();
  }

  /**
   * Returns the schema to which a server's unsaved DDL applies, or null if nothing is saved, or
   * {@code executed} lacks the last saved change of {@code table}.
   */
  @Nullable PendingSchema findBase(String table, GtidSet executed) {
    TableVersion version = history.findCurrent(table);
    SavedChange change = version == null ? null : history.findChange(version.index());
    String gtid = change == null ? null : Gtid.findInChangeId(change.changeId());
    return source.state() == null || (gtid != null && !executed.containsAll(GtidSet.parse(gtid)))
        ? null
        : new PendingSchema(history, lineages, source.state().context().databaseCollation());
  }
}
