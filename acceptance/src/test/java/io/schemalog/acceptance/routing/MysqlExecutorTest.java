package io.schemalog.acceptance.routing;

import static io.schemalog.acceptance.routing.ExecutorFixture.planTable;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.ExternalTool;
import io.schemalog.acceptance.RequiresTool;
import io.schemalog.acceptance.routing.ExecutorFixture.Call;
import io.schemalog.acceptance.routing.ExecutorFixture.Request;
import io.schemalog.binlog.local.LocalMysql;
import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.mysql.query.ConnectionSettings;
import io.schemalog.mysql.wire.FieldType;
import io.schemalog.protocol.cluster.MysqlSslMode;
import io.schemalog.protocol.cluster.Settings;
import io.schemalog.protocol.query.MysqlConnections;
import io.schemalog.protocol.query.PlannedTable;
import io.schemalog.protocol.query.QueryRequest;
import io.schemalog.protocol.query.QueryResponse;
import io.schemalog.protocol.rpc.Deadline;
import io.schemalog.protocol.rpc.Futures;
import io.schemalog.workload.mysql.ReplicaSet;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The executor of statements on MySQL, through the protocol of routers and over TLS to MySQL. */
@RequiresTool(ExternalTool.MYSQL_SERVER)
final class MysqlExecutorTest {
  private static final String COLUMNS = "id INT PRIMARY KEY, name VARCHAR(20)";

  private static ExecutorFixture fixture;

  @BeforeAll
  static void startShard(@TempDir Path directory) throws Exception {
    fixture = new ExecutorFixture(directory, MysqlSslMode.REQUIRED, Settings.DEFAULTS);
  }

  @AfterAll
  static void stopShard() {
    fixture.close();
  }

  @Test
  void unloggedChangeIsRefusedWithItsDefinition() throws SQLException {
    PlannedTable table = fixture.createTable("it's \"odd\" \\ é", COLUMNS);
    String insert = "INSERT INTO `" + table.name() + "` (id) VALUES (%d) # comment";
    assertSucceeds(new Request(insert.formatted(1), table));
    fixture.executeDirectly("SET sql_log_bin = 0", "ALTER TABLE `" + table.name() + "` ADD n INT");
    var refusal =
        (QueryResponse.DefinitionDiffers)
            fixture.execute(new Request(insert.formatted(2), table)).response();
    assertThat(refusal.definition().columns()).hasSize(3);
    assertThat(queryPrimary("SELECT COUNT(*) FROM orders.`" + table.name() + "`")).isEqualTo("1");
    fixture.executeDirectly("SET sql_log_bin = 0", "ALTER TABLE `" + table.name() + "` DROP n");
    assertSucceeds(new Request(insert.formatted(2), table));
  }

  @Test
  void frequentPreparedReadIsItsOwnSentinel() throws SQLException {
    String columns = "a CHAR(1), b CHAR(1)";
    PlannedTable table = fixture.createTable("frequent", columns);
    fixture.executeDirectly("INSERT INTO frequent VALUES ('a', 'b')");
    Request read = new Request("SELECT a FROM frequent WHERE b IS NOT NULL", table).asPrepared();
    Request negation =
        new Request("SELECT a FROM frequent WHERE NOT LENGTH(a) = 2", table).asPrepared();
    Request text =
        new Request(
                "SELECT info FROM frequent, information_schema.processlist WHERE id = CONNECTION_ID()",
                table)
            .asPrepared();
    for (int count = 0; count < 20; count++) {
      assertThat(fixture.execute(read).getValues()).containsExactly("a");
      assertThat(fixture.execute(negation).getValues()).containsExactly("a");
      assertSucceeds(text);
    }
    assertThat(fixture.execute(text).toString()).contains("schemalog_guard");
    fixture.executeDirectly("ALTER TABLE frequent COMMENT 'equal columns'");
    for (int count = 0; count < 40; count++) {
      assertThat(fixture.execute(read).getValues()).containsExactly("a");
    }
    fixture.executeDirectly("ALTER TABLE frequent RENAME COLUMN a TO b, RENAME COLUMN b TO a");
    assertThat(fixture.execute(read).response())
        .isInstanceOf(QueryResponse.DefinitionDiffers.class);
  }

