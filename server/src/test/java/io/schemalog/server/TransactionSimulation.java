package io.schemalog.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.protocol.query.QueryResponse;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One seed of {@link TransactionModelTest}. Logged commits stay uncommitted until a response waits
 * for them, and are then either committed or lost in an election. No statement waits for a lock.
 */
final class TransactionSimulation {
  private static final int STEP_COUNT = 400;
  private static final List<Integer> IDS = IntStream.range(0, 5).boxed().toList();

  private record Row(int id, int category, int code, int amount) {
    String format(String separator) {
      return id + separator + category + separator + code + separator + amount;
    }
  }

  /** {@code after} is null for a delete. */
  private record Change(int id, Row after) {}

  /** {@code ids} are those that a matching row can have. */
  private record Condition(String sql, List<Integer> ids, Predicate<Row> predicate) {
    Stream<Row> selectRows(Map<Integer, Row> rows) {
      return rows.values().stream().filter(predicate);
    }
  }

  private static final class Transaction {
    final RouterFixture router;
    final Set<Integer> lockedIds = new HashSet<>();
    final Set<Integer> readIds = new HashSet<>();
    final List<Change> changes = new ArrayList<>();

    /** What {@link #changes} would be if the uncommitted entries had never been logged. */
    List<Change> changesOnCommittedRows = new ArrayList<>();

    Map<Integer, Row> snapshot;

    Transaction(RouterFixture router) {
      this.router = router.begin();
    }
  }

  private final ServerFixture server =
      ServerFixture.startPrimary(
          "CREATE TABLE item (id INT PRIMARY KEY, category INT, code INT, amount INT, KEY (category), UNIQUE (code))");
  private final List<Transaction> transactions = new ArrayList<>();
  private final Random random;
  private final boolean losesCommits;
  private Map<Integer, Row> committedRows = Map.of();
  private Map<Integer, Row> loggedRows = Map.of();

  TransactionSimulation(long seed, boolean losesCommits) {
    this.random = new Random(seed * 0x9E3779B97F4A7C15L);
    this.losesCommits = losesCommits;
  }

  void run() {
    for (int count = 0; count < 3; count++) {
      transactions.add(new Transaction(new RouterFixture(server)));
    }
    for (int step = 0; step < STEP_COUNT; step++) {
      int index = random.nextInt(transactions.size());
      Condition condition = createCondition();
      executeStatement(transactions.get(index), condition);
      if (random.nextInt(4) == 0) {
        checkRead(transactions.get(index), condition);
      }
      if (!losesCommits) {
        resolveLog();
      }
    }
    resolveLog();
    assertThat(new RouterFixture(server).queryRows("SELECT * FROM item").toString())
        .isEqualTo(formatRows(committedRows.values().stream()));
  }

  private void executeStatement(Transaction transaction, Condition condition) {
    Row given = createRow();
    switch (random.nextInt(12)) {
      case 0, 1 ->
          checkWrite(
              transaction,
              "INSERT INTO item VALUES (" + given.format(",") + ")",
              List.of(given.id()),
              rows -> rows.containsKey(given.id()) ? null : List.of(new Change(given.id(), given)));
      case 2, 3 ->
          checkModification(
              transaction,
              "UPDATE item SET amount = amount + 1",
              condition,
              row -> new Row(row.id(), row.category(), row.code(), row.amount() + 1));
      case 4 ->
          checkModification(
              transaction,
              "UPDATE item SET category = " + given.category(),
              condition,
              row -> new Row(row.id(), given.category(), row.code(), row.amount()));
      case 5 ->
          checkModification(
              transaction,
              "UPDATE item SET code = " + given.code(),
              condition,
              row -> new Row(row.id(), row.category(), given.code(), row.amount()));
      case 6 -> checkModification(transaction, "DELETE FROM item", condition, _ -> null);
      case 7 -> checkLockingRead(transaction, condition);
      case 8 -> checkRead(transaction, condition);
      default -> checkCommit(transaction);
    }
  }

