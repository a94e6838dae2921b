package io.schemalog.router.routing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.identity.TableLineages;
import io.schemalog.catalog.placement.Placement;
import io.schemalog.catalog.placement.PlacementRule;
import io.schemalog.catalog.placement.ShardFunction;
import io.schemalog.mysql.query.GuardFingerprint;
import io.schemalog.mysql.query.StatementPayload;
import io.schemalog.mysql.server.CharacterSet;
import io.schemalog.mysql.wire.Marker;
import io.schemalog.mysql.wire.PacketWriter;
import io.schemalog.protocol.query.MysqlConnections;
import io.schemalog.protocol.query.PlannedTable;
import io.schemalog.protocol.query.QueryRequest;
import io.schemalog.protocol.query.QueryResponse;
import io.schemalog.protocol.query.ReadMode;
import io.schemalog.protocol.query.TableProvenance;
import io.schemalog.router.forwarding.ForwardedSql;
import io.schemalog.router.forwarding.ForwardingParser;
import io.schemalog.router.forwarding.PlacementRouter;
import io.schemalog.router.routing.mysql.ForwardedCommit;
import io.schemalog.router.routing.mysql.ForwardedQuery;
import io.schemalog.router.routing.mysql.ForwardedStatement;
import io.schemalog.router.routing.shard.Outcome;
import io.schemalog.router.routing.shard.ShardClient;
import io.schemalog.sql.parser.SqlDialect;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Statements for MySQL, against scripted executors. The executor of shard N is its member N. */
class ForwardingTest {
  private static final String READ = "SELECT * FROM item WHERE id = 1";
  private static final String WRITE = "UPDATE item SET a = a + 1 WHERE id = 1";
  private static final byte[] OK = {7, 0, 0, 1, 0, 0, 0, 2, 0, 0, 0};

  private final RoutingFixture fixture = new RoutingFixture();
  private final ScriptedQueryServer executor = fixture.getServer(1, 1);
  private final ScriptedQueryServer nextExecutor = fixture.getServer(1, 2);
  private final PlacementRouter placement =
      new PlacementRouter(
          "orders",
          new Placement(
              List.of(
                  new Placement.Entry(
                      List.of("*"), new PlacementRule.ByColumn("id", new ShardFunction.Modulo()))),
              2),
          fixture.router.getContext().view());

  @Test
  void statementsMoveToTheMembersBesideTheMysqlServers() {
    announcePrimaryBesideNextExecutor();
    forward(WRITE);
    complete(nextExecutor, false);
    for (int member : new int[] {1, 0, 1}) {
      forward(READ, new Target(1, /* replica= */ true), null);
      complete(fixture.getServer(1, member), false);
    }
  }

  @Test
  void replicaReadsAvoidTheMemberThatOwesResponses() {
    announcePrimaryBesideNextExecutor();
    Target replica = new Target(1, /* replica= */ true);
    forward(READ, replica, null);
    executor.takeExecute();
    for (int count = 0; count < 3; count++) {
      forward(READ, replica, null);
      complete(fixture.getServer(1, 0), false);
    }
  }

  @Test
  void silentMemberBesideThePrimaryGetsNoWrite() {
    nextExecutor.silent = true;
    announcePrimaryBesideNextExecutor();
    for (int count = 0; count < 3; count++) {
      Reply reply = forward(WRITE);
      complete(executor, false);
      assertThat(reply.isComplete).isTrue();
      fixture.loop.runFor(Duration.ofSeconds(1));
    }
  }

  @Test
  void lostWriteIsUnknownAndNeverRepeated() {
    Reply reply = forward(WRITE);
    executor.takeExecute();
    executor.closeQueryConnection();
    fixture.loop.runFor(Duration.ofSeconds(30));
    assertThat(reply.getError()).isEqualTo(SqlError.OUTCOME_UNKNOWN);
    assertThat(countExecutes()).isZero();
  }

