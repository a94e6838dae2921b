package io.schemalog.router.routing;

import static io.schemalog.router.routing.RoutingFixture.PRIMARY;
import static io.schemalog.router.routing.RoutingFixture.assertFailed;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.protocol.cluster.Settings;
import io.schemalog.protocol.control.ServerRole;
import io.schemalog.protocol.query.QueryResponse;
import io.schemalog.router.routing.shard.Outcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Statements that wait for primaries to confirm the router's views. */
class ViewRefreshTest {
  private static final int STATEMENT_COUNT = 1000;

  /** Includes the periodic confirmation of each view. */
  private static final int MAX_CONFIRMATION_COUNT = 16;

  private final RoutingFixture fixture = new RoutingFixture();
  private final ScriptedQueryServer first = fixture.getServer(0, 0);
  private final ScriptedQueryServer second = fixture.getServer(1, 0);

  @BeforeEach
  void delayConfirmations() {
    first.confirmationDelay = Duration.ofMillis(10);
    second.confirmationDelay = Duration.ofMillis(100);
  }

  @ParameterizedTest
  @CsvSource({
    "ALTER TABLE item DROP a, SELECT a FROM item, 0, UNKNOWN_COLUMN",
    "ALTER TABLE item DROP a, SELECT a FROM item, -1, UNKNOWN_COLUMN",
    "ALTER TABLE item RENAME COLUMN a TO b, SELECT a FROM item, 0, UNKNOWN_COLUMN",
    "DROP TABLE item, SELECT a FROM item, 0, NO_SUCH_TABLE",
    "DROP TABLE item, SELECT a FROM absent, -1, NO_SUCH_TABLE",
    "ALTER TABLE item ADD b INT, DELETE FROM item, -1, CROSS_SHARD_WRITE"
  })
  void sharesConfirmationsBetweenFailingStatements(
      String ddl, String sql, int shard, SqlError expected) {
    fixture.apply(0, ddl);
    int initialCount = countConfirmations();
    var outcomes =
        Stream.generate(() -> fixture.execute(new Target(shard, false), sql))
            .limit(STATEMENT_COUNT)
            .toList();
    fixture.loop.runFor(Duration.ofSeconds(1));

    outcomes.forEach(outcome -> assertFailed(outcome, expected));
    assertThat(countConfirmations() - initialCount).isLessThan(MAX_CONFIRMATION_COUNT);
  }

  @Test
  void boundsConfirmationsForManyTables() {
    int tableCount = 300;
    for (int table = 0; table < tableCount; table++) {
      String create = "CREATE TABLE t" + table + " (id INT PRIMARY KEY)";
      fixture.applySilently(0, create);
      fixture.applySilently(1, create);
      fixture.applySilently(0, "DROP TABLE t" + table);
    }
    fixture.loop.runFor(Duration.ofSeconds(5));
    int initialCount = second.confirmationCount;
    var outcomes =
        IntStream.range(0, tableCount)
            .mapToObj(table -> fixture.execute(PRIMARY, "SELECT id FROM t" + table))
            .toList();
    fixture.loop.runFor(Duration.ofSeconds(3));

    assertThat(outcomes)
        .extracting(outcome -> ((Outcome.Failed) outcome.getNow(null)).error().error())
        .contains(SqlError.NO_SUCH_TABLE)
        .isSubsetOf(SqlError.NO_SUCH_TABLE, SqlError.SCHEMA_MISMATCH);
    assertThat(second.confirmationCount - initialCount).isLessThan(tableCount / 3);
  }

  @Test
  void neverSharesARefreshThatBeganBeforeTheStatement() {
    List<SqlException> errors = new ArrayList<>();
    fixture.router.refreshViews(Target.DEFAULT, errors::add);
    fixture.loop.runFor(Duration.ofMillis(50));
    fixture.applySilently(0, "CREATE TABLE extra (id INT PRIMARY KEY)");
    List<Boolean> foundTable = new ArrayList<>();
    fixture.router.refreshViews(
        Target.DEFAULT, _ -> foundTable.add(fixture.router.findDefinition("extra") != null));
    fixture.loop.runFor(Duration.ofMillis(300));

    assertThat(errors).singleElement().isNull();
    assertThat(foundTable).containsExactly(true);
  }

