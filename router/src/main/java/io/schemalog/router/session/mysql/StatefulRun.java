package io.schemalog.router.session.mysql;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.mysql.query.ProgramUse;
import io.schemalog.mysql.query.SessionReport;
import io.schemalog.mysql.server.ResultPackets;
import io.schemalog.plan.PlanKind;
import io.schemalog.router.forwarding.ColumnAliases;
import io.schemalog.router.forwarding.ForwardedSql;
import io.schemalog.router.forwarding.ForwardingParser;
import io.schemalog.router.forwarding.StateUse;
import io.schemalog.router.forwarding.StateUse.Trait;
import io.schemalog.router.forwarding.StatefulSql;
import io.schemalog.router.forwarding.StatefulSql.Kind;
import io.schemalog.router.forwarding.TemporaryTable;
import io.schemalog.router.forwarding.TextTemplate;
import io.schemalog.router.routing.SessionLink;
import io.schemalog.router.routing.SessionLink.Need;
import io.schemalog.router.routing.Target;
import io.schemalog.router.routing.Transaction;
import io.schemalog.sql.routing.RoutineBody;
import io.schemalog.tracker.ClusterView;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs one statement with the state of its session: it decides which connection and values the
 * statement needs, and records what it has changed. See journal/session-state.md.
 */
final class StatefulRun {
  private final ForwardedExecution execution;
  private final ForwardingState state;
  private final SessionValues values;
  private final ReservedState reserved;
  private final ForwardingParser parser;
  private final StatefulSql statement;
  private final StateUse use;
  private final boolean isDescription;
  private final List<byte[]> queries = new ArrayList<>();

  /** The session's temporary tables that the statement names. */
  private final Map<String, TemporaryTable> temporaryTables = new HashMap<>();

  /** The tables whose definitions {@link #queries} read, in their order. */
  private final List<String> refreshedTables = new ArrayList<>();

  private final Consumer<Map<String, UserValue>> variableConsumer;
  private ForwardedSql sql;
  private Need need = Need.NONE;
  private int shard = -1;
  private @Nullable String confinement;
  private @Nullable ValueTransfer transfer;
  private RoutineLookup.@Nullable Routines routines;
  private boolean readsValues;

  /** {@code variableConsumer} gets the user variables as they are after the statement. */
  StatefulRun(
      ForwardedExecution execution,
      StatefulSql statement,
      Consumer<Map<String, UserValue>> variableConsumer) {
    this.execution = execution;
    this.state = execution.state;
    this.values = state.values;
    this.reserved = state.reserved;
    this.parser = state.getSettings().getParser();
    this.statement = statement;
    this.isDescription = execution.isDescription();
    this.use = isDescription ? StateUse.NONE : statement.use();
    this.sql = statement.sql();
    this.variableConsumer = variableConsumer;
  }

