package io.schemalog.router.routing;

import static io.schemalog.router.routing.RoutingFixture.assertFailed;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.identity.KnownRenames;
import io.schemalog.catalog.identity.TableIdentity;
import io.schemalog.protocol.cluster.Settings;
import io.schemalog.protocol.query.QueryRequest;
import io.schemalog.protocol.query.QueryResponse;
import io.schemalog.router.routing.shard.Outcome;
import io.schemalog.router.routing.standin.CommitCall;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Writes that span both shards, in transaction mode {@code multi}. */
class MultiShardWriteTest {
  private static final String UPDATE = "UPDATE item SET a = 1";
  private static final String SWAP = "RENAME COLUMN a TO b, RENAME COLUMN b TO a";
  private final SqlException duplicate = new SqlException(SqlError.DUPLICATE_ENTRY, "duplicate");
  private final SqlException conflict = new SqlException(SqlError.CONFLICT, "deadlock");

  private final RoutingFixture fixture =
      new RoutingFixture(Settings.DEFAULTS.with("transaction_mode", "multi"));
  private final ScriptedQueryServer first = fixture.getServer(0, 0);
  private final ScriptedQueryServer second = fixture.getServer(1, 0);
  private final Transaction transaction =
      fixture.router.beginTransaction(/* isReadCommitted= */ false);

