package io.schemalog.binlog.translate;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import io.schemalog.binlog.event.BinlogEvent;
import io.schemalog.binlog.event.BinlogScanner;
import io.schemalog.binlog.event.CompressedEvents;
import io.schemalog.binlog.event.EventReader;
import io.schemalog.binlog.event.EventTypes;
import io.schemalog.binlog.event.GtidEvent;
import io.schemalog.binlog.event.QueryEvent;
import io.schemalog.binlog.schema.CopyEvidence;
import io.schemalog.binlog.schema.LogLookahead;
import io.schemalog.binlog.schema.LoggedStatement;
import io.schemalog.binlog.schema.RangeBounds;
import io.schemalog.binlog.schema.ViewNames;
import io.schemalog.binlog.source.Attempts;
import io.schemalog.binlog.source.RowLimit;
import io.schemalog.binlog.source.ScannedTables;
import io.schemalog.binlog.source.ServerFacts;
import io.schemalog.binlog.source.SourceContext;
import io.schemalog.binlog.source.SourceState;
import io.schemalog.binlog.source.UnfollowableException;
import io.schemalog.catalog.Catalog;
import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.SchemaChange;
import io.schemalog.catalog.TableChange;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TableVersion;
import io.schemalog.catalog.UnknownDefinitions;
import io.schemalog.catalog.history.SchemaHistory;
import io.schemalog.protocol.change.Gtid;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Turns the events of one binary log connection into transactions. Nothing of a transaction is
 * returned before all of it has been checked. After an exception, the instance can only be closed.
 * Confined to one thread.
 */
public final class BinlogTranslator implements Closeable {
  private static final String STATEMENT_FORMAT =
      "it is logged as a statement and not as rows; binlog_format must be ROW in every session";

  /** The transaction whose events are arriving. */
  private static final class Group {
    private final GtidEvent header;
    private RowSpool rows;
    private boolean hasBegun;
    private String xid = "";
    private @Nullable SchemaChange change;
    private List<String> movedTables = List.of();
    private ScannedTables scannedTables = ScannedTables.EMPTY;

    /** The cause for each table that has changes which are not in {@link #rows}. */
    private final Map<String, String> skipCauses = new HashMap<>();

    /** By name, the tables whose definitions were not those of their table maps. */
    private final Map<String, TableChange> redefinitions = new TreeMap<>();

    private Group(GtidEvent header, RowSpool rows) {
      this.header = header;
      this.rows = rows;
    }
  }

  /** The rows of a prepared XA transaction, and the definitions that they are encoded in. */
  private record PreparedRows(RowSpool rows, Catalog catalog, Map<String, String> skipCauses) {}

  private final String database;
  private final ServerFacts server;
  private final Supplier<SchemaHistory> history;
  private final Supplier<Attempts> attempts;
  private final SourceState start;
  private final LoggedRecords loggedRecords;
  private final Path spoolDirectory;
  private final RowLimit limit;
  private final RowEventReader rowReader;
  private final UnloggedWrites unloggedWrites;
  private final LogLookahead lookahead;
  private final RangeBounds rangeBounds;
  private final CopyEvidence copyEvidence;
  private final Map<String, PreparedRows> preparedRows = new HashMap<>();
  private SourceContext context;
  private SourceContext returnedContext;
  private @Nullable Group group;

  /** Replaces unknown views, as after an upgrade, before the first transaction that follows it. */
  private ViewNames.@Nullable Inspection inspectedViews;