  @Test
  void lostWriteIsReportedOnlyWhenMysqlCanNoLongerCommitIt() {
    Reply reply = forward(WRITE);
    executor.takeExecute();
    executor.respond(
        new QueryResponse.CommitConnections(0, new MysqlConnections("a", List.of(7L))));
    fixture.loop.runFor(Duration.ofSeconds(30));
    Duration remainingLease = Duration.ofNanos(executor.leaseEndNanos - executor.readClockNanos());
    assertThat(remainingLease).isPositive();
    executor.closeQueryConnection();
    fixture.loop.runFor(remainingLease.plus(QueryRequest.CommitLease.MYSQL_IDLE_TIMEOUT));
    assertThat(reply.failure).isNull();
    fixture.loop.runFor(Duration.ofSeconds(1));
    assertThat(reply.getError()).isEqualTo(SqlError.OUTCOME_UNKNOWN);
  }

  @Test
  void lostWriteIsReportedOnceMysqlHasEndedItsExecutorsConnections() {
    Reply reply = forward(WRITE);
    executor.takeExecute();
    for (long id : List.of(7L, 8L)) {
      executor.respond(
          new QueryResponse.CommitConnections(0, new MysqlConnections("a", List.of(id))));
      executor.takeRequest(QueryRequest.AllowCommits.class);
    }
    executor.closeQueryConnection();
    var check = nextExecutor.takeRequest(QueryRequest.CheckConnections.class);
    assertThat(check.connections().ids()).containsExactlyInAnyOrder(7L, 8L);
    nextExecutor.respond(new QueryResponse.ConnectionsChecked(check.correlationId(), false));
    assertThat(reply.failure).isNull();
    ScriptedQueryServer lastExecutor = fixture.getServer(1, 0);
    check = lastExecutor.takeRequest(QueryRequest.CheckConnections.class);
    lastExecutor.respond(new QueryResponse.ConnectionsChecked(check.correlationId(), true));
    assertThat(reply.getError()).isEqualTo(SqlError.OUTCOME_UNKNOWN);
    assertThat(countExecutes()).isZero();
  }