  /** {@code view} is a view that the statement names, if any, and {@code called} its routines. */
  void start(@Nullable String view, RoutineLookup.@Nullable Routines called) {
    routines = called;
    requireTemporaryTables();
    requireReservations(view);
    byte[] text = addValues(view);
    boolean usesTables =
        !sql.getTables().isEmpty() || callsRoutine() || statement.kind() == Kind.LOCK_TABLES;
    boolean isDirect =
        callsRoutine()
            || (statement.kind() == Kind.LOCK_TABLES && !isDescription)
            || (need != Need.NONE && reserved.getTableLockShard() >= 0);
    Target target = execution.target;
    if (callsRoutine()) {
      // MySQL itself refuses the writes of a routine in a read-only transaction.
      sql =
          sql.withKind(state.isReadOnly() || target.replica() ? PlanKind.SELECT : PlanKind.UPDATE);
    } else if (sql.getKind() != PlanKind.SELECT
        && !isDescription
        && (temporaryTables.isEmpty() || target.replica())) {
      execution.requireWritable();
    }
    List<String> objectNames = new ArrayList<>(isDescription ? List.of() : statement.routines());
    if (execution.findOnlyShard() >= 0
        && (isDirect || view != null || !temporaryTables.isEmpty())) {
      // The shard was chosen without any definition, so there is no plan to guard.
      execution.checkStoredRows(statement.sql());
      ColumnAliases.checkStoredNames(sql, statement.kind() == Kind.TEMPORARY_TABLE, getView());
      if (!isDescription && (view != null || sql.getKind().isWrite() || callsRoutine())) {
        objectNames.addAll(sql.getTables());
        objectNames.removeAll(temporaryTables.keySet());
      }
      sql = ForwardedSql.ofOpaque(sql.getKind(), sql.getParameterCount());
    } else if (!temporaryTables.isEmpty()) {
      sql = sql.withTemporaryTables(temporaryTables);
    }
    Transaction transaction = chooseTransaction(usesTables);
    if (need == Need.ANY && shard < 0 && sql.getTables().isEmpty()) {
      confine(chooseHomeShard(transaction), "a temporary table");
    }
    execution.setUse(
        new SessionLink.Use(
            need,
            shard,
            confinement,
            state.getMode(isDirect, transaction != null && need != Need.NONE),
            statement.kind() == Kind.EXPRESSIONS && !use.assignedVariables().isEmpty(),
            transfer == null ? ResultPackets.NO_BYTES : transfer.formatPrologue(),
            queries,
            transfer == null ? ResultPackets.NO_BYTES : transfer.formatCleanup()),
        new ProgramUse(
            objectNames,
            transfer == null ? List.of() : transfer.listCopiedNames(),
            transfer == null ? List.of() : List.copyOf(transfer.getAliases().keySet()),
            leavesState() || (need != Need.NONE && reserved.hasRunRoutineOn(shard)),
            (routines == null ? RoutineBody.PURE : routines.body()).encode()),
        this::onFinished);
    if (statement.kind() == Kind.CALL && !isDescription) {
      execution.expectSeveralResults();
    }
    execution.start(
        sql,
        text,
        new Target(
            shard >= 0 && (sql.getTables().isEmpty() || isDescription) ? shard : target.shard(),
            target.replica() && need == Need.NONE && !isDirect),
        transaction,
        usesTables);
  }

  /** Returns whether the statement calls a routine that does more than compute a value. */
  private boolean callsRoutine() {
    return routines != null
        && (statement.kind() == Kind.CALL || routines.body().usesTables() || leavesState());
  }

  private ClusterView getView() {
    return execution.session.context.getRouter().getContext().tracker().view();
  }

  private boolean leavesState() {
    return routines != null && routines.body().leavesState();
  }

  /** Returns whether its routines could tell a pooled connection from the session's own. */
  private boolean needsOwnConnection() {
    return leavesState()
        || (routines != null && routines.body().endsTransactions() && !state.isAutocommit());
  }

  private void requireTemporaryTables() {
    List<String> names = new ArrayList<>(sql.getTables());
    names.addAll(statement.temporaryTables());
    if (sql.findDescribedTable() != null) {
      names.add(sql.findDescribedTable());
    }
    for (String name : names) {
      TemporaryTable table = reserved.temporaryTables.get(name);
      if (table != null) {
        temporaryTables.put(name, table);
        require(Need.EXISTING, table.shard(), "the temporary table '" + name + "'");
      }
    }
    if (statement.kind() == Kind.TEMPORARY_COPY
        && !temporaryTables.containsKey(statement.temporaryTables().getLast())) {
      ColumnAliases.checkCopy(statement.temporaryTables().getLast(), getView());
    }
    if (!statement.temporaryTables().isEmpty() && !isDescription) {
      reserved.checkCapacity(statement.temporaryTables().getFirst());
      require(Need.ANY, -1, "a temporary table");
      refreshedTables.addAll(statement.temporaryTables());
    }
  }