  @BeforeEach
  void addColumn() {
    fixture.apply(0, "ALTER TABLE item ADD b INT");
    fixture.apply(1, "ALTER TABLE item ADD b INT");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "0;" + SWAP,
        "1;" + SWAP,
        "0; RENAME COLUMN a TO c, ADD a INT",
        "1; RENAME COLUMN a TO c, ADD a INT",
        "0; DROP a, RENAME COLUMN b TO a",
        "1; DROP a, RENAME COLUMN b TO a"
      })
  void refusesANameOfDifferentColumnsBeforeAnyShardRunsIt(int shard, String clauses) {
    fixture.apply(shard, "ALTER TABLE item " + clauses);

    assertFailed(fixture.execute(Target.DEFAULT, UPDATE), SqlError.SCHEMA_MISMATCH);
    assertFailed(
        fixture.execute(Target.DEFAULT, "DELETE FROM item WHERE a = 1"), SqlError.SCHEMA_MISMATCH);
    assertFailed(fixture.execute(Target.DEFAULT, transaction, UPDATE), SqlError.SCHEMA_MISMATCH);
    assertThat(first.requests).isEmpty();
    assertThat(second.requests).isEmpty();
  }

  @Test
  void doesNotReplanAPartForAnotherColumn() {
    long index = fixture.applySilently(1, "ALTER TABLE item " + SWAP);
    var outcome = fixture.execute(Target.DEFAULT, UPDATE);
    first.respondWithWritten(1);
    second.respond(new QueryResponse.RouterBehind(second.takeExecute().correlationId(), index));

    assertThat(second.requests).isEmpty();
    assertFailed(outcome, SqlError.PARTIAL_FAILURE);
  }

  @Test
  void runsOnNoShardUntilAllHaveTheColumn() {
    fixture.apply(0, "ALTER TABLE item ADD c INT");
    assertFailed(
        fixture.execute(Target.DEFAULT, "UPDATE item SET c = 1"), SqlError.SCHEMA_MISMATCH);
    assertThat(first.requests).isEmpty();

    fixture.applySilently(1, "ALTER TABLE item ADD c INT");
    var outcome = fixture.execute(Target.DEFAULT, "UPDATE item SET c = 1");
    first.respondWithWritten(1);
    second.respondWithWritten(2);
    assertThat(((Outcome.Written) outcome.getNow(null)).affectedRows()).isEqualTo(3);
  }

  @Test
  void keepsTheTransactionOpenAfterAnErrorThatIsNotRetryable() {
    var outcome = fixture.execute(Target.DEFAULT, transaction, UPDATE);
    first.respondWithWritten(1);
    second.respond(new QueryResponse.Failed(second.takeExecute().correlationId(), duplicate));

    assertFailed(outcome, SqlError.PARTIAL_FAILURE);
    assertThat(transaction.isEnded()).isFalse();
    assertThat(first.requests).isEmpty();
  }

  @Test
  void reportsTheRollbackOfOneBranchAsRetryable() {
    var outcome = fixture.execute(Target.DEFAULT, transaction, UPDATE);
    first.respondWithWritten(1);
    second.respond(new QueryResponse.RolledBack(second.takeExecute().correlationId(), conflict));

    assertFailed(outcome, SqlError.CONFLICT);
    assertThat(transaction.isEnded()).isTrue();
    first.takeRequest(QueryRequest.Rollback.class);
  }

  @ParameterizedTest
  @CsvSource({"0, DUPLICATE_ENTRY", "1, PARTIAL_FAILURE"})
  void reportsAPartialWriteOnlyIfARowWasAffected(long affectedRows, SqlError expected) {
    var outcome = fixture.execute(Target.DEFAULT, UPDATE);
    first.respondWithWritten(affectedRows);
    second.respond(new QueryResponse.Failed(second.takeExecute().correlationId(), duplicate));

    assertFailed(outcome, expected);
  }

  @ParameterizedTest
  @CsvSource({"0, CONFLICT", "1, PARTIAL_FAILURE"})
  void reportsAPartialCommitOnlyIfARowWasAffected(long affectedRows, SqlError expected) {
    fixture.execute(Target.DEFAULT, transaction, UPDATE);
    first.respondWithWritten(affectedRows);
    second.respondWithWritten(1);
    CompletableFuture<Outcome> outcome = new CompletableFuture<>();
    CommitCall.commit(fixture.router, transaction, outcome::complete);
    first.respond(new QueryResponse.Written(takeCommitId(first), 0, 0));
    second.respond(new QueryResponse.RolledBack(takeCommitId(second), conflict));

    assertFailed(outcome, expected);
  }

  @Test
  void reportsNoPartialWriteForRowsThatOnlyMatched() {
    var outcome = fixture.execute(Target.DEFAULT, UPDATE);
    first.respond(new QueryResponse.Written(first.takeExecute().correlationId(), 3, 0, true));
    second.respond(new QueryResponse.Failed(second.takeExecute().correlationId(), duplicate));
    assertFailed(outcome, SqlError.DUPLICATE_ENTRY);
  }

  @Test
  void refusesASwappedTableBeforeAnyShardRunsIt() {
    first.identity = createIdentity(1);
    second.identity = createIdentity(2, 1);

    assertFailed(fixture.execute(Target.DEFAULT, UPDATE), SqlError.SCHEMA_MISMATCH);
    assertThat(first.requests).isEmpty();

    fixture.execute(new Target(0, false), transaction, UPDATE);
    first.respondWithWritten(1);
    assertFailed(
        fixture.execute(new Target(1, false), transaction, UPDATE), SqlError.SCHEMA_MISMATCH);
    assertThat(second.requests).isEmpty();
  }

  @Test
  void renameOfAnotherTableCanCompleteASwap() {
    first.identity = createIdentity(1);
    second.identity = createIdentity(2);
    fixture.apply(1, "CREATE TABLE hold LIKE item");
    fixture.execute(Target.DEFAULT, UPDATE);
    first.respondWithWritten(1);
    second.respondWithWritten(1);

    second.identity = createIdentity(2, 1);
    fixture.apply(1, "RENAME TABLE hold TO spare");

    assertFailed(fixture.execute(Target.DEFAULT, UPDATE), SqlError.SCHEMA_MISMATCH);
  }

  private static TableIdentity createIdentity(long rolloutKey, long... partnerKeys) {
    return new TableIdentity(
        new TableIdentity.Origin(rolloutKey, List.of(), rolloutKey),
        Arrays.stream(partnerKeys)
            .mapToObj(
                key -> new TableIdentity.Partner(0, new TableIdentity.Origin(key, List.of(), key)))
            .toList(),
        List.of(),
        KnownRenames.NONE,
        0);
  }

  private static long takeCommitId(ScriptedQueryServer server) {
    return server.takeRequest(QueryRequest.Commit.class).correlationId();
  }
}
