package io.schemalog.router.routing;

import static io.schemalog.router.routing.RoutingFixture.PRIMARY;
import static io.schemalog.router.routing.RoutingFixture.assertColumns;
import static io.schemalog.router.routing.RoutingFixture.assertFailed;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.row.ShardHash;
import io.schemalog.protocol.cluster.Settings;
import io.schemalog.protocol.control.ServerRole;
import io.schemalog.protocol.query.QueryRequest.Execute;
import io.schemalog.protocol.query.QueryResponse;
import io.schemalog.router.routing.shard.ShardCall;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The router's side of the guard, with notifications withheld. */
class ReplanningTest {
  private final RoutingFixture fixture = new RoutingFixture();
  private final ScriptedQueryServer primary = fixture.getServer(0, 0);

  @Test
  void aRouterThatIsBehindCatchesUpAndReplans() {
    long index = fixture.applySilently(0, "ALTER TABLE item ADD b INT AFTER id");
    var outcome = fixture.execute(PRIMARY, "SELECT * FROM item");
    Execute stale = primary.takeExecute();
    assertThat(stale.viewSchemaIndex()).isLessThan(index);
    primary.respond(new QueryResponse.RouterBehind(stale.correlationId(), index));

    Execute replanned = primary.takeExecute();
    assertThat(replanned.viewSchemaIndex()).isEqualTo(index);
    assertThat(replanned.fingerprint())
        .isEqualTo(primary.history.findCurrent("item").fingerprint());
    primary.respondWithNoRows(replanned);
    assertColumns(outcome, "id", "b", "a");
  }

  @Test
  void replanningIsBounded() {
    var outcome = fixture.execute(PRIMARY, "SELECT * FROM item");
    for (int count = 0; count <= ShardCall.MAX_REPLAN_COUNT; count++) {
      long index = fixture.applySilently(0, "ALTER TABLE item ADD c" + count + " INT");
      primary.respond(new QueryResponse.RouterBehind(primary.takeExecute().correlationId(), index));
    }
    assertFailed(outcome, SqlError.SCHEMA_MISMATCH);
  }

  @Test
  void anUnknownColumnIsConfirmedWithThePrimary() {
    fixture.applySilently(0, "ALTER TABLE item ADD b INT");
    var outcome = fixture.execute(PRIMARY, "SELECT b FROM item");
    primary.respondWithNoRows(primary.takeExecute());
    assertColumns(outcome, "b");
    assertFailed(fixture.execute(PRIMARY, "SELECT c FROM item"), SqlError.UNKNOWN_COLUMN);
  }

  @Test
  void whatOnlyAnotherShardHasIsRetryableEvenBeforeItsNotification() {
    fixture.applySilently(1, "ALTER TABLE item ADD b INT");
    assertFailed(fixture.execute(PRIMARY, "SELECT b FROM item"), SqlError.SCHEMA_MISMATCH);
    fixture.applySilently(1, "CREATE TABLE extra (id INT PRIMARY KEY)");
    assertFailed(fixture.execute(Target.DEFAULT, "SELECT * FROM extra"), SqlError.SCHEMA_MISMATCH);
  }

  @Test
  void aDroppedTableIsPendingAgainOnceAnotherShardRecreatesIt() {
    fixture.apply(0, "DROP TABLE item");
    assertFailed(fixture.execute(PRIMARY, "SELECT * FROM item"), SqlError.NO_SUCH_TABLE);
    fixture.apply(1, "DROP TABLE item");
    fixture.apply(1, "CREATE TABLE item (id INT PRIMARY KEY, a INT)");
    assertFailed(fixture.execute(PRIMARY, "SELECT * FROM item"), SqlError.SCHEMA_MISMATCH);
  }

  @Test
  void aColumnOfAnEarlierTableIsPendingAgain() {
    for (int shard = 0; shard < 2; shard++) {
      fixture.apply(shard, "DROP TABLE item");
      fixture.apply(shard, "CREATE TABLE item (id INT PRIMARY KEY)");
    }
    fixture.apply(1, "ALTER TABLE item ADD a INT");
    assertFailed(fixture.execute(PRIMARY, "SELECT a FROM item"), SqlError.SCHEMA_MISMATCH);

    fixture.apply(0, "ALTER TABLE item ADD a INT");
    fixture.apply(0, "ALTER TABLE item DROP a");
    assertFailed(fixture.execute(PRIMARY, "SELECT a FROM item"), SqlError.UNKNOWN_COLUMN);
  }