  @Test
  void argumentOfAnotherTypeIsNoSyntaxError() throws SQLException {
    PlannedTable table = fixture.createTable("typed", COLUMNS);
    fixture.executeDirectly("INSERT INTO typed VALUES (1, '7')");
    Request read = new Request("SELECT name FROM typed WHERE name = ?", table);
    byte[] string = {0, 1, (byte) FieldType.VAR_STRING, 0, 1, '7'};
    byte[] integer = {0, 1, (byte) FieldType.LONG, 0, 7, 0, 0, 0};
    for (int count = 1; count <= 60; count++) {
      read.arguments = count % 12 == 0 ? integer : string;
      assertThat(fixture.execute(read).getValues()).containsExactly("7");
    }
  }

  @Test
  void pinsYieldWhenMysqlHasNoPreparedStatementLeft() throws SQLException {
    List<Request> reads = new ArrayList<>();
    for (int index = 0; index < 12; index++) {
      PlannedTable table = fixture.createTable("scarce" + index, COLUMNS);
      reads.add(new Request("SELECT name FROM " + table.name(), table).asPrepared());
    }
    reads.subList(0, 6).forEach(MysqlExecutorTest::assertSucceeds);
    fixture.executeDirectly("SET GLOBAL max_prepared_stmt_count = 8");
    try {
      reads.forEach(MysqlExecutorTest::assertSucceeds);
    } finally {
      fixture.executeDirectly("SET GLOBAL max_prepared_stmt_count = DEFAULT");
    }
  }

  @Test
  void viewsAndOtherEnginesAreRefused() throws SQLException {
    PlannedTable table = fixture.createTable("unsafe", COLUMNS);
    fixture.executeDirectly("ALTER TABLE unsafe ENGINE = MyISAM", "CREATE VIEW shown AS SELECT 1");
    assertFails(new Request("INSERT INTO unsafe VALUES (1, 'a')", table), 1235);
    assertFails(new Request("SELECT * FROM shown", planTable("shown", COLUMNS)), 9001);
    assertThat(fixture.execute(new Request("SELECT 1", planTable("absent", COLUMNS))).response())
        .isInstanceOfSatisfying(
            QueryResponse.DefinitionDiffers.class,
            refusal -> assertThat(refusal.definition()).isNull());
  }

  @Test
  void placedWriteIsRefusedWhileATriggerCallsARoutine() throws SQLException {
    PlannedTable table = fixture.createTable("audited", COLUMNS);
    Request write = new Request("REPLACE INTO audited VALUES (1, 'a')", table).asPlacedWrite();
    fixture.executeDirectly(
        "CREATE TABLE audit (id INT)",
        "CREATE TRIGGER own BEFORE INSERT ON audited FOR EACH ROW SET NEW.name = UPPER(NEW.name)");
    assertSucceeds(write);
    fixture.executeDirectly(
        "CREATE PROCEDURE record_change() INSERT INTO audit VALUES (1)",
        "CREATE TRIGGER other AFTER INSERT ON audited FOR EACH ROW CALL record_change()");
    assertThat(fixture.execute(write).toString())
        .contains("the trigger other is not confined to one shard");
    assertThat(queryPrimary("SELECT COUNT(*) FROM orders.audit")).isEqualTo("0");
    assertSucceeds(new Request(write.sql, table));
    fixture.executeDirectly("DROP TRIGGER other");
    assertSucceeds(write);
  }

  @Test
  void settingsStayWithTheirClient() throws SQLException {
    PlannedTable table = fixture.createTable("strict", COLUMNS);
    String insert = "INSERT INTO strict VALUES (%d, REPEAT('x', 30))";
    assertSucceeds(new Request(insert.formatted(1), table).withSettings(setMode("")));
    assertFails(new Request(insert.formatted(2), table), 1406);
    long id = fixture.createId();
    assertFails(new Request(insert.formatted(2), table).inTransaction(id, true), 1406);
    assertSucceeds(
        new Request(insert.formatted(2), table).withSettings(setMode("")).inTransaction(id, false));
    assertThat(fixture.commit(id)).isInstanceOf(QueryResponse.Written.class);
    assertFails(new Request(insert.formatted(3), table), 1406);
    assertFails(new Request("SELECT 1").withSettings(setMode("NO_SUCH_MODE")), 1231);
    assertFails(new Request("SELECT 1").withSettings(setMode("ANSI")), 1235);
  }

