package io.schemalog.binlog.follow;

import io.schemalog.binlog.source.GtidSet;
import io.schemalog.binlog.topology.ServerRecord;
import io.schemalog.protocol.change.Gtid;

/** How a server's copy of a transaction relates to that of a reference server. */
enum Verdict {
  EQUAL,
  /** The server has the change, and may have other values after it. */
  DIVERGENT,
  /** The server lacks a part of the change. */
  MISSING,
  /** The server has skipped DDL, and does not have its effect now. */
  UNAPPLIED,
  /** The reference server cannot send the transaction. */
  UNKNOWN;

  ServerRecord updateRecord(ServerRecord record, Gtid gtid) {
    GtidSet set = GtidSet.EMPTY.add(gtid);
    return switch (this) {
      case EQUAL -> record.removeResults(set).addCompared(set);
      case DIVERGENT -> record.removeResults(set).addCompared(set).addDivergent(set);
      case MISSING -> record.addCompared(set).addMissing(set);
      case UNAPPLIED -> record.addMissing(set);
      case UNKNOWN -> record;
    };
  }
}
