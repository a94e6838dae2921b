package io.schemalog.stream;

import io.schemalog.catalog.FillValue;
import io.schemalog.catalog.Fingerprint;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.protocol.change.RowImages;
import io.schemalog.protocol.stream.StreamRecord;
import io.schemalog.protocol.stream.TableFilter;
import io.schemalog.stream.ChangeEvent.ChangedTable;
import io.schemalog.stream.ChangeEvent.Operation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Turns records into events, each with the definition that its record names. Holds the definitions
 * of all of one reader's shards. Owned by the event loop.
 */
final class EventDecoder {
  static final int MAX_CACHED_DEFINITIONS = 50_000;

  private final Map<Fingerprint, TableDefinition> definitions = new HashMap<>();
  private final TableFilter filter;

  EventDecoder(TableFilter filter) {
    this.filter = filter;
  }

  /** A definition computes its own fingerprint, so a server cannot mislabel one. */
  void addDefinitions(List<TableDefinition> fetched) {
    if (definitions.size() > MAX_CACHED_DEFINITIONS) {
      definitions.clear();
    }
    for (TableDefinition definition : fetched) {
      definitions.put(definition.fingerprint(), definition.selectNames(filter.takesNewNames()));
    }
  }

  /**
   * Returns the events of {@code records}. They are incomplete, and must be discarded, if a
   * fingerprint is added to {@code unknown}.
   */
  List<ChangeEvent> decode(List<StreamRecord> records, boolean snapshot, Set<Fingerprint> unknown) {
    List<ChangeEvent> events = new ArrayList<>(records.size());
    for (StreamRecord record : records) {
      switch (record) {
        case StreamRecord.Rows rows -> decodeRows(rows, snapshot, events, unknown);
        case StreamRecord.Ddl ddl -> events.add(decodeDdl(ddl, unknown));
      }
    }
    return events;
  }

  private void decodeRows(
      StreamRecord.Rows record,
      boolean snapshot,
      List<ChangeEvent> events,
      Set<Fingerprint> unknown) {
    int remainingTables = record.tables().size();
    for (StreamRecord.TableRows table : record.tables()) {
      remainingTables--;
      TableDefinition definition = findDefinition(table.fingerprint(), unknown);
      if (definition == null) {
        continue;
      }
      List<RowImages> rows = table.rows().decodeRows();
      for (int index = 0; index < rows.size(); index++) {
        byte[] before = rows.get(index).before();
        byte[] after = rows.get(index).after();
        Operation operation =
            before == null
                ? (snapshot ? Operation.SNAPSHOT : Operation.INSERT)
                : (after == null ? Operation.DELETE : Operation.UPDATE);
        events.add(
            new ChangeEvent.RowChanged(
                record.position(),
                table.firstRowNumber() + index,
                !snapshot && remainingTables == 0 && index == rows.size() - 1,
                record.timestampMillis(),
                table.rows().table(),
                operation,
                before == null ? null : new Row(definition, before),
                after == null ? null : new Row(definition, after)));
      }
    }
  }

  private ChangeEvent decodeDdl(StreamRecord.Ddl ddl, Set<Fingerprint> unknown) {
    List<ChangedTable> tables = new ArrayList<>();
    Map<String, List<FillValue>> fillValues = new HashMap<>();
    for (StreamRecord.TableEffect table : ddl.tables()) {
      fillValues.put(table.name(), table.fillValues());
      tables.add(
          new ChangedTable(
              table.name(),
              findDefinition(table.before(), unknown),
              findDefinition(table.after(), unknown),
              table.rowSource()));
    }
    return new ChangeEvent.SchemaChanged(
        ddl.position(),
        ddl.timestampMillis(),
        ddl.changeId(),
        ddl.sql(),
        ddl.rolloutId(),
        tables.stream().filter(table -> filter.matches(table.name())).toList(),
        TableOperations.derive(tables, fillValues, filter::matches));
  }

  private @Nullable TableDefinition findDefinition(
      @Nullable Fingerprint fingerprint, Set<Fingerprint> unknown) {
    if (fingerprint == null) {
      return null;
    }
    TableDefinition definition = definitions.get(fingerprint);
    if (definition == null) {
      unknown.add(fingerprint);
    }
    return definition;
  }
}