  /**
   * Creates a translator for the events that follow {@link SourceState#getResumeSet}.
   *
   * @param shardCount how many shards have their databases on the server
   * @param history the applied history. Once a transaction has a {@link SourceTransaction#change},
   *     no event may be passed until the history includes that change.
   * @param loggedRecords read only if {@code start} is inside a transaction
   * @param spoolDirectory for the rows of large transactions
   */
  public BinlogTranslator(
      String database,
      int shardCount,
      ServerFacts server,
      BinlogScanner scanner,
      Supplier<SchemaHistory> history,
      Supplier<Attempts> attempts,
      SourceState start,
      LoggedRecords loggedRecords,
      Path spoolDirectory,
      RowLimit limit) {
    this.database = database;
    this.server = server;
    this.lookahead = new LogLookahead(database, server, scanner);
    this.rangeBounds =
        new RangeBounds(
            database, server, start.context().hasSmallBounds() && !start.isInsideTransaction());
    this.history = history;
    this.attempts = attempts;
    this.start = start;
    this.loggedRecords = loggedRecords;
    this.spoolDirectory = spoolDirectory;
    this.limit = limit;
    this.rowReader = new RowEventReader(database, server, limit, new GroupDefinitions());
    this.copyEvidence = new CopyEvidence(database, server, shardCount);
    this.context = start.context();
    this.returnedContext = context;
    this.unloggedWrites = new UnloggedWrites(context.scannedTables());
  }

  /**
   * Reads as much of one event as matters.
   *
   * @return the transaction that the event ends, which the caller closes
   * @throws UnfollowableException if the shard must stop
   * @throws IOException if MySQL or the spool directory is unavailable
   */
  public @Nullable SourceTransaction acceptEvent(BinlogEvent event)
      throws UnfollowableException, IOException {
    try {
      return readEvent(event);
    } catch (UncheckedIOException failure) {
      throw failure.getCause();
    } catch (UnfollowableException | RuntimeException failure) {
      if (group == null) {
        throw new UnfollowableException("cannot follow the binary log: " + failure.getMessage());
      }
      throw new UnfollowableException(group.header.gtid(), failure);
    }
  }

  /**
   * Reads what later statements replace without logging it. Without that, more of them refuse
   * readers.
   */
  public void inspectServer() throws IOException {
    try {
      rangeBounds.inspectServer("");
      copyEvidence.inspectServer();
      if (context.viewNames() == null) {
        inspectedViews = ViewNames.inspectServer(server, database);
      }
    } catch (UncheckedIOException failure) {
      throw failure.getCause();
    }
  }

  /**
   * Returns the change by which an operator invalidates {@code table} between two transactions, or
   * null if it is saved or the table is absent. No event may be passed until the history includes
   * it.
   */
  public @Nullable SchemaChange invalidateTable(String changeId, String table) {
    if (history.get().findCurrent(table) == null
        || history.get().findChangePosition(changeId) != null) {
      return null;
    }
    SchemaChange change =
        UnloggedWrites.addMarkers(
            changeId,
            null,
            Map.of(table, "a write that 'cluster resync --table' reported"),
            history.get());
    copyEvidence.markFilled(table);
    return change;
  }

  public boolean isInsideTransaction() {
    return group != null;
  }

  @Override
  public void close() throws IOException {
    copyEvidence.cancelReading();
    discardGroup();
    for (PreparedRows prepared : preparedRows.values()) {
      prepared.rows().close();
    }
  }