  @Test
  void guardHoldsUnderAnsiQuotesAndAfterASavepoint() throws SQLException {
    PlannedTable table = fixture.createTable("saved", COLUMNS);
    ConnectionSettings ansi = setMode("ANSI", "ANSI_QUOTES", "PIPES_AS_CONCAT");
    long id = fixture.createId();
    Request read = new Request("SELECT name FROM \"saved\"", table).withSettings(ansi);
    assertSucceeds(new Request("SAVEPOINT s").withSettings(ansi).inTransaction(id, true));
    assertSucceeds(read.inTransaction(id, false));
    assertSucceeds(new Request("ROLLBACK TO s").withSettings(ansi).inTransaction(id, false));
    fixture.executeDirectly("ALTER TABLE saved ADD n INT");
    assertThat(fixture.execute(read).response())
        .isInstanceOf(QueryResponse.DefinitionDiffers.class);
    assertThat(fixture.commit(id)).isInstanceOf(QueryResponse.Written.class);
  }

  @Test
  void resultsOfAnySizeArriveWhole() throws SQLException {
    PlannedTable table = fixture.createTable("sized", "id INT PRIMARY KEY");
    fixture.executeDirectly("INSERT INTO sized VALUES (1), (2), (3)");
    // A payload of 0xFFFFFF bytes ends with an empty frame, and a longer row begins like an EOF.
    for (int length : new int[] {10, 300_000, 0xFFFFFF - 4, 1 << 24}) {
      Request read = new Request("SELECT REPEAT(id, " + length + ") FROM sized ORDER BY id", table);
      assertThat(fixture.execute(read).getValues().stream().map(String::hashCode))
          .isEqualTo(Stream.of("1", "2", "3").map(id -> id.repeat(length).hashCode()).toList());
    }
  }

  @Test
  void deadlockEndsTheTransactionAndADuplicateDoesNot() throws SQLException {
    PlannedTable table = fixture.createTable("locked", COLUMNS);
    long first = fixture.createId();
    long second = fixture.createId();
    String insert = "INSERT INTO locked VALUES (%d, 'a')";
    assertSucceeds(new Request(insert.formatted(1), table).inTransaction(first, true));
    assertSucceeds(new Request(insert.formatted(2), table).inTransaction(second, true));
    ExecutorReply duplicate =
        fixture.execute(new Request(insert.formatted(1), table).inTransaction(first, false));
    assertThat(duplicate.getErrorNumber()).isEqualTo(1062);
    assertThat(duplicate.isTransactionOpen()).isTrue();
    List<ExecutorReply> replies =
        Stream.of(
                fixture.send(new Request(insert.formatted(2), table).inTransaction(first, false)),
                fixture.send(new Request(insert.formatted(1), table).inTransaction(second, false)))
            .toList()
            .stream()
            .map(Call::await)
            .toList();
    assertThat(
            replies.stream().map(reply -> reply.getErrorNumber() + " " + reply.isTransactionOpen()))
        .containsExactlyInAnyOrder("0 true", "1213 false");
    assertThat(
            Stream.of(first, second).map(fixture::commit).map(Object::getClass).toList().toArray())
        .containsExactlyInAnyOrder(QueryResponse.Written.class, QueryResponse.RolledBack.class);
  }

  @Test
  void lockedTableLeavesConnectionsForOthersAndCancellationHasNoEffect() throws Exception {
    PlannedTable blocked = fixture.createTable("blocked", COLUMNS);
    PlannedTable free = fixture.createTable("free", COLUMNS);
    try (MysqlSession session = new MysqlSession(fixture.mysql.getPrimary())) {
      session.execute("LOCK TABLES orders.blocked WRITE");
      List<Call> calls =
          Stream.generate(() -> "INSERT INTO blocked VALUES (" + fixture.createId() + ", 'a')")
              .limit(200)
              .map(sql -> fixture.send(new Request(sql, blocked)))
              .toList();
      waitUntil(
          "SELECT COUNT(*) >= 16 FROM information_schema.processlist WHERE state LIKE '%metadata lock'");
      assertSucceeds(new Request("INSERT INTO free VALUES (1, 'a')", free));
      calls.forEach(call -> fixture.sendMessage(new QueryRequest.Cancel(call.id())));
      assertThat(calls)
          .allSatisfy(call -> assertThat(call.await().getErrorNumber()).isIn(1317, 9004));
    }
    assertThat(fixture.execute(new Request("SELECT name FROM blocked", blocked)).getValues())
        .isEmpty();
  }