  @Test
  void aFailedShardDoesNotWithholdAnErrorOfAnother() {
    fixture.apply(0, "ALTER TABLE item DROP a");
    fixture.getServer(1, 0).role = ServerRole.RECOVERING;
    var dropped = fixture.execute(PRIMARY, "SELECT a FROM item");
    var outcome = fixture.execute(Target.DEFAULT, "SELECT * FROM absent");
    fixture.loop.runFor(Duration.ofSeconds(1));
    assertFailed(dropped, SqlError.UNKNOWN_COLUMN);
    assertFailed(outcome, SqlError.NO_PRIMARY);
  }

  @Test
  void aRowIsNeverRoutedByAnotherShardsKey() {
    fixture.apply(1, "DROP TABLE item");
    fixture.apply(1, "CREATE TABLE item (id INT, a INT PRIMARY KEY)");

    assertFailed(
        fixture.execute(Target.DEFAULT, "INSERT INTO item (id, a) VALUES (" + findKey(1) + ", 1)"),
        SqlError.SCHEMA_MISMATCH);
    assertThat(fixture.getServer(1, 0).requests).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE item SET a = 1 WHERE %s = %d",
        "INSERT INTO item (%s, a) VALUES (%d, 1)",
        "SELECT a FROM item WHERE %s = %d"
      })
  void eachShardTakesItsOwnNameOfARenamedShardingColumn(String template) {
    fixture.apply(0, "ALTER TABLE item RENAME COLUMN id TO code");

    assertThat(fixture.execute(Target.DEFAULT, template.formatted("id", findKey(1)))).isNotDone();
    fixture.getServer(1, 0).takeExecute();
    assertThat(fixture.execute(Target.DEFAULT, template.formatted("code", findKey(0)))).isNotDone();
    primary.takeExecute();
    assertFailed(
        fixture.execute(Target.DEFAULT, template.formatted("id", findKey(0))),
        SqlError.SCHEMA_MISMATCH);
    assertFailed(
        fixture.execute(Target.DEFAULT, template.formatted("code", findKey(1))),
        SqlError.SCHEMA_MISMATCH);
  }

  @Test
  void aWriteByAShardingColumnWhoseNameWasSwappedIsRetryable() {
    fixture.apply(0, "ALTER TABLE item RENAME COLUMN id TO a, RENAME COLUMN a TO id");

    assertFailed(
        fixture.execute(Target.DEFAULT, "DELETE FROM item WHERE id = " + findKey(1)),
        SqlError.SCHEMA_MISMATCH);
  }

  @Test
  void aNameMeansOneColumnOnAllShardsOfATransaction() {
    RoutingFixture multi = new RoutingFixture(Settings.DEFAULTS.with("transaction_mode", "multi"));
    multi.apply(0, "ALTER TABLE item ADD b INT");
    multi.apply(1, "ALTER TABLE item ADD b INT");
    multi.apply(1, "ALTER TABLE item DROP a, RENAME COLUMN b TO a");
    Transaction transaction = multi.router.beginTransaction(/* isReadCommitted= */ false);
    multi.execute(PRIMARY, transaction, "SELECT a FROM item FOR UPDATE");
    multi.getServer(0, 0).respondWithNoRows(multi.getServer(0, 0).takeExecute());

    multi.execute(new Target(1, false), transaction, "SELECT id FROM item");
    multi.getServer(1, 0).respondWithNoRows(multi.getServer(1, 0).takeExecute());
    assertFailed(
        multi.execute(new Target(1, false), transaction, "UPDATE item SET a = 400"),
        SqlError.SCHEMA_MISMATCH);
    assertThat(transaction.isEnded()).isTrue();
  }

  private static long findKey(int shard) {
    return IntStream.iterate(1, next -> next + 1)
        .filter(next -> ShardHash.computeShard((long) next, ColumnType.INT, 2) == shard)
        .findFirst()
        .orElseThrow();
  }
}