  private @Nullable SourceTransaction readEvent(BinlogEvent event)
      throws UnfollowableException, IOException {
    int type = event.getType();
    switch (type) {
      case EventTypes.GTID -> startGroup(GtidEvent.parse(event.getHead()), event);
      case EventTypes.TAGGED_GTID -> startGroup(GtidEvent.parseTagged(event.getHead()), event);
      case EventTypes.TABLE_MAP -> rowReader.readTableMap(readBody(event));
      case EventTypes.WRITE_ROWS,
          EventTypes.UPDATE_ROWS,
          EventTypes.DELETE_ROWS,
          EventTypes.PARTIAL_UPDATE_ROWS ->
          rowReader.readRows(event, getGroup().rows, getGroup().skipCauses);
      case EventTypes.QUERY, EventTypes.EXECUTE_LOAD_QUERY -> {
        return readQuery(QueryEvent.parse(event, readBody(event)), getGroup());
      }
      case EventTypes.XID -> {
        return finishGroup();
      }
      case EventTypes.XA_PREPARE -> {
        return event.getHead().readByte() == 0 ? prepareXa(getGroup()) : finishGroup();
      }
      case EventTypes.TRANSACTION_PAYLOAD -> {
        return readCompressedEvents(event);
      }
      case EventTypes.STOP,
          EventTypes.ROTATE,
          EventTypes.FORMAT_DESCRIPTION,
          EventTypes.PREVIOUS_GTIDS,
          EventTypes.HEARTBEAT,
          EventTypes.HEARTBEAT_V2,
          EventTypes.IGNORABLE,
          EventTypes.ROWS_QUERY,
          EventTypes.VIEW_CHANGE,
          // These only give values to the statement that follows.
          EventTypes.BEGIN_LOAD_QUERY,
          EventTypes.APPEND_BLOCK,
          EventTypes.INTVAR,
          EventTypes.RAND,
          EventTypes.USER_VAR -> {}

      case EventTypes.INCIDENT ->
          throw new UnfollowableException("MySQL reports that it has lost events");
      case EventTypes.ANONYMOUS_GTID ->
          throw new UnfollowableException("a transaction has no GTID; gtid_mode must be ON");
      default -> throw new UnfollowableException("event type " + type + " is unknown");
    }
    return null;
  }

  private EventReader readBody(BinlogEvent event) throws UnfollowableException, IOException {
    limit.checkSize("a statement or table map", event.getBodyLength());
    return event.readBody();
  }

  private @Nullable SourceTransaction readCompressedEvents(BinlogEvent payload)
      throws UnfollowableException, IOException {
    try (CompressedEvents events = new CompressedEvents(payload)) {
      SourceTransaction transaction = null;
      for (BinlogEvent event = events.readEvent(); event != null; event = events.readEvent()) {
        transaction = readEvent(event);
      }
      return transaction;
    }
  }

  /**
   * The server writes the statements that delimit transactions itself, in a fixed spelling. With
   * GTIDs and row format, it logs no rows that it rolls back.
   */
  private @Nullable SourceTransaction readQuery(QueryEvent query, Group current)
      throws UnfollowableException, IOException {
    String text = new String(query.text(), ISO_8859_1);
    if (text.equals("BEGIN") || text.startsWith("XA START ")) {
      current.hasBegun = true;
      lookahead.markInsideTransaction();
      current.xid = text.equals("BEGIN") ? "" : text.substring("XA START ".length());
    } else if (text.equals("COMMIT")) {
      return finishGroup();
    } else if (text.startsWith("XA COMMIT ") || text.startsWith("XA ROLLBACK ")) {
      return endXa(
          text.substring(text.indexOf(' ', 3) + 1), text.startsWith("XA COMMIT "), current);
    } else if (!text.startsWith("XA END ") && !text.startsWith("SAVEPOINT ")) {
      readStatement(new LoggedStatement(database, current.header, query, server), current);
      return current.hasBegun ? null : finishGroup();
    }
    return null;
  }

  private void readStatement(LoggedStatement statement, Group current)
      throws UnfollowableException {
    if (current.hasBegun && !statement.isDdl()) {
      String reason = statement.findTrackedWrite(history.get(), lookahead);
      if (reason == null) {
        return;
      }
      throw new UnfollowableException(
          "it is logged as a statement and not as rows; " + reason + ": " + statement.abbreviate());
    } else if (current.hasBegun && (current.change != null || !current.rows.isEmpty())) {
      throw new UnfollowableException(STATEMENT_FORMAT + ": " + statement.abbreviate());
    }
    // A leader may have saved the change of CREATE TABLE ... SELECT, and not all of its rows.
    if (!isPartlyLogged(current.header.gtid())) {
      current.change =
          statement.resolveChange(
              history.get(), context, attempts.get(), lookahead, rangeBounds, copyEvidence);
      rangeBounds.acceptStatement(statement, current.change);
      current.scannedTables = statement.getScannedTables();
      context =
          context
              .withDatabaseCollation(
                  statement.resolveDatabaseCollation(context.databaseCollation()))
              .withViewNames(ViewNames.applyStatement(context.viewNames(), statement));
      if (current.change != null) {
        rowReader.clearCache();
      }
    }
    if (statement.isDdl() && !current.hasBegun) {
      current.movedTables = listMovedTables(current, statement.mayRenameTables());
    }
  }