  @Test
  void manyLockedTablesLeaveConnectionsForOthers() throws Exception {
    PlannedTable free = fixture.createTable("unlocked", COLUMNS);
    List<PlannedTable> tables = new ArrayList<>();
    for (int index = 0; index < 200; index++) {
      tables.add(fixture.createTable("locked" + index, COLUMNS));
    }
    List<Call> calls = new ArrayList<>();
    try (MysqlSession session = new MysqlSession(fixture.mysql.getPrimary())) {
      session.execute(
          tables.stream()
              .map(table -> "orders." + table.name() + " WRITE")
              .collect(Collectors.joining(", ", "LOCK TABLES ", "")));
      for (PlannedTable table : tables) {
        for (int count = 0; count < (calls.size() < 300 ? 16 : 2); count++) {
          calls.add(fixture.send(new Request("SELECT name FROM " + table.name(), table)));
        }
      }
      assertSucceeds(new Request("SELECT name FROM unlocked", free));
      assertSucceeds(new Request("INSERT INTO unlocked VALUES (1, 'a')", free));
    }
    assertThat(calls).allSatisfy(call -> assertThat(call.await().getErrorNumber()).isIn(0, 9004));
  }

  @Test
  void writesThatWaitForARowLockLeaveTheirTableToReads() throws Exception {
    PlannedTable table = fixture.createTable("hot", COLUMNS);
    fixture.executeDirectly("INSERT INTO hot VALUES (1, '0')");
    List<Call> calls;
    try (MysqlSession session = new MysqlSession(fixture.mysql.getPrimary())) {
      session.execute("BEGIN");
      session.execute("DELETE FROM orders.hot");
      calls =
          Stream.generate(() -> fixture.send(new Request("UPDATE hot SET name = name + 1", table)))
              .limit(40)
              .toList();
      assertThat(fixture.execute(new Request("SELECT name FROM hot", table)).getValues())
          .containsExactly("0");
    }
    assertThat(calls).allSatisfy(call -> assertThat(call.await().getErrorNumber()).isIn(0, 9004));
  }

  @Test
  void readOfALockedTableCanBeCancelled() throws Exception {
    Request read = new Request("SELECT name FROM stock", fixture.createTable("stock", COLUMNS));
    assertSucceeds(read);
    try (MysqlSession session = new MysqlSession(fixture.mysql.getPrimary())) {
      session.execute("LOCK TABLES orders.stock WRITE");
      Call call = fixture.send(read);
      String waiters = "FROM information_schema.processlist WHERE state LIKE '%metadata lock'";
      waitUntil("SELECT COUNT(*) = 1 " + waiters);
      fixture.sendMessage(new QueryRequest.Cancel(call.id()));
      assertThat(call.await().getErrorNumber()).isEqualTo(1317);
      waitUntil("SELECT COUNT(*) = 0 " + waiters);
    }
  }

  @Test
  void clientsThatDoNotReadStopMysqlAndLeaveTheirTableToOthers() throws Exception {
    PlannedTable table = fixture.createTable("wide", COLUMNS);
    fixture.executeDirectly("INSERT INTO wide VALUES (1, 'a')");
    Request large =
        new Request(
            "WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 1000)"
                + " SELECT REPEAT(name, 1000000) FROM n JOIN wide",
            table);
    fixture.grantsCredit = false;
    List<Call> calls = Stream.generate(() -> fixture.send(large)).limit(20).toList();
    try {
      waitUntil(
          "SELECT COUNT(*) = 20 FROM information_schema.processlist WHERE state = 'Sending to client'");
      assertThat(fixture.execute(new Request("SELECT name FROM wide", table)).getValues())
          .containsExactly("a");
      assertThat(calls).allSatisfy(call -> assertThat(call.content().size()).isLessThan(1 << 20));
    } finally {
      fixture.grantsCredit = true;
      calls.forEach(call -> fixture.sendMessage(new QueryRequest.Cancel(call.id())));
    }
    assertThat(calls).allSatisfy(call -> assertThat(call.await().getErrorNumber()).isEqualTo(1317));
  }