  private Row createRow() {
    return new Row(random.nextInt(IDS.size()), random.nextInt(2), random.nextInt(6), 0);
  }

  private Condition createCondition() {
    Row given = createRow();
    return switch (random.nextInt(5)) {
      case 0 -> new Condition("code = " + given.code(), IDS, row -> row.code() == given.code());
      case 1 ->
          new Condition(
              "category = " + given.category(), IDS, row -> row.category() == given.category());
      default ->
          new Condition("id = " + given.id(), List.of(given.id()), row -> row.id() == given.id());
    };
  }

  private void checkRead(Transaction transaction, Condition condition) {
    String sql = "SELECT * FROM item WHERE " + condition.sql() + " ORDER BY id";
    String outcome = awaitOutcome(transaction, transaction.router.submit(sql));
    if (outcome == null) {
      return;
    }
    transaction.snapshot = Objects.requireNonNullElse(transaction.snapshot, loggedRows);
    Map<Integer, Row> rows = applyChanges(transaction.snapshot, transaction.changes);
    assertThat(outcome).as(sql).isEqualTo(formatRows(condition.selectRows(rows)));
    condition.selectRows(rows).forEach(row -> transaction.readIds.add(row.id()));
    rows = applyChanges(transaction.snapshot, transaction.changesOnCommittedRows);
    assertThat(outcome).as("dirty read: " + sql).isEqualTo(formatRows(condition.selectRows(rows)));
  }

  private void checkLockingRead(Transaction transaction, Condition condition) {
    if (!tryLockRows(transaction, condition.ids())) {
      return;
    }
    String sql = "SELECT COUNT(*) FROM item WHERE " + condition.sql() + " FOR UPDATE";
    String outcome = awaitOutcome(transaction, transaction.router.submit(sql));
    if (outcome != null) {
      Map<Integer, Row> rows = applyChanges(committedRows, transaction.changesOnCommittedRows);
      assertThat(outcome).as(sql).isEqualTo("[" + condition.selectRows(rows).count() + "]");
    }
  }

  private void checkModification(
      Transaction transaction, String sql, Condition condition, UnaryOperator<Row> operator) {
    checkWrite(
        transaction,
        sql + " WHERE " + condition.sql() + " ORDER BY id",
        condition.ids(),
        rows ->
            condition
                .selectRows(rows)
                .map(row -> new Change(row.id(), operator.apply(row)))
                .toList());
  }

  /** {@code statement} returns a change for each matched row, or null for a duplicate id. */
  private void checkWrite(
      Transaction transaction,
      String sql,
      List<Integer> ids,
      Function<Map<Integer, Row>, List<Change>> statement) {
    String outcome =
        tryLockRows(transaction, ids)
            ? awaitOutcome(transaction, transaction.router.submit(sql))
            : null;
    if (outcome == null) {
      return;
    }
    List<Integer> staleIds =
        Stream.ofNullable(statement.apply(applyChanges(loggedRows, transaction.changes)))
            .flatMap(changes -> changes.stream().map(Change::id))
            .filter(id -> isStale(transaction, id))
            .toList();
    // A SELECT also examines rows that it does not return.
    if (outcome.equals("RolledBack") && !staleIds.isEmpty()) {
      restartTransaction(transaction);
      return;
    }
    assertThat(outcome).as(sql).isEqualTo(executeWrite(statement, loggedRows, transaction.changes));
    assertThat(outcome)
        .as("dirty row count: " + sql)
        .isEqualTo(executeWrite(statement, committedRows, transaction.changesOnCommittedRows));
    if (!outcome.equals("Failed")) {
      assertThat(staleIds).as("lost update: " + sql).noneMatch(transaction.readIds::contains);
    }
  }

  private boolean isStale(Transaction transaction, int id) {
    return transaction.snapshot != null
        && transaction.changes.stream().noneMatch(change -> change.id() == id)
        && !Objects.equals(transaction.snapshot.get(id), loggedRows.get(id));
  }

