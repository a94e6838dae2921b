package io.schemalog.server.storage;

import static java.util.Objects.requireNonNull;

import io.schemalog.agent.memory.MemoryLimits;
import io.schemalog.catalog.IndexDefinition;
import io.schemalog.catalog.SchemaChange;
import io.schemalog.catalog.TableChange;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TableVersion;
import io.schemalog.catalog.history.DataLoss;
import io.schemalog.catalog.row.RowConverter;
import io.schemalog.protocol.transport.EventLoop;
import io.schemalog.server.storage.tree.Keyspace;
import io.schemalog.server.storage.tree.OrderedMap;
import io.schemalog.server.storage.tree.SliceScheduler;
import io.schemalog.server.storage.tree.SortedView;
import io.schemalog.server.storage.tree.StoreSnapshot;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The committed rows of all tables. A schema change takes time in proportion to the tables that it
 * names, never to their rows: whatever depends on the rows runs in slices.
 *
 * <p>Owned by the event loop, except that the background thread may fill a new store.
 */
public final class RowStore {
  /** A row leaves room for its key, so that deleting it stays within the limit of a statement. */
  private static final int ROW_KEY_ALLOWANCE_BYTES = 32 << 10;

  private final OrderedMap map;
  private final StorageBudget budget;
  private final LargeWrites largeWrites;
  private final int maxRowBytes;
  private final Map<String, StoredTable> tables = new HashMap<>();
  private final Set<StoredTable> rekeyingTables = new HashSet<>();
  private final ConverterCache converters;

  /** For the converters of all tables' old rows, which outlive the pruned history. */
  private final long maxConverterBytes;

  private final EventLoop loop;
  private final SliceScheduler slices;
  private long layoutEpoch;
  private LayoutChanges layoutChanges = new LayoutChanges();
  private Map<String, RowConverter> transactionConverters = new HashMap<>();

  public RowStore(EventLoop loop, SliceScheduler slices, MemoryLimits limits) {
    this.map = new OrderedMap(limits);
    this.budget = new StorageBudget(map, loop, slices, limits);
    this.maxRowBytes = limits.statementBytes() - ROW_KEY_ALLOWANCE_BYTES;
    this.largeWrites = new LargeWrites(map, budget, loop, slices, tables::get);
    this.converters = new ConverterCache(limits.storageBytes() / 32);
    this.maxConverterBytes = limits.storageBytes() / 8;
    this.loop = loop;
    this.slices = slices;
  }

  public @Nullable StoredTable findTable(String name) {
    return tables.get(name);
  }

  public boolean isRekeying() {
    return !rekeyingTables.isEmpty();
  }

  /** A build that has a waiter runs at full speed. */
  public void expediteRekeying() {
    rekeyingTables.forEach(table -> table.awaitBuild(() -> {}));
  }

  public int getTableCount() {
    return tables.size();
  }

  /** Returns an estimate of the heap that rows and indexes occupy. */
  public long getSizeBytes() {
    return map.sizeBytes();
  }

  public LargeWrites getLargeWrites() {
    return largeWrites;
  }

  public StorageBudget getBudget() {
    return budget;
  }

  /** Returns the heap of replaced rows that open snapshots retain. */
  public long getSnapshotBytes() {
    return map.getRetainedBytes();
  }

  /** Frees all rows, for a store that is about to be replaced. Every later read throws. */
  public void discardRows() {
    map.discard();
  }

  public boolean isDiscarded() {
    return map.isDiscarded();
  }

  /** Returns a number that grows whenever a table gets a new layout. */
  public long getLayoutEpoch() {
    return layoutEpoch;
  }

  /**
   * Returns what converts the rows of open transactions for a table of the latest schema change, or
   * null if they cannot continue.
   */
  public @Nullable RowConverter findTransactionConverter(String table) {
    return transactionConverters.get(table);
  }

  /** Returns a list that is empty now, and gets every later change of a layout. */
  public LayoutChanges watchLayoutChanges() {
    return layoutChanges;
  }

  /**
   * Returns the rows of all tables, readable until the next write unless a snapshot precedes it.
   */
  public SortedView getCurrentView() {
    return largeWrites.addOverlays(map.getCurrentView());
  }

  /** Returns a snapshot of the current view, in constant time. */
  public StoreSnapshot takeSnapshot() {
    return largeWrites.addOverlays(map.takeSnapshot());
  }

  /** Returns a snapshot that is never aborted: applying entries waits for it instead. */
  public StoreSnapshot takeCheckpointSnapshot() {
    return largeWrites.addOverlays(map.takeUnabortableSnapshot());
  }

