package io.schemalog.stream;

import static java.util.Objects.requireNonNull;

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
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Turns records into events, each with the definition that its record names. Holds the definitions
 * of all of one reader's shards. Thread-safe.
 */
final class EventDecoder {
  private static final int MAX_CACHED_DEFINITIONS = 50_000;

  private final TableFilter filter;

  /** Replaced when it is full, and never cleared, since undecoded batches refer to it. */
  private volatile Map<Fingerprint, TableDefinition> cache = new ConcurrentHashMap<>();

  EventDecoder(TableFilter filter) {
    this.filter = filter;
  }

  /** A definition computes its own fingerprint, so a server cannot mislabel one. */
  void addDefinitions(List<TableDefinition> fetched) {
    if (cache.size() > MAX_CACHED_DEFINITIONS) {
      cache = new ConcurrentHashMap<>();
    }
    for (TableDefinition definition : fetched) {
      cache.put(definition.fingerprint(), definition.selectNames(filter.takesNewNames()));
    }
  }

  /**
   * Returns the function that decodes {@code encoded}, the encoding of {@code records}. It must be
   * discarded if a fingerprint is added to {@code unknown}.
   */
  Supplier<List<ChangeEvent>> prepare(
      List<StreamRecord> records, byte[] encoded, boolean snapshot, Set<Fingerprint> unknown) {
    Map<Fingerprint, TableDefinition> definitions = cache;
    Consumer<@Nullable Fingerprint> check =
        fingerprint -> {
          if (fingerprint != null && !definitions.containsKey(fingerprint)) {
            unknown.add(fingerprint);
          }
        };
    for (StreamRecord record : records) {
      switch (record) {
        case StreamRecord.Rows rows -> {
          for (StreamRecord.TableRows table : rows.tables()) {
            check.accept(table.fingerprint());
          }
        }
        case StreamRecord.Ddl ddl -> {
          for (StreamRecord.TableEffect table : ddl.tables()) {
            check.accept(table.before());
            check.accept(table.after());
          }
        }
      }
    }
    return () -> decode(StreamRecord.decodeAll(encoded), snapshot, definitions);
  }

  private List<ChangeEvent> decode(
      List<StreamRecord> records, boolean snapshot, Map<Fingerprint, TableDefinition> definitions) {
    List<ChangeEvent> events = new ArrayList<>(records.size());
    for (StreamRecord record : records) {
      switch (record) {
        case StreamRecord.Rows rows -> decodeRows(rows, snapshot, events, definitions);
        case StreamRecord.Ddl ddl -> events.add(decodeDdl(ddl, definitions));
      }
    }
    return events;
  }

  private static void decodeRows(
      StreamRecord.Rows record,
      boolean snapshot,
      List<ChangeEvent> events,
      Map<Fingerprint, TableDefinition> definitions) {
    int remainingTables = record.tables().size();
    for (StreamRecord.TableRows table : record.tables()) {
      remainingTables--;
      TableDefinition definition = requireNonNull(definitions.get(table.fingerprint()));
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

  private ChangeEvent decodeDdl(
      StreamRecord.Ddl ddl, Map<Fingerprint, TableDefinition> definitions) {
    List<ChangedTable> tables = new ArrayList<>();
    Map<String, List<FillValue>> fillValues = new HashMap<>();
    for (StreamRecord.TableEffect table : ddl.tables()) {
      fillValues.put(table.name(), table.fillValues());
      tables.add(
          new ChangedTable(
              table.name(),
              table.before() == null ? null : definitions.get(table.before()),
              table.after() == null ? null : definitions.get(table.after()),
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
}