  /**
   * Returns the created tables that can have rows without events: a rename takes them from another
   * database, or their definition is or was unknown. Only with these does DDL have two records.
   */
  private List<String> listMovedTables(Group current, boolean mayRename) {
    if (isPartlyLogged(current.header.gtid())) {
      Map<String, TableVersion> versions =
          new TreeMap<>(history.get().getVersionsAt(history.get().knownIndex()));
      long lastIndex = versions.values().stream().mapToLong(TableVersion::index).max().orElse(0);
      versions.values().removeIf(version -> version.index() != lastIndex);
      return List.copyOf(versions.keySet());
    }
    return current.change == null
        ? List.of()
        : current.change.tables().stream()
            .filter(change ->
                change instanceof TableChange.Create create
                    && (mayRename
                        || UnknownDefinitions.isPlaceholder(create.definition())
                        || UnknownDefinitions.isPlaceholder(
                            history.get().catalog().find(create.name()))))
            .map(TableChange::name)
            .toList();
  }

  private @Nullable SourceTransaction prepareXa(Group current)
      throws UnfollowableException, IOException {
    Gtid gtid = current.header.gtid();
    boolean isEmpty = current.rows.isEmpty() && current.skipCauses.isEmpty();
    preparedRows.put(
        current.xid,
        new PreparedRows(current.rows, history.get().catalog(), Map.copyOf(current.skipCauses)));
    current.skipCauses.clear();
    current.rows = new RowSpool(spoolDirectory);
    if (start.executed().contains(gtid)) {
      discardGroup();
      return null;
    }
    context = context.withPreparedXa(current.xid, gtid, isEmpty);
    return finishGroup();
  }

  private SourceTransaction endXa(String xid, boolean isCommit, Group current)
      throws UnfollowableException, IOException {
    PreparedRows prepared = preparedRows.remove(xid);
    if (prepared == null) {
      if (isCommit
          && !context.emptyXa().contains(xid)
          && !context.attachedSet().contains(current.header.gtid())) {
        throw new UnfollowableException(
            "it commits XA transaction " + xid + ", whose rows were not logged, or are purged");
      }
    } else if (isCommit) {
      current.rows.close();
      current.rows = prepared.rows();
      current.skipCauses.putAll(prepared.skipCauses());
      for (String table : prepared.rows().getTables()) {
        if (!Objects.equals(prepared.catalog().find(table), history.get().catalog().find(table))) {
          throw new UnfollowableException("table `" + table + "` has changed since XA PREPARE");
        }
      }
    } else {
      prepared.rows().close();
    }
    context = context.withPreparedXa(xid, null, false);
    return finishGroup();
  }

  private void startGroup(GtidEvent header, BinlogEvent event) throws UnfollowableException {
    if (group != null) {
      throw new UnfollowableException("it has no end before transaction " + header.gtid());
    }
    group = new Group(header, new RowSpool(spoolDirectory));
    if (inspectedViews != null && !inspectedViews.executed().contains(header.gtid())) {
      context = context.withViewNames(inspectedViews.names());
      inspectedViews = null;
    }
    rowReader.startTransaction();
    lookahead.startTransaction(event.getEndOffset());
  }

