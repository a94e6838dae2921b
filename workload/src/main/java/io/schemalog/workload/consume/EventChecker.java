package io.schemalog.workload.consume;

import io.schemalog.catalog.Fingerprint;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.row.RowCursor;
import io.schemalog.client.Digits;
import io.schemalog.stream.ChangeEvent;
import io.schemalog.stream.Row;
import io.schemalog.workload.dataset.DatasetColumn;
import io.schemalog.workload.dataset.Table;
import io.schemalog.workload.dataset.ValueType;
import io.schemalog.workload.result.ViolationKind;
import io.schemalog.workload.result.Violations;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * Checks the events of one uninterrupted reader: every value of both images under its column's
 * name, the order of positions, and that each update continues its row's previous one. Owned by the
 * reader's thread.
 */
public final class EventChecker {
  /**
   * A direct-mapped cache of the latest revisions, so memory is fixed and busy rows are covered.
   */
  private static final int REVISION_CACHE_BITS = 17;

  private static final long INVALID = -1;

  /** The dataset's columns in the order of one definition. */
  private record Layout(DatasetColumn[] columns, long mask, int idOrdinal, int revisionOrdinal) {}

  private final Violations violations;
  private final Map<String, Optional<Table>> tablesByName = new HashMap<>();
  private final Map<Fingerprint, Layout> layouts = new HashMap<>();
  private final long[] cachedRowKeys = new long[1 << REVISION_CACHE_BITS];
  private final long[] cachedRevisions = new long[1 << REVISION_CACHE_BITS];
  private final long[] lastIndexes;
  private final long[] lastRowNumbers;
  private final RowCursor cursor = new RowCursor();
  private long[] values = new long[0];
  private long id;
  private long revision;

  public EventChecker(int shardCount, Violations violations) {
    this.violations = violations;
    this.lastIndexes = new long[shardCount];
    this.lastRowNumbers = new long[shardCount];
  }

  /** Returns the key of the last event that was checked. */
  public long getId() {
    return id;
  }

  /** Returns the revision in the latest image of the last event that was checked. */
  public long getRevision() {
    return revision;
  }

  /**
   * Returns false, without checking its values, if the event's table is not part of the dataset.
   */
  public boolean checkEvent(ChangeEvent.RowChanged event) {
    checkOrder(event);
    Table table =
        tablesByName
            .computeIfAbsent(event.table(), name -> Optional.ofNullable(Table.findByName(name)))
            .orElse(null);
    id = INVALID;
    revision = INVALID;
    if (table == null) {
      return false;
    }
    if (event.before() != null && !checkImage(event, table, event.before())) {
      return true;
    }
    long idBefore = id;
    long revisionBefore = revision;
    if (event.after() != null
        && checkImage(event, table, event.after())
        && event.before() != null) {
      checkUpdate(event, table, idBefore, revisionBefore);
    }
    return true;
  }

  /** Allows any position next, since a snapshot may restart on another server. */
  void restartShard(int shard) {
    lastIndexes[shard] = 0;
  }

  private void checkOrder(ChangeEvent.RowChanged event) {
    int shard = event.position().shard();
    long index = event.position().index();
    if (index < lastIndexes[shard]
        || (index == lastIndexes[shard] && event.rowNumber() <= lastRowNumbers[shard])) {
      violations.add(
          ViolationKind.STREAM_GAP,
          "the event at " + event.position() + " follows one at index " + lastIndexes[shard]);
    }
    lastIndexes[shard] = index;
    lastRowNumbers[shard] = event.rowNumber();
  }

  private void checkUpdate(
      ChangeEvent.RowChanged event, Table table, long idBefore, long revisionBefore) {
    if (id != idBefore || revision != revisionBefore + 1) {
      violations.add(
          ViolationKind.WRONG_EVENT, "an update does not add 1 to the revision: " + event);
    }
    long rowKey = id << 20 | table.index();
    int slot = (int) ((rowKey * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - REVISION_CACHE_BITS));
    if (cachedRowKeys[slot] == rowKey && cachedRevisions[slot] != revisionBefore) {
      violations.add(
          ViolationKind.STREAM_GAP,
          "the row's previous event had revision " + cachedRevisions[slot] + ": " + event);
    }
    cachedRowKeys[slot] = rowKey;
    cachedRevisions[slot] = revision;
  }

  private boolean checkImage(ChangeEvent.RowChanged event, Table table, Row row) {
    Layout layout =
        layouts.computeIfAbsent(
            row.definition().fingerprint(), _ -> createLayout(row.definition()));
    boolean valid = layout.mask == table.columnMask() && readValues(layout, row);
    if (valid) {
      id = values[layout.idOrdinal];
      revision = values[layout.revisionOrdinal];
    }
    for (int ordinal = 0; valid && ordinal < layout.columns.length; ordinal++) {
      valid = values[ordinal] == layout.columns[ordinal].computeValue(table.index(), id, revision);
    }
    if (!valid) {
      violations.add(
          ViolationKind.WRONG_EVENT,
          "wrong values in " + event.table() + " at " + event.position() + ": " + describe(row));
    }
    return valid;
  }

  private boolean readValues(Layout layout, Row row) {
    if (values.length < layout.columns.length) {
      values = new long[layout.columns.length];
    }
    row.open(cursor);
    for (int ordinal = 0; ordinal < layout.columns.length; ordinal++) {
      if (!cursor.hasNext() || cursor.next().isNull()) {
        return false;
      }
      values[ordinal] = readValue(layout.columns[ordinal]);
    }
    return !cursor.hasNext();
  }

  private long readValue(DatasetColumn column) {
    if (column.getType() == ValueType.VARCHAR) {
      return Digits.parseAfterPrefix(
          cursor.array(), cursor.offset(), cursor.length(), column.getTextPrefix());
    }
    if (!cursor.fitsLong()) {
      return INVALID;
    }
    return column.getType() == ValueType.DATETIME
        ? toDateTimeDigits(cursor.getLong())
        : cursor.getLong();
  }

  private static long toDateTimeDigits(long epochMicros) {
    LocalDateTime time = LocalDateTime.ofEpochSecond(epochMicros / 1_000_000, 0, ZoneOffset.UTC);
    long date = time.getYear() * 10_000L + time.getMonthValue() * 100L + time.getDayOfMonth();
    return date * 1_000_000 + time.getHour() * 10_000L + time.getMinute() * 100L + time.getSecond();
  }

  private static Layout createLayout(TableDefinition definition) {
    List<DatasetColumn> columns =
        definition.columns().stream()
            .map(column -> DatasetColumn.findByName(column.name()))
            .filter(Objects::nonNull)
            .toList();
    long mask =
        columns.size() == definition.columns().size() ? DatasetColumn.combineMasks(columns) : 0;
    return new Layout(
        columns.toArray(DatasetColumn[]::new),
        mask,
        columns.indexOf(DatasetColumn.ID),
        columns.indexOf(DatasetColumn.REVISION));
  }

  private static String describe(Row row) {
    try {
      return row.toString();
    } catch (RuntimeException exception) {
      return "the row does not fit its definition (" + exception + ")";
    }
  }
}
