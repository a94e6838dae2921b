package io.schemalog.router.routing;

import static io.schemalog.router.routing.RoutingFixture.PRIMARY;
import static io.schemalog.router.routing.RoutingFixture.assertColumns;
import static io.schemalog.router.routing.RoutingFixture.assertFailed;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.row.ShardHash;
import io.schemalog.protocol.control.ServerRole;
import io.schemalog.protocol.query.QueryRequest.Execute;
import io.schemalog.protocol.query.QueryResponse;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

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
    for (int count = 0; count <= PlannedCall.MAX_REPLAN_COUNT; count++) {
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
  void aFailedShardDoesNotWithholdAnErrorOfAnother() {
    fixture.getServer(1, 0).role = ServerRole.RECOVERING;
    var outcome = fixture.execute(Target.DEFAULT, "SELECT * FROM absent");
    fixture.loop.runFor(Duration.ofSeconds(1));
    assertFailed(outcome, SqlError.NO_SUCH_TABLE);
  }

  @Test
  void aRowIsNeverRoutedByAnotherShardsKey() {
    fixture.apply(1, "DROP TABLE item");
    fixture.apply(1, "CREATE TABLE item (id INT, a INT PRIMARY KEY)");
    long key =
        IntStream.iterate(1, next -> next + 1)
            .filter(next -> ShardHash.computeShard((long) next, ColumnType.INT, 2) == 1)
            .findFirst()
            .orElseThrow();
    assertFailed(
        fixture.execute(Target.DEFAULT, "INSERT INTO item (id, a) VALUES (" + key + ", 1)"),
        SqlError.SCHEMA_MISMATCH);
    assertThat(fixture.getServer(1, 0).requests).isEmpty();
  }
}
