package io.schemalog.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.protocol.query.QueryResponse;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The check for lost updates, after a transaction has read more rows than it records one by one.
 */
final class LargeReadConflictTest {
  private final ServerFixture server =
      ServerFixture.startPrimary(
          "CREATE TABLE item (id INT PRIMARY KEY, position INT, quantity INT, KEY (position))",
          "CREATE TABLE purchase (id INT PRIMARY KEY)");
  private final RouterFixture reader = new RouterFixture(server);
  private final RouterFixture writer = new RouterFixture(server);

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "COUNT(*) FROM purchase; 5000; ; false",
        "SUM(quantity) FROM item; 5000; ; true",
        "SUM(quantity) FROM item; 5000; quantity; false",
        "SUM(quantity) FROM item; 5000; position; true",
        "SUM(quantity) FROM item WHERE id < 5000; 5000; ; false",
        "quantity FROM item ORDER BY id DESC LIMIT 5000; 1001; ; true",
        "quantity FROM item ORDER BY id DESC LIMIT 5000; 500; ; false",
        "SUM(quantity) FROM item WHERE position < -1000; 1001; ; true",
        "SUM(quantity) FROM item WHERE position < -1000; 500; ; false"
      })
  void conflictsOnlyForAStaleValueThatWasRead(
      String selection, int id, String lockedColumn, boolean expectsConflict) {
    writer.insertRows("item", 6000, "%1$d, -%1$d, 0");
    writer.insertRows("purchase", 6000, "%1$d");
    reader.begin().queryRows("SELECT " + selection);
    writer.write("UPDATE item SET quantity = 1 WHERE id = " + id);
    if (lockedColumn != null) {
      reader.queryRows("SELECT %s FROM item WHERE id = %d FOR UPDATE".formatted(lockedColumn, id));
    }

    assertThat(reader.call("UPDATE item SET quantity = 2 WHERE id = " + id))
        .isInstanceOf(
            expectsConflict ? QueryResponse.RolledBack.class : QueryResponse.Written.class);
  }

  @Test
  void lookupBeyondTheLimitStillPreventsALostUpdate() {
    writer.insertRows("item", 1, "%1$d, 0, 0");
    reader.begin();
    for (int id = 0; id < 17_000; id++) {
      reader.queryRows("SELECT id FROM purchase WHERE id = " + id);
    }
    reader.queryRows("SELECT quantity FROM item WHERE id = 1");
    writer.write("UPDATE item SET quantity = 1");

    assertThat(reader.call("UPDATE item SET quantity = 2"))
        .isInstanceOf(QueryResponse.RolledBack.class);
  }

  @ParameterizedTest
  @CsvSource({"quantity, false, false", "position, false, true", "quantity, true, true"})
  void largeLockingReadRefreshesItsLastRow(
      String lockedColumn, boolean readsAgain, boolean expectsConflict) {
    writer.insertRows("item", 6000, "%1$d, -%1$d, 0");
    reader.begin().queryRows("SELECT SUM(quantity) FROM item");
    reader.queryRows("SELECT MAX(quantity) FROM item");
    writer.write("UPDATE item SET quantity = 1 WHERE id = 6000");
    reader.queryRows("SELECT %s FROM item FOR UPDATE".formatted(lockedColumn));
    if (readsAgain) {
      reader.queryRows("SELECT SUM(quantity) FROM item");
    }

    assertThat(reader.call("UPDATE item SET quantity = 2 WHERE id = 6000"))
        .isInstanceOf(
            expectsConflict ? QueryResponse.RolledBack.class : QueryResponse.Written.class);
  }

  @Test
  void lockingReadAfterAnAbortedSnapshotRollsBackOnlyItsTransaction() {
    server.applyDdl("CREATE TABLE document (id INT PRIMARY KEY, revision INT, body MEDIUMTEXT)");
    writer.insertRows("item", 6000, "%1$d, -%1$d, 0");
    for (int id = 0; id < 120; id++) {
      writer.write("INSERT INTO document VALUES (%d, 0, '%s')".formatted(id, "x".repeat(100_000)));
    }
    reader.begin().queryRows("SELECT SUM(quantity) FROM item WHERE position < -1000");
    for (int revision = 1; revision <= 3; revision++) {
      new RouterFixture(server).begin().queryRows("SELECT id FROM purchase");
      for (int id = 0; id < 120; id++) {
        writer.write("UPDATE document SET revision = %d WHERE id = %d".formatted(revision, id));
      }
    }

    assertThat(reader.call("SELECT quantity FROM item WHERE id = 1 FOR UPDATE"))
        .isInstanceOf(QueryResponse.RolledBack.class);
    assertThat(writer.call("UPDATE item SET quantity = 1 WHERE id = 1"))
        .isInstanceOf(QueryResponse.Written.class);
  }
}