  /** Returns every table of {@code snapshot}, which was just taken, in no particular order. */
  public List<Map.Entry<String, TableView>> captureTables(StoreSnapshot snapshot) {
    List<Map.Entry<String, TableView>> views = new ArrayList<>(tables.size());
    tables.forEach((name, table) -> views.add(Map.entry(name, table.getView(snapshot.view()))));
    return views;
  }

  /** Adds an empty table. */
  public StoredTable createTable(String name, TableVersion version) {
    List<SecondaryIndex> indexes = new ArrayList<>();
    for (IndexDefinition index : TableLayout.getSecondaryIndexes(version.definition())) {
      indexes.add(SecondaryIndex.create(version.definition(), index, map.createKeyspace(), true));
    }
    StoredTable table =
        new StoredTable(
            map,
            budget,
            new TableLayout(
                version, ++layoutEpoch, map.createKeyspace(), new RowFormats(), indexes, null));
    tables.put(name, table);
    return table;
  }

  /**
   * Starts to check the rows of {@code table}, which has no unfinished build or validation, against
   * {@code alter}. Returns null if no row can violate it and it adds no index.
   *
   * @param loss if not null, a row also violates the change if it would lose or round a value
   */
  public @Nullable Validation startValidation(
      StoredTable table, TableChange.Alter alter, @Nullable DataLoss loss) {
    if (keepsDefinition(table, alter)) {
      return null;
    }
    AlterPlan plan = planAlter(table, alter);
    plan =
        new AlterPlan(
            plan.source(),
            plan.target(),
            loss != null
                ? plan.converter().requireExactValues()
                : plan.converter().requireTrailingSpaces(),
            plan.fillValues());
    if (!Validation.isNeeded(table, plan, maxRowBytes) && (loss == null || !loss.dropsColumns())) {
      return null;
    }
    Validation validation = new Validation(map, table, alter, plan, loss, budget, maxRowBytes);
    table.setValidation(validation);
    return validation;
  }

  /**
   * Returns what {@code alter} will add to the store, beyond the indexes that its validation has
   * built. New writes to {@code table} must be held.
   */
  public long computeGrowthBytes(StoredTable table, TableChange.Alter alter) {
    if (keepsDefinition(table, alter)) {
      return 0;
    }
    Validation validation = table.getValidation();
    OptionalLong measured =
        validation == null ? OptionalLong.empty() : validation.findGrowthBytes();
    return measured.orElseGet(() ->
        (table.getRowCount() + budget.getReservedRowCount())
            * planAlter(table, alter).computeFillBytes());
  }

  /** Rewrites the table's rows in its current definition, in the background. */
  public void startCompaction(StoredTable table) {
    slices.addMaintenance(table::runCompactionStep);
  }

  /**
   * Returns whether {@code change} must wait, and then runs {@code retry} when it may not have to.
   * A rekeying must end in the definition that it started in, since superseded rows need not be
   * valid in the next. A primary waits before it logs the change; a slower replica waits here. A
   * large write must be stored in its own definition too.
   */
  public boolean waitIfRekeying(SchemaChange change, Runnable retry) {
    for (TableChange tableChange : change.tables()) {
      StoredTable table =
          tableChange instanceof TableChange.Alter alter ? tables.get(alter.sourceName()) : null;
      if (table != null && table.getLayout().isRekeying()) {
        table.awaitBuild(retry);
        return true;
      } else if (largeWrites.waitIfStoring(tableChange.name(), retry)) {
        return true;
      }
    }
    return false;
  }

  /** Applies a committed change; {@code newVersions} gives the version that it made for a name. */
  public void applySchemaChange(
      List<TableChange> changes,
      Function<String, TableVersion> newVersions,
      boolean hasOtherShards) {
    transactionConverters = new HashMap<>();
    Map<String, StoredTable> detached = new HashMap<>();
    for (TableChange tableChange : changes) {
      StoredTable table = tables.remove(tableChange.name());
      if (table != null) {
        detached.put(tableChange.name(), table);
      }
    }
    for (TableChange tableChange : changes) {
      String name = tableChange.name();
      switch (tableChange) {
        case TableChange.Create create -> {
          StoredTable table = createTable(name, newVersions.apply(name));
          setAutoIncrementStart(table, create.autoIncrementStart());
          StoredTable truncated = detached.get(name);
          if (truncated != null && hasOtherShards) {
            table.reserveAutoIncrement(truncated.getSharedAutoIncrement());
          }
        }
        case TableChange.Alter alter -> {
          StoredTable table = requireNonNull(detached.remove(alter.sourceName()));
          if (alter.autoIncrementStart() != 0) {
            table.resetAutoIncrement(hasOtherShards);
          }
          alterTable(table, alter, newVersions.apply(name));
          setAutoIncrementStart(table, alter.autoIncrementStart());
          tables.put(name, table);
        }
        case TableChange.Drop _ -> {}
      }
    }
    for (StoredTable dropped : detached.values()) {
      stopTasks(dropped);
      dropped.recordDropped();
      dropped.getLayout().getKeyspaces().forEach(budget::reclaim);
    }
  }