  private void requireReservations(@Nullable String view) {
    if (view != null) {
      execution.requireOneShard("The view '" + view + "'");
    }
    if (callsRoutine()) {
      int only =
          execution.requireOneShard(
              "The stored routine " + String.join(", ", statement.routines()));
      boolean hasReservation = reserved.link.getReservedShards().contains(only);
      require(
          needsOwnConnection() ? Need.ANY : hasReservation ? Need.EXISTING : Need.NONE,
          only,
          "its routine");
      // A routine can drop or change any of them.
      reserved.temporaryTables.forEach((name, table) -> {
        if (table.shard() == shard && !refreshedTables.contains(name)) {
          refreshedTables.add(name);
        }
      });
    } else if (statement.kind() == Kind.LOCK_TABLES && !isDescription) {
      require(Need.ANY, execution.requireOneShard("LOCK TABLES"), "LOCK TABLES");
    }
    if (use.has(Trait.USES_NAMED_LOCKS)) {
      require(Need.ANY, ReservedState.NAMED_LOCK_SHARD, "a named lock");
    }
    int lockShard = reserved.getTableLockShard();
    if (statement.kind() == Kind.UNLOCK_TABLES && !isDescription) {
      require(Need.EXISTING, lockShard, "LOCK TABLES");
    } else if (lockShard >= 0 && (!sql.getTables().isEmpty() || callsRoutine())) {
      confine(execution.requireOneShard("A statement under LOCK TABLES"), "its database name");
      require(Need.EXISTING, lockShard, "LOCK TABLES");
    } else if (lockShard >= 0 && sql.findDescribedTable() != null) {
      // Another connection would wait for the session's own lock.
      require(Need.EXISTING, lockShard, "LOCK TABLES");
    } else if (need == Need.NONE
        && statement.kind() != Kind.SHOW_VARIABLES
        && reserved.hasRunRoutineOn(execution.findOnlyShard())) {
      // A routine may have set system variables, or left state for triggers and views.
      require(Need.EXISTING, execution.findOnlyShard(), "its database name");
    }
    if (need != Need.NONE && !sql.getTables().isEmpty() && execution.findOnlyShard() >= 0) {
      confine(execution.findOnlyShard(), "its database name");
    }
  }

  /** Decides which values travel with the statement, and returns its text. */
  private byte[] addValues(@Nullable String view) {
    UserVariables variables = values.variables;
    // Triggers and routines, also those in views, can use any variable.
    boolean usesAll =
        callsRoutine()
            || (view != null && !isDescription)
            || (sql.getKind().isWrite() && !isDescription);
    List<String> unknownNames =
        reserved.getRoutineShard() < 0
            ? List.of()
            : use.variables().stream()
                .filter(name -> !variables.getNames().contains(name))
                .toList();
    variables.checkKnown(use.readVariables());
    if (!unknownNames.isEmpty()) {
      require(Need.EXISTING, reserved.getRoutineShard(), "a variable that a routine may have set");
    }
    if (!use.variables().isEmpty()
        || !execution.getArgumentVariables().isEmpty()
        || !use.traits().isEmpty()
        || routines != null
        || (usesAll && !variables.isEmpty())
        || (statement.kind() == Kind.SHOW_VARIABLES && !isDescription)) {
      variables.checkCapacity(use.variables());
      transfer = new ValueTransfer(values);
      transfer.addUnknownVariables(unknownNames);
      use.readVariables().stream()
          .filter(use.assignedVariables()::contains)
          .filter(name -> !variables.getNames().contains(name) && !unknownNames.contains(name))
          .forEach(transfer::addAlias);
      transfer.addVariables(use.variables());
      transfer.addVariables(execution.getArgumentVariables());
      transfer.addVariables(usesAll ? List.copyOf(variables.getNames()) : List.of());
      if (routines != null && !callsRoutine() && execution.findOnlyShard() < 0) {
        transfer.addCheck(routines.check());
      }
      readsValues = usesAll || use.has(Trait.CHANGES_VALUES) || !unknownNames.isEmpty();
      if (statement.kind() == Kind.SHOW_VARIABLES) {
        transfer.addSystemVariables();
      } else if (readsValues) {
        queries.add(transfer.formatQuery());
      }
    }
    if (confinement == null && (use.has(Trait.CHANGES_VALUES) || statement.kind() != Kind.PLAIN)) {
      confinement = "an assignment, DO or SQL_CALC_FOUND_ROWS";
    }
    if (use.has(Trait.USES_NAMED_LOCKS)) {
      reserved.addLockNames(use.lockNames(), execution.arguments);
      queries.add(reserved.formatLockQuery());
    }
    refreshedTables.forEach(
        table -> queries.add(ReservedState.formatTableQuery(table, parser.characterSet())));
    return fillText(
        values.createSource(
            leavesState() || !unknownNames.isEmpty(),
            sql.getKind().isWrite(),
            transfer == null ? Map.of() : transfer.getAliases()));
  }

