package io.schemalog.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.plan.HeapLimits;
import io.schemalog.protocol.control.ChangeOutcome;
import io.schemalog.protocol.query.QueryResponse;
import io.schemalog.protocol.query.QueryResponse.RolledBack;
import io.schemalog.protocol.query.QueryResponse.Written;
import io.schemalog.protocol.query.ReadMode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Transactions that are open while their tables change. */
class CompatibleChangeTest {
  private static final int SEED_COUNT = Integer.getInteger("compatible.seeds", 60);
  private static final String CREATE =
      "CREATE TABLE account (id INT PRIMARY KEY, spare INT, balance DECIMAL(9,0), owner INT, UNIQUE (owner), KEY (balance))";
  private static final List<String> CHANGES =
      List.of(
          "ADD note VARCHAR(9) NOT NULL DEFAULT 'new' FIRST",
          "MODIFY balance DECIMAL(14,2)",
          "MODIFY id BIGINT, MODIFY owner DECIMAL(20,0)",
          "ADD INDEX (balance, owner)",
          "DROP spare");

  private final ServerFixture server = ServerFixture.startPrimary(CREATE);
  private final RouterFixture first = new RouterFixture(server);
  private final RouterFixture second = new RouterFixture(server);

  @BeforeEach
  void insertAccounts() {
    first.insertRows("account", 3, "%1$d, 0, 10, %1$d");
  }

  static List<String> listChanges() {
    return CHANGES;
  }

  @ParameterizedTest
  @MethodSource("listChanges")
  void transactionKeepsItsSnapshotWritesAndLocks(String change) {
    first.begin().queryRows("SELECT id FROM account");
    first.write(
        "UPDATE account SET balance = 11 WHERE id = 1", "INSERT INTO account VALUES (4, 0, 12, 4)");
    second.write("DELETE FROM account WHERE id = 3");

    server.applyDdl("ALTER TABLE account " + change);

    var blocked = second.submit("UPDATE account SET balance = balance + 2 WHERE id = 1");
    assertThat(first.queryRows("SELECT id FROM account WHERE balance BETWEEN 10 AND 12"))
        .containsExactlyInAnyOrder("1", "2", "3", "4");
    assertThat(first.queryRows("SELECT id FROM account WHERE owner = 3")).containsExactly("3");
    first.write("UPDATE account SET balance = 14 WHERE id = 2");
    assertThat(blocked).isNotDone();
    assertThat(first.commit()).isInstanceOf(Written.class);
    assertThat(server.await(blocked)).isInstanceOf(Written.class);
    assertThat(second.queryRows("SELECT id FROM account WHERE balance > 11 ORDER BY balance"))
        .containsExactly("4", "1", "2");
  }

  @ParameterizedTest
  @MethodSource("listChanges")
  void predicateLocksBlockOnlyMatchingRows(String change) {
    first.begin().queryRows("SELECT * FROM account WHERE balance > 50 FOR UPDATE");
    first.queryRows("SELECT * FROM account WHERE balance < 20 ORDER BY owner LIMIT 1 FOR UPDATE");
    second.begin().write("INSERT INTO account VALUES (4, 0, 30, 4)");

    server.applyDdl("ALTER TABLE account " + change);

    assertThat(first.queryRows("SELECT id FROM account WHERE balance = 40 FOR UPDATE")).isEmpty();
    second.write("INSERT INTO account (id, balance, owner) VALUES (5, 15, 5)");
    var matching =
        new RouterFixture(server)
            .submit("INSERT INTO account (id, balance, owner) VALUES (6, 60, 6)");
    var preceding =
        new RouterFixture(server)
            .submit("INSERT INTO account (id, balance, owner) VALUES (7, 15, 0)");
    server.runUntilIdle();
    assertThat(List.of(matching, preceding)).noneMatch(CompletableFuture::isDone);
    assertThat(first.commit()).isInstanceOf(Written.class);
    assertThat(server.await(matching)).isInstanceOf(Written.class);
    assertThat(server.await(preceding)).isInstanceOf(Written.class);
  }