  @Test
  void replicaServesOnlyThePlannedVersion() throws Exception {
    PlannedTable before = fixture.createTable("lagging", COLUMNS);
    fixture.executeDirectly("INSERT INTO lagging VALUES (1, 'a')");
    fixture.mysql.waitForReplicas();
    List<LocalMysql> replicas = fixture.mysql.getReplicas();
    String primaryPort = Integer.toString(fixture.mysql.getPrimary().getPort());
    String sql = "SELECT CONCAT(@@port) FROM lagging";
    try (MysqlSession first = new MysqlSession(replicas.get(0));
        MysqlSession second = new MysqlSession(replicas.get(1))) {
      first.execute("LOCK INSTANCE FOR BACKUP");
      second.execute("LOCK INSTANCE FOR BACKUP");
      fixture.executeDirectly("ALTER TABLE lagging ADD n INT FIRST");
      assertThat(
              fixture
                  .execute(new Request(sql, planTable("lagging", "n INT, " + COLUMNS)).onReplica())
                  .getValues())
          .containsExactly(primaryPort);
      assertThat(fixture.execute(new Request(sql, before)).response())
          .isInstanceOf(QueryResponse.DefinitionDiffers.class);
    }
    fixture.mysql.waitForReplicas();
    Request read = new Request(sql, planTable("lagging", "n INT, " + COLUMNS)).onReplica();
    Deadline deadline = Deadline.after(Duration.ofMinutes(1));
    while (fixture.execute(read).getValues().contains(primaryPort)) {
      assertThat(deadline.hasPassed()).as("no replica serves the new version").isFalse();
    }
  }

  @Test
  void deposedPrimaryGivesNoAnswerAndTakesNoWrite() throws Exception {
    PlannedTable table = fixture.createTable("moved", COLUMNS);
    assertSucceeds(new Request("INSERT INTO moved VALUES (1, 'old')", table));
    long id = fixture.createId();
    assertSucceeds(
        new Request("INSERT INTO moved VALUES (2, 'open')", table).inTransaction(id, true));
    fixture.mysql.waitForReplicas();
    LocalMysql former = fixture.mysql.getPrimary();
    List<LocalMysql> replicas = fixture.mysql.getReplicas();
    replicas.get(1).execute("STOP REPLICA IO_THREAD");
    fixture.mysql.promote(replicas.get(0));
    fixture.executeDirectly("UPDATE moved SET name = 'new'");
    Request read = new Request("SELECT name FROM moved", table);
    List<Call> calls =
        List.of(fixture.send(read), fixture.send(new Request("DELETE FROM moved", table)));
    assertThat(calls)
        .allSatisfy(call ->
            assertThat(call.await().response()).isInstanceOf(QueryResponse.Unavailable.class));
    replicas.get(1).replicateFrom(replicas.get(0));
    assertThat(fixture.execute(read).getValues()).containsExactly("new");
    assertThat(fixture.commit(id)).isInstanceOf(QueryResponse.RolledBack.class);
    assertThat(fixture.mysql.rejoin(former).isEmpty()).as("no errant transaction").isTrue();
    fixture.mysql.waitForReplicas();
  }

  @Test
  void writeThatNoReplicaHasIsNotAcknowledged() throws Exception {
    PlannedTable table = fixture.createTable("unsaved", COLUMNS);
    fixture.mysql.waitForReplicas();
    for (LocalMysql replica : fixture.mysql.getReplicas()) {
      replica.execute("STOP REPLICA SQL_THREAD");
    }
    try {
      assertFails(new Request("INSERT INTO unsaved VALUES (1, 'a')", table), 9005);
    } finally {
      for (LocalMysql replica : fixture.mysql.getReplicas()) {
        replica.execute("START REPLICA SQL_THREAD");
      }
    }
    ReplicaSet.waitUntilExecuted(
        fixture.mysql.getReplicas().getFirst(),
        ReplicaSet.queryExecutedSet(fixture.mysql.getPrimary()));
    assertSucceeds(new Request("INSERT INTO unsaved VALUES (2, 'a')", table));
  }