  private SourceTransaction finishGroup() throws UnfollowableException, IOException {
    Group finished = getGroup();
    long loggedRowCount = isPartlyLogged(finished.header.gtid()) ? start.partialRowCount() : 0;
    if (loggedRowCount > 0) {
      try (RowSpool allRows = finished.rows) {
        finished.rows = new RowSpool(spoolDirectory);
        RowDifference.copyUnloggedRows(allRows, loggedRecords, loggedRowCount, finished.rows);
      }
    }
    if (isPartlyLogged(finished.header.gtid())) {
      checkMarked(finished);
    } else {
      if (!finished.redefinitions.isEmpty()) {
        finished.change =
            new SchemaChange(
                finished.header.gtid().toChangeId(),
                UnloggedWrites.INVALIDATION_TEXT,
                null,
                List.copyOf(finished.redefinitions.values()));
        rowReader.clearCache();
      }
      finished.change =
          unloggedWrites.markTables(
              finished.header.gtid(),
              finished.change,
              finished.rows,
              finished.skipCauses,
              history.get());
      unloggedWrites.addScan(finished.scannedTables);
      context = context.withScannedTables(unloggedWrites.getScannedTables());
    }
    copyEvidence.acceptTransaction(
        finished.change,
        finished.movedTables.isEmpty() ? finished.rows.getTables() : finished.movedTables);
    // A changed context would give an effect to a transaction that has none.
    boolean mayHaveSmallBounds =
        context.hasSmallBounds() || finished.change != null || !finished.rows.isEmpty();
    context =
        context.withSmallBounds(
            mayHaveSmallBounds && rangeBounds.areSmallBefore(finished.header.gtid()));
    byte[] changedContext = context.equals(returnedContext) ? null : context.toBytes();
    returnedContext = context;
    group = null;
    return new SourceTransaction(
        finished.header,
        finished.change,
        finished.movedTables,
        finished.rows,
        changedContext,
        loggedRowCount,
        history);
  }

  /** Throws unless the saved part of {@code finished} has the markers that its rows need. */
  private void checkMarked(Group finished) throws UnfollowableException {
    LogPosition position = history.get().findChangePosition(finished.header.gtid().toChangeId());
    for (Map.Entry<String, String> cause : finished.skipCauses.entrySet()) {
      if (!requireNonNull(history.get().findCurrent(cause.getKey())).position().equals(position)) {
        throw new UnfollowableException("table `" + cause.getKey() + "` has " + cause.getValue());
      }
    }
  }

  private void discardGroup() throws IOException {
    if (group != null) {
      group.rows.close();
      group = null;
    }
  }

  private boolean isPartlyLogged(Gtid gtid) {
    return gtid.equals(start.lastGtid()) && start.isInsideTransaction();
  }

  private Group getGroup() throws UnfollowableException {
    if (group == null) {
      throw new UnfollowableException("an event belongs to no transaction");
    }
    return group;
  }

  /** The history's definitions, with the changes of the current transaction. */
  private final class GroupDefinitions implements RowEventReader.Definitions {
    /** The rows of {@code CREATE TABLE ... SELECT} belong to their own transaction's change. */
    @Override
    public @Nullable TableDefinition findDefinition(String table) {
      if (group != null && group.change != null) {
        for (TableChange change : group.change.tables()) {
          if (change instanceof TableChange.Create create && create.name().equals(table)) {
            return create.definition();
          }
        }
      }
      return history.get().catalog().find(table);
    }

    @Override
    public @Nullable TableDefinition replaceDefinition(
        String table, String mismatch, Predicate<TableDefinition> fitsMap)
        throws UnfollowableException {
      Group current = getGroup();
      TableVersion version = history.get().findCurrent(table);
      boolean isUnknown = version != null && UnknownDefinitions.isPlaceholder(version.definition());
      if (current.change != null
          || !current.xid.isEmpty()
          || isPartlyLogged(current.header.gtid())) {
        if (!isUnknown) {
          throw new UnfollowableException(
              "its table map contradicts the history, as after DDL with sql_log_bin=0: "
                  + mismatch);
        }
        return null;
      }
      TableChange change =
          current.redefinitions.computeIfAbsent(
              table, _ -> Redefinitions.createChange(table, version, mismatch, fitsMap, lookahead));
      return change instanceof TableChange.Alter alter ? alter.definition() : null;
    }
  }
}