  @ParameterizedTest
  @MethodSource("listChanges")
  void lockingReadWaitsForUnconvertedRowThatMatches(String change) {
    second.begin().write("INSERT INTO account VALUES (4, 0, 30, 4)");
    server.applyDdl("ALTER TABLE account " + change);

    var read = first.begin().submit("SELECT id FROM account WHERE balance = 30 FOR UPDATE");
    server.runUntilIdle();

    assertThat(read).isNotDone();
    second.commit();
    assertThat(first.decodeRows(server.await(read))).containsExactly("4");
  }

  @ParameterizedTest
  @MethodSource("listChanges")
  void onlyRealUpdatesCountAsLost(String change) {
    first.begin().queryRows("SELECT * FROM account");
    server.applyDdl("ALTER TABLE account " + change);
    second.write("UPDATE account SET balance = 11", "UPDATE account SET balance = 10 WHERE id = 1");

    first.write("UPDATE account SET balance = 5 WHERE id = 1");

    assertThat(((RolledBack) first.call("UPDATE account SET balance = 5 WHERE id = 2")).error())
        .hasMessageContaining("changed after");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void snapshotRowsThatLackAnAddedColumnsValueRollBack(boolean readsTableFirst) {
    server.applyDdl("CREATE TABLE other (id INT PRIMARY KEY)");
    first.begin().queryRows("SELECT id FROM " + (readsTableFirst ? "account" : "other"));
    second.write("DELETE FROM account");
    assertThat(server.applyDdl("ALTER TABLE account ADD due DATETIME NOT NULL"))
        .isInstanceOf(ChangeOutcome.Saved.class);

    assertThat(first.call("SELECT id FROM account"))
        .isInstanceOfSatisfying(
            RolledBack.class,
            response -> assertThat(response.error()).hasMessageContaining("'account' changed"));
  }

  @Test
  void readCommittedSeesRowsCommittedAfterTheChange() {
    first.begin();
    server.await(
        first.submit(
            first.plan("UPDATE account SET balance = 1 WHERE id = 1", ReadMode.READ_COMMITTED)));
    server.applyDdl("ALTER TABLE account ADD note INT DEFAULT 7");
    second.write("UPDATE account SET note = 8 WHERE id = 2");

    var read =
        first.submit(first.plan("SELECT balance, note FROM account", ReadMode.READ_COMMITTED));

    assertThat(first.decodeRows(server.await(read))).containsExactly("1|7", "10|8", "10|7");
    assertThat(first.commit()).isInstanceOf(Written.class);
  }

  @Test
  void largeTransactionCommitsBehindAllChangesAndReturnsItsMemory() {
    first.write("DELETE FROM account");
    first.begin().insertRows("account", 5_000, "%1$d, 0, %1$d, %1$d");
    CHANGES
        .subList(1, CHANGES.size())
        .forEach(change -> server.applyDdl("ALTER TABLE account " + change));
    var lastChange = server.submitDdl("ALTER TABLE account " + CHANGES.getFirst());
    server.runWithoutCommitting();

    assertThat(first.commit()).isInstanceOf(Written.class);

    assertThat(server.await(lastChange)).isInstanceOf(ChangeOutcome.Saved.class);
    assertThat(second.queryRows("SELECT * FROM account WHERE balance = 4999"))
        .containsExactly("new|4999|4999.00|4999");
    assertThat(second.queryRows("SELECT COUNT(*) FROM account")).containsExactly("5000");
    assertThat(server.context.memory().getReservedBytes()).isZero();
  }

  @Test
  void transactionThatOutgrowsTheSizeLimitIsRolledBack() {
    first.write("DELETE FROM account");
    first
        .begin()
        .insertRows("account", HeapLimits.MAX_STATEMENT_BYTES / 8_000, "%1$d, 0, %1$d, %1$d");
    server.applyDdl(
        "ALTER TABLE account ADD note VARCHAR(9000) DEFAULT '" + "x".repeat(9_000) + "'");

    assertThat(((RolledBack) first.commit()).error()).hasMessageContaining("exceed the limit");

    assertThat(second.queryRows("SELECT COUNT(*) FROM account")).containsExactly("0");
    assertThat(server.context.memory().getReservedBytes()).isZero();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE account ADD UNIQUE (id, spare)",
        "ALTER TABLE account MODIFY spare INT NOT NULL",
        "ALTER TABLE account MODIFY spare INT AFTER owner",
        "ALTER TABLE account DROP spare, ADD spare INT",
        "ALTER TABLE account RENAME COLUMN spare TO owner, RENAME COLUMN owner TO spare",
        "ALTER TABLE account DROP PRIMARY KEY, ADD PRIMARY KEY (id, owner)",
        "RENAME TABLE account TO other",
        "TRUNCATE account"
      })
  void incompatibleChangeRollsBack(String ddl) {
    first.begin().write("UPDATE account SET balance = 11 WHERE id = 1");

    server.applyDdl(ddl);

    assertThat(((RolledBack) first.commit()).error()).hasMessageContaining("'account' changed");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DROP balance; RENAME COLUMN spare TO balance",
        "DROP spare; ADD spare INT",
        "RENAME COLUMN balance TO former; ADD balance INT",
        "RENAME COLUMN balance TO t; RENAME COLUMN spare TO balance; RENAME COLUMN t TO spare"
      })
  void nameThatSeveralChangesGiveToAnotherColumnRollsBack(String changes) {
    first.begin().queryRows("SELECT balance FROM account WHERE id = 1 FOR UPDATE");

    Arrays.stream(changes.split(";", -1))
        .forEach(change -> server.applyDdl("ALTER TABLE account " + change));

    assertThat(((RolledBack) first.call("UPDATE account SET balance = 400 WHERE id = 1")).error())
        .hasMessageContaining("'account' changed");
  }

  @Test
  void columnThatIsRenamedAndRenamedBackKeepsTheTransaction() {
    first.begin().queryRows("SELECT balance FROM account WHERE id = 1 FOR UPDATE");
    server.applyDdl("ALTER TABLE account RENAME COLUMN balance TO amount");
    first.write("UPDATE account SET amount = 11 WHERE id = 1");
    server.applyDdl("ALTER TABLE account RENAME COLUMN amount TO balance");

    assertThat(first.queryRows("SELECT balance FROM account WHERE id = 1")).containsExactly("11");
    assertThat(first.commit()).isInstanceOf(Written.class);
  }

  /**
   * The reference server applies the same changes before the transactions instead of during them.
   */
  @Test
  void randomTransactionsBehaveAsIfTheChangesPrecededThem() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      assertThat(runRandomTransactions(seed, true))
          .as("seed %d", seed)
          .isEqualTo(runRandomTransactions(seed, false));
    }
  }

  private static List<String> runRandomTransactions(int seed, boolean interleavesChanges) {
    Random random = new Random(seed);
    ServerFixture server = ServerFixture.startPrimary(CREATE);
    List<RouterFixture> clients = List.of(new RouterFixture(server), new RouterFixture(server));
    List<String> changes = new ArrayList<>(CHANGES);
    Collections.shuffle(changes, random);
    while (!interleavesChanges && !changes.isEmpty()) {
      server.applyDdl("ALTER TABLE account " + changes.removeFirst());
    }
    clients.forEach(RouterFixture::begin);
    List<String> outcomes = new ArrayList<>();
    for (int step = 0; step < 80; step++) {
      if (random.nextInt(12) == 0 && !changes.isEmpty()) {
        server.applyDdl("ALTER TABLE account " + changes.removeFirst());
      }
      int clientIndex = random.nextInt(clients.size());
      RouterFixture client = clients.get(clientIndex);
      // The clients write different rows, so neither waits for the other.
      int id = 2 * random.nextInt(5) + clientIndex;
      int balance = random.nextInt(4);
      String sql =
          switch (random.nextInt(6)) {
            case 0, 1 ->
                "INSERT INTO account (id, balance, owner) VALUES (%d, %d, %d)"
                    .formatted(id, balance, random.nextInt(20));
            case 2 -> "UPDATE account SET balance = %d WHERE id = %d".formatted(balance, id);
            case 3 -> "DELETE FROM account WHERE id = " + id;
            default -> "SELECT id FROM account WHERE balance <= %d ORDER BY id".formatted(balance);
          };
      QueryResponse response = client.call(sql);
      outcomes.add(
          switch (response) {
            case QueryResponse.Rows rows -> client.decodeRows(rows).toString();
            case Written written -> "wrote " + written.affectedRows();
            default -> response.getClass().getSimpleName();
          });
      if (random.nextInt(10) == 0) {
        outcomes.add(client.commit().getClass().getSimpleName());
        client.begin();
      }
    }
    return outcomes;
  }
}