  /** Returns the expected outcome, and appends the statement's changes to {@code ownChanges}. */
  private static String executeWrite(
      Function<Map<Integer, Row>, List<Change>> statement,
      Map<Integer, Row> baseRows,
      List<Change> ownChanges) {
    Map<Integer, Row> rows = applyChanges(baseRows, ownChanges);
    List<Change> changes = statement.apply(rows);
    if (changes == null || addsDuplicateCode(rows, changes)) {
      return "Failed";
    }
    List<Change> effectiveChanges =
        changes.stream()
            .filter(change -> !Objects.equals(change.after(), rows.get(change.id())))
            .toList();
    ownChanges.addAll(effectiveChanges);
    return "wrote " + effectiveChanges.size();
  }

  private void checkCommit(Transaction transaction) {
    if (transaction.changes.isEmpty()) {
      return;
    }
    CompletableFuture<QueryResponse> response = transaction.router.submitCommit();
    if (addsDuplicateCode(loggedRows, transaction.changes)) {
      assertThat(response.getNow(null))
          .as("COMMIT of a duplicate code")
          .isInstanceOf(QueryResponse.RolledBack.class);
    } else {
      assertThat(response).as("COMMIT of an uncommitted entry").isNotDone();
      loggedRows = applyChanges(loggedRows, transaction.changes);
    }
    restartTransaction(transaction);
  }

  private boolean tryLockRows(Transaction transaction, List<Integer> ids) {
    boolean isFree =
        transactions.stream()
            .filter(other -> !other.equals(transaction))
            .noneMatch(other -> ids.stream().anyMatch(other.lockedIds::contains));
    if (isFree) {
      transaction.lockedIds.addAll(ids);
    }
    return isFree;
  }

  /** Returns null if the response has waited for entries that are then lost. */
  private String awaitOutcome(Transaction transaction, CompletableFuture<QueryResponse> response) {
    server.runWithoutCommitting();
    server.log.completeConfirmations();
    if (!response.isDone() && !resolveLog()) {
      assertThat(response.getNow(null)).isInstanceOf(QueryResponse.NotPrimary.class);
      return null;
    }
    return switch (response.getNow(null)) {
      case QueryResponse.Rows rows -> transaction.router.decodeRows(rows).toString();
      case QueryResponse.Written written -> "wrote " + written.affectedRows();
      case QueryResponse other -> other.getClass().getSimpleName();
    };
  }

  /** Commits the logged entries and returns true, or loses them with all open transactions. */
  private boolean resolveLog() {
    boolean commits = !losesCommits || loggedRows.equals(committedRows) || random.nextInt(4) > 0;
    if (commits) {
      committedRows = loggedRows;
      transactions.forEach(open -> open.changesOnCommittedRows = new ArrayList<>(open.changes));
    } else {
      server.log.becomeReplica();
      server.log.discardUncommitted();
      server.log.becomePrimary();
      loggedRows = committedRows;
      List.copyOf(transactions).forEach(this::restartTransaction);
    }
    server.runUntilIdle();
    return commits;
  }

  private void restartTransaction(Transaction ended) {
    transactions.set(transactions.indexOf(ended), new Transaction(ended.router));
  }

  /** Returns whether a mirror with the unique key would reject one of {@code changes}. */
  private static boolean addsDuplicateCode(Map<Integer, Row> baseRows, List<Change> changes) {
    Map<Integer, Row> rows = baseRows;
    for (Change change : changes) {
      Row before = rows.get(change.id());
      Row after = change.after();
      if (after != null
          && (before == null || before.code() != after.code())
          && rows.values().stream().anyMatch(row -> row.code() == after.code())) {
        return true;
      }
      rows = applyChanges(rows, List.of(change));
    }
    return false;
  }

  private static Map<Integer, Row> applyChanges(Map<Integer, Row> baseRows, List<Change> changes) {
    Map<Integer, Row> rows = new TreeMap<>(baseRows);
    changes.forEach(change -> rows.compute(change.id(), (_, _) -> change.after()));
    return rows;
  }

  private static String formatRows(Stream<Row> rows) {
    return rows.map(row -> row.format("|")).toList().toString();
  }
}
