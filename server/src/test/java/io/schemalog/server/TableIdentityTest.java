package io.schemalog.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.protocol.query.TableIdentity;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two shards on which separate rollouts have created the same tables. */
final class TableIdentityTest {
  private static final String SWAP = "RENAME TABLE live TO swap, shadow TO live, swap TO shadow";

  private final ServerFixture first = ServerFixture.startPrimary();
  private final ServerFixture second = ServerFixture.startPrimary();

  @BeforeEach
  void createTables() {
    for (String table : new String[] {"live", "shadow"}) {
      applyDdl(first, "CREATE TABLE " + table + " (id INT PRIMARY KEY)", "first");
      applyDdl(second, "CREATE TABLE " + table + " (id INT PRIMARY KEY)", "second");
    }
  }

  @Test
  void tablesConflictOnlyWhileOneShardHasSwappedThem() {
    assertThat(hasConflict("live")).isFalse();

    applyDdl(first, SWAP, "swap");
    assertThat(hasConflict("live")).isTrue();
    assertThat(hasConflict("shadow")).isTrue();

    applyDdl(second, SWAP, "later");
    assertThat(hasConflict("live")).isFalse();
    assertThat(hasConflict("shadow")).isFalse();

    applyDdl(first, "DROP TABLE shadow", "reload");
    assertThat(hasConflict("live")).isFalse();
    applyDdl(first, "CREATE TABLE shadow (id INT PRIMARY KEY)", "reload");
    assertThat(hasConflict("live")).isFalse();
  }

  @Test
  void replacementOfASwappedTableIsNoSwap() {
    applyDdl(first, SWAP, "swap");
    applyDdl(second, SWAP, "swap");

    applyDdl(first, "RENAME TABLE live TO archive", "rotation");
    applyDdl(first, "CREATE TABLE live LIKE archive", "rotation");

    assertThat(hasConflict("live")).isFalse();
  }

  @Test
  void replacementOfACutOverTableKeepsItsIdentity() {
    for (ServerFixture server : List.of(first, second)) {
      String rolloutId = server.equals(first) ? "third" : "fourth";
      applyDdl(server, "CREATE TABLE copy LIKE live", rolloutId);
      applyDdl(server, "RENAME TABLE live TO old, copy TO live", rolloutId);
      applyDdl(server, "RENAME TABLE live TO archive", rolloutId);
      applyDdl(server, "CREATE TABLE live LIKE archive", rolloutId);
    }

    applyDdl(first, SWAP, "swap");

    assertThat(hasConflict("live")).isTrue();
  }

  private boolean hasConflict(String table) {
    TableIdentity identity = first.state.getTableIdentities().findIdentity(table);
    return identity.conflictsWith(second.state.getTableIdentities().findIdentity(table));
  }

  private static void applyDdl(ServerFixture server, String ddl, String rolloutId) {
    server.await(server.submitChange(server.resolveDdl(ddl, rolloutId), 0));
  }
}