  @Test
  void writeOnASilentExecutorIsUnknownAndNeverRepeated() {
    executor.silent = true;
    Reply reply = forward(WRITE);
    executor.takeExecute();
    fixture.loop.runFor(RoutingFixture.QUERY_TIMEOUT.plusSeconds(1));
    assertThat(reply.getError()).isEqualTo(SqlError.OUTCOME_UNKNOWN);
    assertThat(countExecutes()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void readMovesToAnotherExecutor(boolean isSilent) {
    executor.silent = isSilent;
    Reply reply = forward(READ);
    executor.takeExecute();
    if (!isSilent) {
      executor.closeQueryConnection();
    }
    fixture.loop.runFor(Duration.ofSeconds(2));
    complete(nextExecutor, false);
    assertThat(reply.isComplete).isTrue();
  }

  @Test
  void statementOutlastsQueryTimeoutAndTheShardsLeader() {
    Reply reply = forward(WRITE);
    fixture.getServer(1, 2).promote(2);
    fixture.loop.runFor(RoutingFixture.QUERY_TIMEOUT.multipliedBy(5));
    complete(executor, false);
    assertThat(reply.isComplete).isTrue();
    assertThat(countExecutes()).isZero();
  }

  @Test
  void writeWaitsUntilAnExecutorHasAPrimary() {
    Reply reply = forward(WRITE);
    for (int member : List.of(1, 2, 0)) {
      ScriptedQueryServer server = fixture.getServer(1, member);
      server.respond(
          new QueryResponse.Unavailable(server.takeExecute().correlationId(), "no primary"));
    }
    fixture.loop.runFor(ShardClient.TICK.multipliedBy(2));
    complete(executor, false);
    assertThat(reply.isComplete).isTrue();
  }

  @Test
  void executorThatIsUnavailableGetsNoFurtherWrite() {
    var _ = forward(WRITE);
    executor.respond(
        new QueryResponse.Unavailable(executor.takeExecute().correlationId(), "stopping"));
    complete(nextExecutor, false);
    var _ = forward(WRITE);
    complete(nextExecutor, false);
    assertThat(executor.requests).isEmpty();
  }

  @Test
  void chunksGetCreditWhenConsumedAndAreNotRepeated() {
    Reply reply = forward(READ);
    long correlationId = executor.takeExecute().correlationId();
    executor.respond(new QueryResponse.Chunk(correlationId, new byte[100]));
    assertThat(executor.requests).isEmpty();
    reply.consumers.getFirst().run();
    assertThat(executor.takeRequest(QueryRequest.Credit.class))
        .isEqualTo(new QueryRequest.Credit(correlationId, 100));
    executor.closeQueryConnection();
    fixture.loop.runFor(Duration.ofSeconds(1));
    assertThat(reply.getError()).isEqualTo(SqlError.NO_PRIMARY);
    assertThat(countExecutes()).isZero();
  }

  @Test
  void replansOnAnUnsavedDefinitionWithoutMovingTheView() {
    TableDefinition saved = fixture.router.findDefinition("item");
    TableDefinition found = define("(extra INT, id INT PRIMARY KEY, a INT)");
    Target shard = new Target(1, false);
    Reply reply = forward(WRITE, shard, null);
    refuse(found);
    assertThat(complete(executor, false).fingerprint()).isEqualTo(GuardFingerprint.compute(found));
    assertThat(reply.isComplete).isTrue();

    var _ = forward(READ, shard, null);
    assertThat(complete(executor, false).fingerprint()).isEqualTo(GuardFingerprint.compute(found));
    assertThat(fixture.router.listDefinitions("item", Target.DEFAULT)).containsExactly(saved);
  }

  @Test
  void placedStatementRunsOnAPendingVersionWithoutMovingTheView() {
    TableDefinition saved = fixture.router.findDefinition("item");
    TableDefinition pending = define("(id INT PRIMARY KEY, a INT, extra INT)");
    TableProvenance provenance =
        TableProvenance.of(TableLineages.EMPTY.getIdentity("item"), List.of());
    Reply reply = forward(WRITE);
    assertThat(refuse(pending).tables().getFirst().version()).isNull();
    QueryRequest.Execute inquiry = executor.takeExecute();
    assertThat(inquiry.tables().getFirst().version()).isEqualTo(PlannedTable.ABSENT);
    executor.respond(
        new QueryResponse.DefinitionDiffers(inquiry.correlationId(), "item", pending, provenance));
    assertThat(complete(executor, false).tables().getFirst().version())
        .isEqualTo(provenance.computeVersion(pending));
    assertThat(reply.isComplete).isTrue();
    assertThat(fixture.router.listDefinitions("item", Target.DEFAULT)).containsExactly(saved);
  }

  @Test
  void placedStatementWithoutAPendingVersionWaitsUntilTheChangeIsSaved() {
    Reply reply = forward(WRITE);
    refuse(define("(id INT PRIMARY KEY, a INT, extra INT)"));
    refuse(define("(id INT PRIMARY KEY, a INT, extra INT)"));
    assertThat(countExecutes()).isZero();
    fixture.apply(1, "ALTER TABLE item ADD extra INT");
    TableDefinition saved = executor.history.catalog().find("item");
    fixture.loop.runFor(ShardClient.TICK.multipliedBy(3));
    assertThat(complete(executor, false).fingerprint()).isEqualTo(GuardFingerprint.compute(saved));
    assertThat(reply.isComplete).isTrue();
  }

  @Test
  void executorThatKeepsLackingAVersionIsReplaced() {
    TableDefinition pending = define("(id INT PRIMARY KEY, a INT, extra INT)");
    Reply reply = forward(READ);
    while (reply.failure == null
        && nextExecutor.requests.stream().noneMatch(QueryRequest.Execute.class::isInstance)) {
      if (countExecutes() > 0) {
        refuse(pending);
      }
      fixture.loop.runFor(ShardClient.TICK);
    }
    var _ = complete(nextExecutor, false);
    assertThat(reply.isComplete).isTrue();
  }

  @Test
  void doubtedNamesNeedAVersionOnlyWhileItIsUnknown() {
    Reply reply = forward(READ);
    QueryRequest.Execute first = executor.takeExecute();
    assertThat(first.viewSchemaIndex()).isPositive();
    executor.respond(new QueryResponse.VersionRequired(first.correlationId(), "item"));
    QueryRequest.Execute inquiry = refuse(executor.history.catalog().find("item"));
    assertThat(inquiry.tables().getFirst().version()).isEqualTo(PlannedTable.ABSENT);
    fixture.loop.runFor(ShardClient.TICK.multipliedBy(3));
    assertThat(complete(executor, false).tables().getFirst().version()).isNull();
    assertThat(reply.isComplete).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void prepareLeavesAShardThatIsUnavailableOrSilent(boolean isSilent) {
    ScriptedQueryServer other = fixture.getServer(0, 0);
    Reply first = describe();
    boolean isOnOther = other.requests.stream().anyMatch(QueryRequest.Execute.class::isInstance);
    ScriptedQueryServer failed = isOnOther ? other : executor;
    ScriptedQueryServer healthy = isOnOther ? executor : other;
    long id = failed.takeExecute().correlationId();
    if (!isSilent) {
      failed.respond(new QueryResponse.Unavailable(id, "no primary"));
    }
    fixture.loop.runFor(Duration.ofMillis(isSilent ? 600 : 0));
    var _ = complete(healthy, false);
    assertThat(first.isComplete).isTrue();

    for (int count = 0; count < 2; count++) {
      Reply later = describe();
      var _ = complete(healthy, false);
      assertThat(later.isComplete).isTrue();
    }
  }

  @Test
  void outdatedPendingVersionRefusesNoStatement() {
    TableDefinition reordered = define("(a INT, id INT PRIMARY KEY)");
    TableProvenance provenance =
        TableProvenance.of(TableLineages.EMPTY.getIdentity("item"), List.of());
    var _ = forward(READ);
    executor.respond(
        new QueryResponse.DefinitionDiffers(
            executor.takeExecute().correlationId(), "item", reordered, provenance));
    var _ = complete(executor, false);
    // The shard has changed the table back before the view had the first change.
    Reply reply = forward("INSERT INTO item VALUES (1, 2)");
    assertThat(complete(executor, false).tables().getFirst().version()).isNull();
    assertThat(reply.isComplete).isTrue();
  }

  @Test
  void positionalInsertIsNotPlacedByAnotherColumn() {
    Reply reply = forward("INSERT INTO item VALUES (1, 2)");
    fixture.apply(1, "ALTER TABLE item MODIFY a INT FIRST");
    refuse(executor.history.catalog().find("item"));
    assertThat(reply.getError()).isEqualTo(SqlError.SCHEMA_MISMATCH);
    assertThat(countExecutes()).isZero();
  }

  @Test
  void unsavedSwapOfTheShardingColumnsNameIsNeverPlannedOn() {
    TableDefinition swapped = define("(a INT PRIMARY KEY, id INT)");
    Reply reply = forward(READ);
    while (reply.failure == null) {
      if (countExecutes() > 0) {
        assertThat(refuse(swapped).tables().getFirst())
            .matches(table ->
                !table.fingerprint().equals(GuardFingerprint.compute(swapped))
                    || PlannedTable.ABSENT.equals(table.version()));
      }
      fixture.loop.runFor(Duration.ofMillis(30));
    }
    assertThat(reply.getError()).isEqualTo(SqlError.SCHEMA_MISMATCH);
  }

  @Test
  void shardsThatDisagreeOnTheShardingColumnsNameGiveARetryableError() {
    fixture.apply(0, "ALTER TABLE item RENAME COLUMN id TO number");
    assertThat(forward(READ).getError()).isEqualTo(SqlError.SCHEMA_MISMATCH);
  }

  @Test
  void replicaWithAnotherDefinitionYieldsToThePrimary() {
    var _ = forward(READ, new Target(Target.ALL_SHARDS, true), null);
    QueryRequest.Execute first = refuse(define("(id INT PRIMARY KEY, b INT)"));
    QueryRequest.Execute second = executor.takeExecute();
    assertThat(List.of(first.readMode(), second.readMode()))
        .containsExactly(ReadMode.REPLICA, ReadMode.READ_INDEX);
    assertThat(second.tables()).isEqualTo(first.tables());
  }

  @Test
  void transactionReadsOtherShardsButWritesToOne() {
    Transaction transaction = fixture.router.beginForwardedTransaction();
    var _ = forward(WRITE, Target.DEFAULT, transaction);
    assertThat(complete(executor, true).beginsTransaction()).isTrue();
    Reply read = forward("SELECT a FROM item WHERE id = 2", Target.DEFAULT, transaction);
    // The table is now on two shards, so the router first reads its version on both.
    TableProvenance provenance =
        TableProvenance.of(TableLineages.EMPTY.getIdentity("item"), List.of());
    for (ScriptedQueryServer server : List.of(executor, fixture.getServer(0, 0))) {
      server.respond(
          new QueryResponse.DefinitionDiffers(
              server.takeExecute().correlationId(),
              "item",
              fixture.router.getContext().findTable(0, "item"),
              provenance));
    }
    fixture.getServer(0, 0).takeRequest(QueryRequest.Rollback.class);
    assertThat(complete(executor, true).tables().getFirst().version()).isNotNull();
    assertThat(complete(fixture.getServer(0, 0), true).tables().getFirst().version()).isNotNull();
    assertThat(read.failure).isNull();
    assertThat(read.isComplete).isFalse();
    complete(fixture.getServer(0, 0), true);
    assertThat(read.isComplete).isTrue();
    assertThat(forward("DELETE FROM item WHERE id = 2", Target.DEFAULT, transaction).getError())
        .isEqualTo(SqlError.CROSS_SHARD_WRITE);

    CompletableFuture<Outcome> commit = new CompletableFuture<>();
    ForwardedCommit.commit(fixture.router, transaction, commit::complete);
    fixture.getServer(0, 0).takeRequest(QueryRequest.Rollback.class);
    executor.takeRequest(QueryRequest.Commit.class);
    executor.closeQueryConnection();
    fixture.loop.runFor(Duration.ofSeconds(30));
    RoutingFixture.assertFailed(commit, SqlError.OUTCOME_UNKNOWN);
    assertThat(executor.requests).isEmpty();
    assertThat(nextExecutor.requests).isEmpty();
  }

  @Test
  void transactionEndsWithItsExecutorsConnection() {
    Transaction transaction = fixture.router.beginForwardedTransaction();
    var _ = forward(WRITE, Target.DEFAULT, transaction);
    complete(executor, true);
    executor.closeQueryConnection();
    fixture.loop.runFor(Duration.ofSeconds(1));
    assertThat(forward(WRITE, Target.DEFAULT, transaction).getError())
        .isEqualTo(SqlError.NO_PRIMARY);
    assertThat(transaction.isEnded()).isTrue();
    assertThat(countExecutes()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {1213, 1053})
  void onlyAnErrorThatMeansARollbackEndsATransactionUnchanged(int errorNumber) {
    Transaction transaction = fixture.router.beginForwardedTransaction();
    var _ = forward(WRITE, Target.DEFAULT, transaction);
    complete(executor, true);
    Reply reply = forward(WRITE, Target.DEFAULT, transaction);
    PacketWriter error =
        new PacketWriter().beginPacket().writeInt1(Marker.ERROR).writeInt2(errorNumber);
    error.endPacket();
    executor.respond(
        new QueryResponse.LastChunk(
            executor.takeExecute().correlationId(), error.toByteArray(), false));

    assertThat(transaction.isEnded()).isTrue();
    assertThat(reply.isComplete).isEqualTo(errorNumber == 1213);
    if (!reply.isComplete) {
      assertThat(reply.getError()).isEqualTo(SqlError.NO_PRIMARY);
    }
  }

  /** The other links are idle during the statement that brings the announcement. */
  private void announcePrimaryBesideNextExecutor() {
    forward(READ);
    fixture.loop.runFor(Duration.ofSeconds(2));
    executor.respond(new QueryResponse.Colocation(0, 0b100, 0b011));
    complete(executor, false);
  }

  private Reply forward(String sql) {
    return forward(sql, Target.DEFAULT, null);
  }

  private Reply describe() {
    return forward(READ, Target.DEFAULT, null, StatementPayload.Kind.DESCRIBE);
  }

  private Reply forward(String text, Target target, Transaction transaction) {
    return forward(text, target, transaction, StatementPayload.Kind.READ);
  }

  private Reply forward(
      String text, Target target, Transaction transaction, StatementPayload.Kind readKind) {
    byte[] bytes = text.getBytes(UTF_8);
    ForwardedSql sql =
        (ForwardedSql)
            new ForwardingParser("orders", SqlDialect.DEFAULT, CharacterSet.UTF8MB4, false)
                .parseStatement(bytes);
    StatementPayload.Kind kind =
        sql.getKind().isWrite() ? StatementPayload.Kind.PLACED_WRITE : readKind;
    Reply reply = new Reply();
    ForwardedStatement.forward(
        fixture.router,
        placement,
        new ForwardedQuery(
            sql, new Object[0], new byte[0], new StatementPayload(kind, bytes, null)),
        new QueryOptions(target, transaction, false, 0),
        reply);
    fixture.loop.runFor(Duration.ZERO);
    return reply;
  }

  private static QueryRequest.Execute complete(
      ScriptedQueryServer server, boolean isTransactionOpen) {
    QueryRequest.Execute request = server.takeExecute();
    server.respond(new QueryResponse.LastChunk(request.correlationId(), OK, isTransactionOpen));
    return request;
  }

  private QueryRequest.Execute refuse(TableDefinition found) {
    ScriptedQueryServer server =
        IntStream.range(0, 3)
            .mapToObj(member -> fixture.getServer(1, member))
            .filter(
                member -> member.requests.stream().anyMatch(QueryRequest.Execute.class::isInstance))
            .findFirst()
            .orElseThrow();
    QueryRequest.Execute request = server.takeExecute();
    server.respond(
        new QueryResponse.DefinitionDiffers(request.correlationId(), "item", found, null));
    return request;
  }

  private long countExecutes() {
    return IntStream.range(0, 6)
        .mapToObj(index -> fixture.getServer(index / 3, index % 3))
        .flatMap(server -> server.requests.stream())
        .filter(QueryRequest.Execute.class::isInstance)
        .count();
  }

  /** Returns a definition without lineage, as an executor reads it from MySQL. */
  private static TableDefinition define(String columns) {
    RoutingFixture scratch = new RoutingFixture();
    scratch.applySilently(0, "CREATE TABLE found " + columns);
    return scratch.getServer(0, 0).history.catalog().find("found");
  }

  private static final class Reply implements ForwardedQuery.Receiver {
    final List<Runnable> consumers = new ArrayList<>();
    boolean isComplete;
    SqlException failure;

    SqlError getError() {
      assertThat(failure).isNotNull();
      return failure.error();
    }

    @Override
    public void onChunk(byte[] content, Runnable onConsumed) {
      consumers.add(onConsumed);
    }

    @Override
    public void onLastChunk(byte[] content) {
      isComplete = true;
    }

    @Override
    public void onFailure(SqlException error) {
      failure = error;
    }
  }
}