  @ParameterizedTest
  @CsvSource({
    "SELECT id FROM extra, -1, NO_PRIMARY",
    "SELECT id FROM extra, 0, NO_PRIMARY",
    "SELECT b FROM item, 0, NO_PRIMARY",
    "SELECT a FROM item, 0, UNKNOWN_COLUMN"
  })
  void deniesOnlyARemovedNameWhileAShardHasNoView(String sql, int shard, SqlError expected) {
    RoutingFixture partial =
        new RoutingFixture(Settings.DEFAULTS, primary -> primary.role = ServerRole.RECOVERING);
    partial.apply(0, "ALTER TABLE item DROP a");
    var outcome = partial.execute(new Target(shard, false), sql);
    partial.loop.runFor(Duration.ofSeconds(1));

    assertFailed(outcome, expected);
  }

  @ParameterizedTest
  @CsvSource({"SELECT id FROM extra, -1, NO_SUCH_TABLE", "SELECT b FROM item, 0, UNKNOWN_COLUMN"})
  void deniesANewNameOnlyIfEveryShardAnswers(String sql, int shard, SqlError expected) {
    second.confirmationDelay = Duration.ofSeconds(2);
    var unconfirmed = fixture.execute(new Target(shard, false), sql);
    fixture.loop.runFor(Duration.ofSeconds(1));
    assertFailed(unconfirmed, SqlError.NO_PRIMARY);

    second.confirmationDelay = Duration.ZERO;
    fixture.loop.runFor(Duration.ofSeconds(5));
    var confirmed = fixture.execute(new Target(shard, false), sql);
    fixture.loop.runFor(Duration.ofSeconds(1));
    assertFailed(confirmed, expected);
  }

  @Test
  void neverDeniesATableThatASilentShardHasCreatedAgain() {
    fixture.apply(0, "DROP TABLE item");
    fixture.apply(1, "DROP TABLE item");
    second.confirmationDelay = Duration.ofMinutes(1);
    fixture.applySilently(1, "CREATE TABLE item (id INT PRIMARY KEY)");
    var outcomes =
        Stream.of(Target.DEFAULT, new Target(1, false))
            .map(target -> fixture.execute(target, "SELECT id FROM item"))
            .toList();
    fixture.loop.runFor(RoutingFixture.QUERY_TIMEOUT.multipliedBy(2));

    assertFailed(outcomes.getFirst(), SqlError.NO_PRIMARY);
    assertFailed(outcomes.getLast(), SqlError.OVERLOADED);
  }

  @Test
  void reportsAnExceptionAfterARefresh() {
    fixture.applySilently(0, "CREATE TABLE extra (id INT PRIMARY KEY)");
    fixture.applySilently(1, "CREATE TABLE extra (id INT PRIMARY KEY)");
    fixture.loop.failsStatements = true;
    var outcome = fixture.execute(Target.DEFAULT, "DELETE FROM extra WHERE id = 1");
    fixture.loop.runFor(Duration.ofSeconds(1));

    assertFailed(outcome, SqlError.INTERNAL_ERROR);
    // The fixture rejects a second outcome, which the call's deadline could cause.
    fixture.loop.runFor(RoutingFixture.QUERY_TIMEOUT);
  }

  @Test
  void reportsAnExceptionAfterThePreparationOfALargeStatement() {
    fixture.loop.failsStatements = true;

    assertFailed(
        fixture.execute(PRIMARY, "INSERT INTO item VALUES (1, 1)" + ", (1, 1)".repeat(3000)),
        SqlError.INTERNAL_ERROR);
  }

  @Test
  void reportsAnExceptionAfterReplanning() {
    long index = fixture.applySilently(0, "ALTER TABLE item ADD b INT");
    var outcome = fixture.execute(PRIMARY, "SELECT * FROM item");
    fixture.loop.failsStatements = true;
    first.respond(new QueryResponse.RouterBehind(first.takeExecute().correlationId(), index));

    assertFailed(outcome, SqlError.INTERNAL_ERROR);
  }

  private int countConfirmations() {
    return first.confirmationCount + second.confirmationCount;
  }
}
