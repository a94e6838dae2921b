package io.schemalog.binlog.schema;

import static java.util.Objects.requireNonNull;

import io.schemalog.binlog.source.GtidSet;
import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.binlog.source.ServerFacts;
import io.schemalog.catalog.FillValue;
import io.schemalog.catalog.SchemaChange;
import io.schemalog.catalog.TableChange;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.protocol.change.Gtid;
import io.schemalog.protocol.rpc.Deadline;
import io.schemalog.sql.breaking.GeneratedValues;
import io.schemalog.sql.ddl.syntax.TableClause;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Proves that a statement has copied no row of a table. MySQL logs neither the algorithm nor {@code
 * old_alter_table}, but a copy makes a new InnoDB table: it has a new {@code TABLE_ID}, and no row
 * versions of instantly added or dropped columns. An in-place rebuild does too, so it has no proof.
 * Any method may block, and throw {@link UncheckedIOException}. Confined to one thread.
 */
public final class CopyEvidence {
  private static final int SHORT_LOCK_TIMEOUT_SECONDS = 1;
  private static final int LONG_LOCK_TIMEOUT_SECONDS = 20;

  /** Each reading of the dictionary opens every table of the server. */
  private static final Duration INSPECTION_INTERVAL = Duration.ofMinutes(1);

  /** Bounds the tables that one reading by each shard of a server opens in all. */
  private static final int MAX_SHARED_TABLE_COUNT = 200_000;

  private static final int MAX_TABLE_COUNT = 50_000;

  /** With more tables, a reading would delay the shard's transactions by over a second. */
  private static final int MAX_FOREGROUND_TABLE_COUNT = 1_000;

  private final String database;
  private final ServerFacts server;
  private final int shardCount;

  /** By {@code TABLE_ID}, a set with every transaction that preceded its first reading. */
  private final Map<Long, GtidSet> firstReadings = new HashMap<>();

  /** The tables whose creation was followed, and which have had no row since. */
  private final Set<String> emptyTables = new HashSet<>();

  private Deadline nextInspection = Deadline.after(Duration.ZERO);
  private @Nullable Future<InnodbReading> backgroundReading;
  private boolean hasUnreadIds;
  private boolean lacksPrivilege;
  private boolean hasTooManyTables;

  /** {@code shardCount} shards have their databases on the server. */
  public CopyEvidence(String database, ServerFacts server, int shardCount) {
    this.shardCount = shardCount;
    this.database = database;
    this.server = server;
  }

  /**
   * Reads the tables' ids, which only statements after this reading can be compared with. On a
   * large server, returns before the reading ends.
   */
  public void inspectServer() {
    if (!hasMoreTablesThan(MAX_FOREGROUND_TABLE_COUNT)) {
      readTablesNow();
    } else if (isAffordable()) {
      recordInspection();
      backgroundReading = InnodbReading.readInBackground(server, SHORT_LOCK_TIMEOUT_SECONDS);
    }
  }

  private void readTablesNow() {
    if (isAffordable()) {
      var _ = server.query(session -> readTables(session, SHORT_LOCK_TIMEOUT_SECONDS));
    }
  }

  private boolean hasMoreTablesThan(int tableCount) {
    return hasTooManyTables
        || !server
            .queryRows("SELECT 1 FROM information_schema.tables LIMIT " + tableCount + ", 1")
            .isEmpty();
  }

  /** MySQL cannot read the ids of one database alone, and takes minutes for 300,000 tables. */
  private boolean isAffordable() {
    int maxTableCount = Math.min(MAX_TABLE_COUNT, MAX_SHARED_TABLE_COUNT / shardCount);
    hasTooManyTables = hasMoreTablesThan(maxTableCount);
    return !hasTooManyTables;
  }

  /**
   * Called for each followed transaction.
   *
   * @param filledTables those that have got rows in it, with or without events
   */
  public void acceptTransaction(@Nullable SchemaChange change, Collection<String> filledTables) {
    boolean needsIdNow = false;
    if (change != null) {
      List<String> stillEmpty =
          change.tables().stream().filter(this::leavesEmpty).map(TableChange::name).toList();
      change.tables().forEach(table -> emptyTables.remove(table.name()));
      emptyTables.addAll(stillEmpty);
      hasUnreadIds = true;
      needsIdNow = change.tables().stream().anyMatch(CopyEvidence::hasSessionDependentColumn);
    }
    filledTables.forEach(emptyTables::remove);
    collectBackgroundReading();
    if (needsIdNow) {
      readTablesNow();
    } else if (hasUnreadIds && backgroundReading == null && nextInspection.hasPassed()) {
      inspectServer();
    }
  }

  /** Records that {@code table} may have got rows outside any transaction. */
  public void markFilled(String table) {
    emptyTables.remove(table);
  }

  /** Returns whether the last reading was refused for want of {@code PROCESS}. */
  boolean lacksPrivilege() {
    return lacksPrivilege;
  }