  @Test
  void writeIsNotCommittedAfterItsLease() throws Exception {
    PlannedTable table = fixture.createTable("leased", COLUMNS);
    Request write = new Request("INSERT INTO leased VALUES (1, 'a')", table);
    try (MysqlSession session = new MysqlSession(fixture.mysql.getPrimary())) {
      session.execute("LOCK TABLES orders.leased WRITE");
      Call blocked = fixture.send(write);
      waitUntil(
          "SELECT COUNT(*) FROM information_schema.processlist WHERE state LIKE '%metadata lock'");
      fixture.sendMessage(new QueryRequest.CommitLease(Long.MIN_VALUE));
      assertThat(fixture.send(write).await().response()).isInstanceOf(QueryResponse.Clock.class);
      session.execute("UNLOCK TABLES");
      assertThat(blocked.await().response()).isInstanceOf(QueryResponse.Unavailable.class);
    } finally {
      fixture.sendMessage(new QueryRequest.CommitLease(Long.MAX_VALUE));
    }
    assertThat(queryPrimary("SELECT COUNT(*) FROM orders.leased FOR SHARE")).isEqualTo("0");
  }

  @Test
  void mysqlRollsBackTheTransactionOfAPausedExecutor() throws Exception {
    PlannedTable table = fixture.createTable("paused", COLUMNS);
    long id = fixture.createId();
    assertSucceeds(
        new Request("INSERT INTO paused VALUES (1, 'late')", table).inTransaction(id, true));
    fixture.setPaused(true);
    try {
      fixture.executeDirectly("INSERT INTO paused VALUES (1, 'direct')");
    } finally {
      fixture.setPaused(false);
    }
    assertThat(fixture.commit(id)).isNotInstanceOf(QueryResponse.Written.class);
    assertThat(fixture.execute(new Request("SELECT name FROM paused", table)).getValues())
        .containsExactly("direct");
  }

  @Test
  void commitWaitsUntilTheRouterKnowsItsConnection() throws Exception {
    PlannedTable table = fixture.createTable("announced", COLUMNS);
    CompletableFuture<?> approval = new CompletableFuture<>();
    fixture.announcedConnections = new CompletableFuture<>();
    fixture.commitApproval = approval;
    ExecutorFixture.Call call;
    try {
      call =
          fixture.send(
              new Request("INSERT INTO announced VALUES (1, CONNECTION_ID())", table)
                  .withSettings(setMode("NO_DIR_IN_CREATE")));
      assertThat(fixture.haveEnded(fixture.announcedConnections.get())).isFalse();
      fixture.sendMessage(new QueryRequest.Cancel(call.id()));
    } finally {
      approval.complete(null);
    }
    assertThat(call.await().response()).isInstanceOf(QueryResponse.Unavailable.class);
    assertThat(queryPrimary("SELECT COUNT(*) FROM orders.announced FOR SHARE")).isEqualTo("0");
  }

  @Test
  void connectionsHaveEndedOnlyIfTheirOwnServerHasNone() throws Exception {
    MysqlConnections connections;
    try (MysqlSession other = new MysqlSession(fixture.mysql.getPrimary())) {
      connections =
          new MysqlConnections(
              other.queryValue("SELECT @@server_uuid"),
              List.of(1L << 31, Long.valueOf(other.queryValue("SELECT CONNECTION_ID()"))));
      assertThat(fixture.haveEnded(connections)).isFalse();
    }
    waitUntil(
        "SELECT COUNT(*) = 0 FROM information_schema.processlist WHERE id = "
            + connections.ids().getLast());
    assertThat(fixture.haveEnded(connections)).isTrue();
    assertThat(fixture.haveEnded(new MysqlConnections("other", connections.ids()))).isFalse();
  }

