package io.schemalog.stream;

import io.schemalog.catalog.FillValue;
import io.schemalog.catalog.Fingerprint;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.MalformedDataException;
import io.schemalog.protocol.change.RowImages;
import io.schemalog.protocol.stream.StreamRecord;
import io.schemalog.protocol.stream.TableFilter;
import io.schemalog.stream.ChangeEvent.ChangedTable;
import io.schemalog.stream.ChangeEvent.Operation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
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

  private final Map<Fingerprint, TableDefinition> cache = new ConcurrentHashMap<>();
  private final TableFilter filter;

  EventDecoder(TableFilter filter) {
    this.filter = filter;
  }

  /** A definition computes its own fingerprint, so a server cannot mislabel one. */
  void addDefinitions(List<TableDefinition> fetched) {
    if (cache.size() > MAX_CACHED_DEFINITIONS) {
      cache.clear();
    }
    for (TableDefinition definition : fetched) {
      cache.put(definition.fingerprint(), definition.selectNames(filter.takesNewNames()));
    }
  }

  /**
   * Returns the function that decodes the concatenated {@code records}. It must be discarded if a
   * fingerprint is added to {@code unknown}.
   */
  Supplier<List<ChangeEvent>> prepare(
      byte[] records,
      boolean snapshot,
      Set<Fingerprint> unknown,
      Consumer<StreamRecord.Ddl> ddlVisitor) {
    List<TableDefinition> definitions = new ArrayList<>();
    StreamRecord.forEachFingerprint(
        records,
        fingerprint -> {
          TableDefinition definition = cache.get(fingerprint);
          if (definition == null) {
            unknown.add(fingerprint);
          } else {
            definitions.add(definition);
          }
        },
        ddlVisitor);
    return () -> {
      List<ChangeEvent> events = new ArrayList<>(definitions.size());
      Iterator<TableDefinition> remaining = definitions.iterator();
      for (ByteReader reader = new ByteReader(records); reader.remaining() > 0; ) {
        StreamRecord record = StreamRecord.CODEC.decode(reader);
        long commitMillis = StreamRecord.getCommitMillis(record);
        switch (StreamRecord.unwrapRecord(record)) {
          case StreamRecord.Rows rows ->
              decodeRows(rows, commitMillis, snapshot, null, !snapshot, events, remaining);
          case StreamRecord.MysqlRows part ->
              decodeRows(
                  part.rows(),
                  commitMillis,
                  false,
                  part.gtid(),
                  part.laterTables().isEmpty(),
                  events,
                  remaining);
          case StreamRecord.Committed _ ->
              throw new MalformedDataException(
                  "the record at " + record.position() + " has two commit times");
          case StreamRecord.Ddl ddl -> events.add(decodeDdl(ddl, commitMillis, remaining));
        }
      }
      return events;
    };
  }

  /**
   * Returns the refusal of {@code ddl} for a reader with {@code options}, or null. Null means
   * nothing if a fingerprint is added to {@code unknown}.
   */
  @Nullable UnloggedChangeException findRefusal(
      StreamRecord.Ddl ddl, ReaderOptions.Subscription options, Set<Fingerprint> unknown) {
    for (StreamRecord.TableEffect table : ddl.tables()) {
      if (table.after() != null
          && filter.matches(table.name())
          && !options.acceptsUnlogged().test(table.name())) {
        String cause = FillValue.findUnloggedCause(table.fillValues());
        TableDefinition after = cache.get(table.after());
        if (cause != null && !options.handlesUnlogged().test(table.name())) {
          return UnloggedChangeException.forStatement(table.name(), cause, ddl.position());
        } else if (after == null) {
          unknown.add(table.after());
        } else if (after.mayChangeWithoutEvents()) {
          return UnloggedChangeException.forCascade(table.name());
        }
      }
    }
    return null;
  }

  private static void decodeRows(
      StreamRecord.Rows record,
      long commitMillis,
      boolean snapshot,
      @Nullable String gtid,
      boolean endsTransaction,
      List<ChangeEvent> events,
      Iterator<TableDefinition> definitions) {
    List<StreamRecord.TableRows> tables = record.tables();
    for (int tableIndex = 0; tableIndex < tables.size(); tableIndex++) {
      StreamRecord.TableRows table = tables.get(tableIndex);
      TableDefinition definition = definitions.next();
      ByteReader images = new ByteReader(table.rows().images());
      int rowCount = table.rows().rowCount();
      for (int index = 0; index < rowCount; index++) {
        RowImages row = RowImages.decode(images);
        byte[] before = row.before();
        byte[] after = row.after();
        Operation operation =
            before == null
                ? (snapshot ? Operation.SNAPSHOT : Operation.INSERT)
                : (after == null ? Operation.DELETE : Operation.UPDATE);
        events.add(
            new ChangeEvent.RowChanged(
                record.position(),
                table.firstRowNumber() + index,
                endsTransaction && tableIndex == tables.size() - 1 && index == rowCount - 1,
                commitMillis,
                table.rows().table(),
                operation,
                before == null ? null : new Row(definition, before),
                after == null ? null : new Row(definition, after),
                gtid,
                record.timestampMillis()));
      }
      images.requireEnd();
    }
  }

  private ChangeEvent decodeDdl(
      StreamRecord.Ddl ddl, long commitMillis, Iterator<TableDefinition> definitions) {
    List<ChangedTable> tables = new ArrayList<>();
    Map<String, List<FillValue>> fillValues = new HashMap<>();
    for (StreamRecord.TableEffect table : ddl.tables()) {
      fillValues.put(table.name(), table.fillValues());
      tables.add(
          new ChangedTable(
              table.name(),
              table.before() == null ? null : definitions.next(),
              table.after() == null ? null : definitions.next(),
              table.rowSource()));
    }
    return new ChangeEvent.SchemaChanged(
        ddl.position(),
        commitMillis,
        ddl.changeId(),
        ddl.sql(),
        ddl.rolloutId(),
        tables.stream().filter(table -> filter.matches(table.name())).toList(),
        TableOperations.derive(tables, fillValues, filter::matches),
        ddl.timestampMillis());
  }
}