  /**
   * Returns whether the statement {@code gtid}, whose effect is {@code change}, copied no row.
   *
   * @param isOnlyProof whether to wait longer for DDL on any table, which locks the dictionary
   */
  boolean excludesCopy(
      Gtid gtid, TableChange.Alter change, LogLookahead lookahead, boolean isOnlyProof) {
    int lockTimeoutSeconds = isOnlyProof ? LONG_LOCK_TIMEOUT_SECONDS : SHORT_LOCK_TIMEOUT_SECONDS;
    if (emptyTables.contains(change.sourceName())) {
      return true;
    } else if (!isAffordable()) {
      return false;
    }
    Boolean isProven =
        lookahead.queryTable(
            change.name(),
            CopyEvidence::countColumnChanges,
            (name, laterVersionCount) ->
                server.query(session -> {
                  SessionServer.waitForStatement(session, gtid.toString());
                  return selectPartitions(readTables(session, lockTimeoutSeconds), name).stream()
                      .anyMatch(table ->
                          table.rowVersionCount() > laterVersionCount || precedes(table, gtid));
                }));
    // A table that is gone has no rows to differ.
    return isProven == null ? lookahead.isComplete() : isProven;
  }

  private boolean precedes(InnodbReading.Table table, Gtid gtid) {
    return !requireNonNull(firstReadings.get(table.id())).contains(gtid);
  }

  private boolean leavesEmpty(TableChange change) {
    return change instanceof TableChange.Create
        || (change instanceof TableChange.Alter alter
            && emptyTables.contains(alter.sourceName())
            && FillValue.findUnloggedCause(alter.fillValues()) == null);
  }

  private static boolean hasSessionDependentColumn(TableChange change) {
    TableDefinition table =
        switch (change) {
          case TableChange.Create create -> create.definition();
          case TableChange.Alter alter -> alter.definition();
          case TableChange.Drop _ -> null;
        };
    return table != null
        && !GeneratedValues.listDependentColumns(table, table, GeneratedValues.Dependency.SETTING)
            .isEmpty();
  }

  /** Each such statement adds at most one row version. */
  private static long countColumnChanges(TableTrace trace) {
    return trace.alterations().stream()
        .filter(alteration ->
            alteration.clauses().stream()
                .anyMatch(clause ->
                    clause instanceof TableClause.AddColumn
                        || clause instanceof TableClause.DropColumn))
        .count();
  }

  /** Returns no tables if the reading is incomplete. */
  private List<InnodbReading.Table> readTables(MysqlSession session, int lockTimeoutSeconds)
      throws SQLException {
    recordInspection();
    InnodbReading reading = InnodbReading.read(server, session, lockTimeoutSeconds);
    collectBackgroundReading();
    // An unfinished reading would prove no more than this one.
    if (reading.outcome() == InnodbReading.Outcome.COMPLETE) {
      cancelReading();
    }
    acceptReading(reading);
    return reading.tables();
  }

  private void recordInspection() {
    nextInspection = Deadline.after(INSPECTION_INTERVAL);
    hasUnreadIds = false;
  }

  private void collectBackgroundReading() {
    if (backgroundReading != null && backgroundReading.isDone()) {
      if (backgroundReading.state() == Future.State.SUCCESS) {
        acceptReading(backgroundReading.resultNow());
      } else {
        hasUnreadIds = true;
      }
      backgroundReading = null;
    }
  }

  private void acceptReading(InnodbReading reading) {
    lacksPrivilege = reading.outcome() == InnodbReading.Outcome.MISSING_PRIVILEGE;
    hasTooManyTables |= reading.outcome() == InnodbReading.Outcome.TIMED_OUT;
    if (reading.outcome() != InnodbReading.Outcome.COMPLETE) {
      hasUnreadIds = true;
      return;
    }
    Map<Long, GtidSet> earlier = new HashMap<>(firstReadings);
    firstReadings.clear();
    for (InnodbReading.Table table : reading.tables()) {
      firstReadings.put(table.id(), earlier.getOrDefault(table.id(), reading.executed()));
    }
  }

  /** Ends a background reading that still waits for its turn. */
  public void cancelReading() {
    if (backgroundReading != null) {
      backgroundReading.cancel(true);
      backgroundReading = null;
    }
  }

  /** Returns the partitions of the table {@code name}, or none if its encoding is ambiguous. */
  private List<InnodbReading.Table> selectPartitions(
      List<InnodbReading.Table> tables, String name) {
    Pattern pattern =
        Pattern.compile(
            formatNamePattern(database) + "/" + formatNamePattern(name) + "(#p#.*)?",
            server.foldsNames() ? Pattern.CASE_INSENSITIVE : 0);
    List<InnodbReading.Table> partitions =
        tables.stream().filter(table -> pattern.matcher(table.name()).matches()).toList();
    return partitions.stream().map(table -> table.name().split("#", 2)[0]).distinct().count() == 1
        ? partitions
        : List.of();
  }

  /** A letter outside ASCII can have a code of two characters, by a table of MySQL's. */
  private static String formatNamePattern(String name) {
    StringBuilder pattern = new StringBuilder();
    for (int index = 0; index < name.length(); index++) {
      char character = name.charAt(index);
      if (character < 128 && (Character.isLetterOrDigit(character) || character == '_')) {
        pattern.append(character);
      } else {
        pattern.append((character < 128 ? "@%04x" : "@(%04x|..)").formatted((int) character));
      }
    }
    return pattern.toString();
  }
}