  @Test
  void tablesOfThePrimaryArePinnedOnAReplicaAndStillGuarded() throws Exception {
    ConnectionSettings settings = setMode("NO_ZERO_DATE");
    List<Request> reads = new ArrayList<>();
    for (int index = 0; index < 16; index++) {
      PlannedTable table = fixture.createTable("warmed" + index, COLUMNS);
      reads.add(new Request("SELECT COUNT(*) FROM " + table.name(), table).withSettings(settings));
    }
    fixture.mysql.waitForReplicas();
    reads.forEach(MysqlExecutorTest::assertSucceeds);
    List<LocalMysql> replicas = fixture.mysql.getReplicas();
    try {
      for (LocalMysql replica : replicas) {
        replica.execute("SET GLOBAL log_output = 'TABLE', GLOBAL general_log = ON");
      }
      Deadline deadline = Deadline.after(Duration.ofMinutes(1));
      for (LocalMysql replica : replicas) {
        try (MysqlSession session = new MysqlSession(replica)) {
          while (session
              .queryRows(
                  "SELECT 1 FROM mysql.general_log WHERE argument = 'SHOW CREATE TABLE `warmed15`'")
              .isEmpty()) {
            assertThat(deadline.hasPassed()).as("a background pin of warmed15").isFalse();
            assertSucceeds(new Request("SELECT 1").withSettings(settings).onReplica());
            Futures.sleep(Duration.ofMillis(50));
          }
        }
      }
    } finally {
      for (LocalMysql replica : replicas) {
        replica.execute("SET GLOBAL general_log = OFF");
      }
    }
    fixture.executeDirectly("ALTER TABLE warmed15 ADD n INT");
    fixture.mysql.waitForReplicas();
    assertThat(fixture.execute(reads.getLast().onReplica()).response())
        .isInstanceOf(QueryResponse.DefinitionDiffers.class);
  }

  @Test
  void blockedBackgroundPinDoesNotBlockAStatementThatNeedsRoom() throws Exception {
    ConnectionSettings settings = setMode("NO_ZERO_IN_DATE");
    List<Request> reads = new ArrayList<>();
    for (int index = 0; index <= 24; index++) {
      PlannedTable table = fixture.createTable("queued" + index, COLUMNS);
      Request read = new Request("SELECT COUNT(*) FROM " + table.name(), table);
      reads.add(index < 16 ? read.withSettings(settings) : read);
    }
    reads.subList(16, 24).forEach(MysqlExecutorTest::assertSucceeds);
    reads.subList(0, 15).forEach(MysqlExecutorTest::assertSucceeds);
    // This discards the pin of queued0, which the first full batch then lacks.
    fixture.executeDirectly("RENAME TABLE queued0 TO unqueued");
    assertThat(fixture.execute(reads.getFirst()).response())
        .isInstanceOf(QueryResponse.DefinitionDiffers.class);
    fixture.executeDirectly("RENAME TABLE unqueued TO queued0");
    String waits =
        "SELECT COUNT(*) > 0 FROM information_schema.processlist WHERE state LIKE '%metadata lock'";
    try (ExecutorService threads = Executors.newCachedThreadPool();
        MysqlSession holder = new MysqlSession(fixture.mysql.getPrimary())) {
      holder.execute("BEGIN");
      holder.queryRows("SELECT * FROM orders.queued0");
      var _ =
          threads.submit(() -> {
            fixture.executeDirectly("DROP TABLE queued0");
            return null;
          });
      waitUntil(waits);
      assertSucceeds(reads.get(15));
      waitUntil(waits + " AND user = 'shop'");
      String preparedCount =
          holder.queryRows("SHOW GLOBAL STATUS LIKE 'Prepared_stmt_count'").getFirst().get(1);
      fixture.executeDirectly("SET GLOBAL max_prepared_stmt_count = " + preparedCount);
      assertSucceeds(reads.getLast());
    } finally {
      fixture.executeDirectly("SET GLOBAL max_prepared_stmt_count = DEFAULT");
    }
  }

  private static ConnectionSettings setMode(String mode, String... syntaxModes) {
    return new ConnectionSettings(
        "shop", false, List.of("sql_mode = '" + mode + "'"), Set.of(syntaxModes));
  }

  private static void assertSucceeds(Request request) {
    assertFails(request, 0);
  }

  private static void assertFails(Request request, int errorNumber) {
    ExecutorReply reply = fixture.execute(request);
    assertThat(reply.getErrorNumber()).as("%s: %s", request.sql, reply).isEqualTo(errorNumber);
  }

  private static String queryPrimary(String sql) throws SQLException {
    try (MysqlSession session = new MysqlSession(fixture.mysql.getPrimary())) {
      return session.queryValue(sql);
    }
  }

  private static void waitUntil(String conditionSql) throws SQLException {
    Deadline deadline = Deadline.after(Duration.ofMinutes(1));
    while (!queryPrimary(conditionSql).equals("1")) {
      assertThat(deadline.hasPassed()).as(conditionSql).isFalse();
      Futures.sleep(Duration.ofMillis(10));
    }
  }
}