  private byte[] fillText(TextTemplate.Source source) {
    boolean needsComment = transfer != null && execution.isPrepared() && !use.variables().isEmpty();
    byte[] text = use.template() == null ? statement.text() : use.template().fill(source);
    if (transfer != null && needsComment) {
      text = ResultPackets.concatenate(transfer.formatTypeComment().getBytes(ISO_8859_1), text);
    }
    if (statement.kind() == Kind.PLAIN && (use.template() != null || needsComment)) {
      sql = parser.analyze(text);
    } else if (use.queryTemplate() != null) {
      sql = parser.analyze(use.queryTemplate().fill(source)).withKind(sql.getKind());
    }
    return text;
  }

  private @Nullable Transaction chooseTransaction(boolean usesTables) {
    if (usesTables && !isDescription && !(execution.target.replica() && need == Need.NONE)) {
      return state.joinTransaction();
    }
    // A reserved connection may be the transaction's.
    return need == Need.NONE ? null : state.findTransaction();
  }

  /** Returns the shard of a new temporary table that no statement has confined. */
  private int chooseHomeShard(@Nullable Transaction transaction) {
    if (execution.findOnlyShard() >= 0) {
      return execution.findOnlyShard();
    }
    return reserved.temporaryTables.values().stream()
        .mapToInt(TemporaryTable::shard)
        .findFirst()
        .orElse(transaction == null ? 0 : Math.max(0, transaction.findLockedShard()));
  }

  private void require(Need required, int requiredShard, String cause) {
    need = required.compareTo(need) > 0 ? required : need;
    confine(requiredShard, cause);
  }

  private void confine(int requiredShard, String cause) {
    if (shard >= 0 && requiredShard >= 0 && shard != requiredShard) {
      throw new SqlException(
          SqlError.CROSS_SHARD_WRITE,
          "The statement needs shard %d for %s, and shard %d for %s"
              .formatted(shard, confinement, requiredShard, cause));
    }
    if (shard < 0) {
      shard = requiredShard;
      confinement = cause;
    }
  }

  /** Returns false if state that the statement has changed could not be read. */
  private boolean onFinished(boolean isSuccess) {
    SessionLink link = reserved.link;
    boolean isComplete = true;
    if (routines != null && !isSuccess) {
      routines.invalidation().run();
    }
    if (!link.getReports().isEmpty() && !isDescription) {
      // A savepoint may have been created first.
      SessionReport report = link.getReports().getLast();
      if (report.isReserved() && (leavesState() || (callsRoutine() && report.hasChangedState()))) {
        reserved.addRoutineShard(shard);
      } else if (report.isReserved()
          && report.hasChangedState()
          && statement.kind() == Kind.PLAIN) {
        // A trigger or a view has used the connection as a routine does.
        if (link.getShard() >= 0) {
          reserved.addRoutineShard(link.getShard());
        } else {
          values.variables.onHiddenAssignment();
        }
      } else if (statement.kind() == Kind.LOCK_TABLES && isSuccess) {
        reserved.setTableLockShard(shard);
      } else if (statement.kind() == Kind.UNLOCK_TABLES && isSuccess) {
        reserved.setTableLockShard(-1);
      }
      isComplete = report.results().size() < queries.size() || readResults(report, isSuccess);
    }
    link.discardRequested();
    reserved.releaseUnused();
    return isComplete;
  }

  private boolean readResults(SessionReport report, boolean isSuccess) {
    int index = 0;
    if (transfer != null && readsValues) {
      index++;
      boolean countsRows =
          isSuccess && (use.has(Trait.COUNTS_ROWS) || statement.kind() == Kind.CALL);
      Map<String, UserValue> changes = transfer.readResult(report, countsRows);
      if (changes == null) {
        return false;
      }
      changes
          .entrySet()
          .removeIf(change ->
              change.getValue().bytes() == null
                  && !use.assignedVariables().contains(change.getKey())
                  && !values.variables.getNames().contains(change.getKey()));
      variableConsumer.accept(changes);
    }
    if (use.has(Trait.USES_NAMED_LOCKS)) {
      reserved.readLocks(report.results().get(index++));
    }
    for (String table : refreshedTables) {
      reserved.readTable(
          table,
          reserved.link.getShard(),
          report.results().get(index++),
          state.getSettings().getResultCharacterSet());
    }
    return true;
  }
}