  private static void setAutoIncrementStart(StoredTable table, long start) {
    if (start != 0) {
      table.reserveAutoIncrement(start - 1);
    }
  }

  /** A statement may rename thousands of tables, and plans for them would hold the event loop. */
  private static boolean keepsDefinition(StoredTable table, TableChange.Alter alter) {
    return alter.fillValues().isEmpty()
        && alter.definition().equals(table.getVersion().definition());
  }

  private AlterPlan planAlter(StoredTable table, TableChange.Alter alter) {
    return new AlterPlan(
        table.getLayout(),
        alter.definition(),
        converters.getConverter(table.getVersion().definition(), alter),
        alter.fillValues());
  }

  private void alterTable(StoredTable table, TableChange.Alter alter, TableVersion version) {
    if (table.getLayout().isRekeying()) {
      throw new IllegalStateException("table " + alter.sourceName() + " is still being rekeyed");
    }
    AlterPlan plan = planAlter(table, alter);
    TableLayout source = table.getLayout();
    Map<String, SecondaryIndex> existing = plan.findReusableIndexes();
    Validation validation = table.getValidation();
    if (validation != null) {
      existing.putAll(validation.takeIndexes(alter));
    }
    boolean needsBuild = table.isBuilding() || plan.changesPrimaryKey();
    stopTasks(table);

    List<SecondaryIndex> indexes = new ArrayList<>();
    for (IndexDefinition index : TableLayout.getSecondaryIndexes(alter.definition())) {
      SecondaryIndex reused = existing.get(index.name());
      needsBuild |= reused == null;
      indexes.add(
          SecondaryIndex.create(
              alter.definition(),
              index,
              reused == null ? map.createKeyspace() : reused.keyspace(),
              reused != null && reused.complete()));
    }
    TableLayout.Rekeying rekeying =
        plan.changesPrimaryKey()
            ? new TableLayout.Rekeying(source.getRows(), map.createKeyspace())
            : null;
    if (!alter.isRename() && plan.getEffects().preservesTransactions()) {
      transactionConverters.put(alter.name(), plan.converter());
    }
    replaceLayout(
        table,
        findTransactionConverter(alter.name()),
        new TableLayout(
            version,
            ++layoutEpoch,
            rekeying == null ? source.getRows() : map.createKeyspace(),
            source.getFormats().evolve(plan.converter(), converters),
            indexes,
            rekeying));
    table.recordConversion(plan);
    if (rekeying != null) {
      rekeyingTables.add(table);
    }
    RowFormats formats = table.getLayout().getFormats();
    if (formats.needsCompaction()
        || formats.exceedsConverterLimit(
            maxConverterBytes / (tables.size() + 1), table.getStoredRowBytes())) {
      startCompaction(table);
    }
    if (needsBuild) {
      TableBuild build = new TableBuild(map, budget, slices, table, () -> finishBuild(table));
      table.setBuild(build);
      slices.startMaintenance(build);
    }
  }

  private void finishBuild(StoredTable table) {
    TableLayout layout = table.getLayout();
    stopTasks(table);
    TableDefinition definition = layout.getVersion().definition();
    replaceLayout(
        table,
        layout.isRekeying() ? null : RowConverter.between(definition, definition, List.of()),
        new TableLayout(
            layout.getVersion(),
            ++layoutEpoch,
            layout.getRows(),
            layout.getFormats(),
            layout.getIndexes().stream().map(SecondaryIndex::markComplete).toList(),
            null));
  }

  private void replaceLayout(
      StoredTable table, @Nullable RowConverter transactionConverter, TableLayout layout) {
    layoutChanges = layoutChanges.append(table.getLayout(), layout, transactionConverter);
    List<Keyspace> unused = table.getLayout().getKeyspaces();
    unused.removeAll(layout.getKeyspaces());
    table.setLayout(layout);
    unused.forEach(budget::reclaim);
  }

  private void stopTasks(StoredTable table) {
    rekeyingTables.remove(table);
    TableBuild build = table.build();
    if (build != null) {
      build.end(loop);
    }
    Validation validation = table.getValidation();
    if (validation != null) {
      validation.close();
    }
  }
}
