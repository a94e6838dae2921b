package io.schemalog.kafka.shard;

import io.schemalog.kafka.sink.SinkException;
import io.schemalog.kafka.sink.TableRules;
import io.schemalog.kafka.table.RowHash;
import io.schemalog.kafka.table.TableState;
import io.schemalog.kafka.table.TableStates;
import io.schemalog.protocol.stream.TableFilter;
import io.schemalog.stream.ChangeEvent;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Hashes the tables of one attempt of a snapshot. Not thread-safe. */
final class SnapshotHashes {
  private final TableFilter filter;
  private final TableRules rules;
  private final Map<String, RowHash> hashesByTable = new HashMap<>();
  private final Set<String> changedTables = new HashSet<>();

  SnapshotHashes(List<String> globs, TableRules rules) {
    this.filter = new TableFilter(globs);
    this.rules = rules;
  }

  /** Adds a row of the snapshot, or an event after its position. Their order does not matter. */
  void applyEvent(ChangeEvent event) {
    if (event instanceof ChangeEvent.SchemaChanged change) {
      change.tables().forEach(table -> changedTables.add(table.name()));
    } else if (event instanceof ChangeEvent.RowChanged row && isHashed(row.table())) {
      hashesByTable.computeIfAbsent(row.table(), _ -> new RowHash()).applyRow(row);
    }
  }

  /** Gives the tables whose hash is unknown that of the snapshot, whose rows were not sent. */
  void fillUnknownHashes(TableStates states) {
    for (String table : listTables(states)) {
      TableState known = states.findState(table);
      if (known == null || known.needsHash()) {
        TableState state = states.editState(table, /* exists= */ true);
        state.hash = getHash(table);
        state.hasRecords = true;
      }
    }
  }

  /**
   * Records that the snapshot's rows have been sent.
   *
   * @throws SinkException if they show that a replacement has changed a table's keys
   */
  void replaceHashes(TableStates states) {
    for (String table : listTables(states)) {
      TableState state = states.editState(table, /* exists= */ true);
      RowHash hash = getHash(table);
      if (state.unverifiedReplacement != null
          && !(state.hash != null && state.hash.hasSameKeys(hash))
          && !rules.acceptsPartialCopy().or(rules.acceptsDdlChange()).test(table)) {
        throw Replacement.createKeyMismatch(
            table,
            state.unverifiedReplacement,
            state.hash == null
                ? "the former keys are unknown"
                : Replacement.describeDifference(state.hash, hash));
      }
      state.hash = hash;
      state.hasRecords |= !hash.isEmpty();
      state.unverifiedReplacement = null;
      state.filledColumns = Set.of();
    }
  }

  /** Like {@link #replaceHashes}, but leaves the comparison of keys to a later snapshot. */
  void replaceVerifiedHashes(TableStates states) {
    changedTables.addAll(states.listNames((_, state) -> state.unverifiedReplacement != null));
    replaceHashes(states);
  }

  /** An existing table without a row in the snapshot is empty. */
  private Set<String> listTables(TableStates states) {
    Set<String> tables =
        new HashSet<>(states.listNames((name, state) -> !state.isDropped && isHashed(name)));
    tables.addAll(hashesByTable.keySet());
    tables.removeAll(changedTables);
    return tables;
  }

  private RowHash getHash(String table) {
    return hashesByTable.getOrDefault(table, new RowHash());
  }

  private boolean isHashed(String table) {
    return filter.matches(table)
        && rules.isSelected().test(table)
        && !TableRules.isToolTable(table);
  }
}
