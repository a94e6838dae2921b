package io.schemalog.binlog.pending;

import io.schemalog.binlog.source.GtidSet;
import io.schemalog.protocol.change.Gtid;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link DdlTail} knows of a shard's transactions. Immutable.
 *
 * @param read the transactions whose DDL the other components account for
 * @param baseIndex the least schema index of a view that has the DDL before the tail's start
 * @param indexesByTable the same for later DDL that is saved, by folded name
 */
record ReadDdl(
    GtidSet read,
    GtidSet saved,
    long baseIndex,
    Map<String, Long> indexesByTable,
    List<Statement> unsaved) {
  private static final int MAX_TABLE_COUNT = 10_000;

  /** {@code tables} are the folded names that may have lost a name, or null for all. */
  record Statement(Gtid gtid, @Nullable Set<String> tables) {}

  static ReadDdl startAt(GtidSet saved, long schemaIndex) {
    return new ReadDdl(saved, saved, schemaIndex, Map.of(), List.of());
  }

  ReadDdl withReadSet(GtidSet newRead) {
    return new ReadDdl(newRead, saved, baseIndex, indexesByTable, unsaved);
  }

  ReadDdl addStatement(Statement statement) {
    List<Statement> statements = new ArrayList<>(unsaved);
    statements.add(statement);
    return new ReadDdl(read.add(statement.gtid), saved, baseIndex, indexesByTable, statements);
  }

  /** Returns the state once a view at {@code schemaIndex} is known to have {@code newSaved}. */
  ReadDdl addSaved(GtidSet newSaved, long schemaIndex) {
    long newBaseIndex = baseIndex;
    Map<String, Long> indexes = new HashMap<>(indexesByTable);
    List<Statement> remaining = new ArrayList<>();
    for (Statement statement : unsaved) {
      if (!newSaved.contains(statement.gtid)) {
        remaining.add(statement);
      } else if (statement.tables == null) {
        newBaseIndex = Math.max(newBaseIndex, schemaIndex);
      } else {
        statement.tables.forEach(table -> indexes.merge(table, schemaIndex, Math::max));
      }
    }
    if (indexes.size() > MAX_TABLE_COUNT) {
      newBaseIndex = Math.max(newBaseIndex, Collections.max(indexes.values()));
      indexes.clear();
    }
    return new ReadDdl(read, saved.addAll(newSaved), newBaseIndex, indexes, remaining);
  }

  /** Returns the state if the saved transactions that were not read may have changed any table. */
  ReadDdl skipSaved(long schemaIndex) {
    return new ReadDdl(
        read.addAll(saved), saved, Math.max(baseIndex, schemaIndex), indexesByTable, unsaved);
  }

  long getMinimumViewIndex(String foldedName) {
    for (Statement statement : unsaved) {
      if (statement.tables == null || statement.tables.contains(foldedName)) {
        return Long.MAX_VALUE;
      }
    }
    return Math.max(baseIndex, indexesByTable.getOrDefault(foldedName, 0L));
  }

  /** Returns the transactions that were read, are not saved and are no DDL. */
  GtidSet listRowChanges() {
    GtidSet changes = read.subtract(saved);
    for (Statement statement : unsaved) {
      changes = changes.remove(statement.gtid);
    }
    return changes;
  }
}
