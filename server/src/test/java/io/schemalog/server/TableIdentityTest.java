package io.schemalog.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.catalog.identity.TableIdentity;
import io.schemalog.protocol.control.ControlRequest;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

  @Test
  void eachSwapOfAReloadCycleConflicts() {
    for (int cycle = 0; cycle < 4; cycle++) {
      reloadShadow(first, "first" + cycle);
      assertThat(hasConflict("live")).isFalse();
      applyDdl(first, SWAP, "swap" + cycle);
      assertThat(hasConflict("live")).isTrue();

      reloadShadow(second, "second" + cycle);
      assertThat(hasConflict("live")).isTrue();
      assertThat(hasConflict("shadow")).isTrue();
      applyDdl(second, SWAP, "swap" + cycle);
      assertThat(hasConflict("live")).isFalse();
      assertThat(hasConflict("shadow")).isFalse();
    }
  }

  @Test
  void undoneReloadOnOneShardChangesNoIdentity() {
    applyDdlToBoth(SWAP, null);
    reloadShadow(first, null);
    applyDdl(first, SWAP, null);
    applyDdl(first, SWAP, null);

    for (int cycle = 0; cycle < 3; cycle++) {
      checkCommonReload(null);
    }
  }

  @Test
  void commonRolloutIdentifiesTablesAfterAnExtraReloadOnOneShard() {
    applyDdlToBoth(SWAP, "swap");
    reloadShadow(first, "extra");
    applyDdl(first, SWAP, "extra");

    for (int cycle = 0; cycle < 3; cycle++) {
      reloadShadow(first, "reload" + cycle);
      reloadShadow(second, "reload" + cycle);
      applyDdlToBoth(SWAP, "swap" + cycle);
      assertThat(hasConflict("live")).isFalse();
    }
  }

  @Test
  void tablesThatOneRolloutCreatedUnderOneNameDiffer() {
    checkCommonReload("migration");
    checkCommonReload("migration");
  }

  @Test
  void replacementWithoutARolloutIsNoSwap() {
    applyDdlToBoth("CREATE TABLE event LIKE live", null);
    applyDdlToBoth("RENAME TABLE event TO swap, shadow TO event, swap TO shadow", "swap");

    applyDdl(first, "RENAME TABLE event TO archive", null);
    applyDdl(first, "CREATE TABLE event LIKE archive", null);

    assertThat(hasConflict("event")).isFalse();
  }

  @Test
  void newTableConflictsWithOneWhoseCreationIsEvicted() {
    evictHistory(first);
    evictHistory(second);
    reloadShadow(first, "reload");
    reloadShadow(second, "reload");

    applyDdl(first, SWAP, "swap");
    assertThat(hasConflict("live")).isTrue();
    assertThat(hasConflict("shadow")).isTrue();

    applyDdl(second, SWAP, "swap");
    assertThat(hasConflict("live")).isFalse();
    assertThat(hasConflict("shadow")).isFalse();
  }

  @Test
  void swapOfTablesWhoseCreationsAreEvictedConflicts() throws IOException {
    evictHistory(first);
    evictHistory(second);
    applyDdl(first, SWAP, "swap");
    assertThat(hasConflict("live")).isTrue();

    evictHistory(first);
    ServerFixture restarted =
        ServerFixture.restoreReplica(first.writeCheckpoint(), first.state.getAppliedPosition());
    for (String table : List.of("live", "shadow")) {
      assertThat(restarted.state.getLineages().getIdentity(table))
          .isEqualTo(first.state.getLineages().getIdentity(table));
      assertThat(hasConflict(table)).isTrue();
    }
  }

  @Test
  void firstSwapConflictsAfterOnlineCopiesOnOneShard() {
    for (String table : List.of("live", "shadow")) {
      applyDdl(second, "CREATE TABLE _%s_gho LIKE %1$s".formatted(table), null);
      applyDdl(second, "RENAME TABLE %s TO _%1$s_del, _%1$s_gho TO %1$s".formatted(table), null);
      assertThat(hasConflict(table)).isFalse();
    }
    applyDdl(first, SWAP, null);
    assertThat(hasConflict("live")).isTrue();
    applyDdl(second, SWAP, null);
    assertThat(hasConflict("live")).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"0, live shadow", "1, live", "2, shadow"})
  void eachSwapConflictsAfterOnlineCopiesOnOneShard(int earlierSwapCount, String copiedTables) {
    for (int count = 0; count < earlierSwapCount; count++) {
      applyDdlToBoth("RENAME TABLE live TO previous, shadow TO live", null);
      applyDdlToBoth("RENAME TABLE previous TO shadow", null);
    }
    for (String table : copiedTables.split(" ", -1)) {
      applyDdl(second, "CREATE TABLE _%s_gho LIKE %1$s".formatted(table), null);
      applyDdl(second, "RENAME TABLE %s TO _%1$s_del, _%1$s_gho TO %1$s".formatted(table), null);
      applyDdl(second, "DROP TABLE _%s_del".formatted(table), null);
    }
    for (int cycle = 0; cycle < 4; cycle++) {
      assertThat(List.of("live", "shadow")).as("cycle %d", cycle).noneMatch(this::hasConflict);
      applyDdl(first, SWAP, null);
      assertThat(List.of("live", "shadow")).as("cycle %d", cycle).allMatch(this::hasConflict);
      applyDdl(second, SWAP, null);
    }
  }

  @Test
  void repeatedSwapOfTablesWithUnrelatedOriginsConflicts() {
    for (String table : List.of("live", "shadow")) {
      applyDdl(second, "CREATE TABLE %s_new LIKE %1$s".formatted(table), null);
      applyDdl(second, "DROP TABLE " + table, null);
      applyDdl(second, "RENAME TABLE %s_new TO %1$s".formatted(table), null);
    }
    applyDdlToBoth(SWAP, null);

    applyDdl(first, SWAP, null);

    assertThat(List.of("live", "shadow")).allMatch(this::hasConflict);
  }

  @Test
  void swapThatOneShardHasEvictedIsNoConflict() {
    applyDdlToBoth(SWAP, "swap");

    evictHistory(second);

    assertThat(hasConflict("live")).isFalse();
    assertThat(hasConflict("shadow")).isFalse();
  }

  @Test
  void evictedRolloutThatCreatedAndSwappedIsNoConflict() {
    reloadShadow(first, "reload");
    applyDdl(first, SWAP, "reload");
    evictHistory(first);

    second.log.proposalMillis = first.log.proposalMillis;
    reloadShadow(second, "reload");
    applyDdl(second, SWAP, "reload");

    assertThat(hasConflict("live")).isFalse();
  }

  @Test
  void swapIsDetectedAfterThousandsOfVersions() {
    for (int cycle = 0; cycle < 1500; cycle++) {
      applyDdl(first, SWAP, null);
      if (cycle % 101 == 0) {
        assertThat(hasConflict("live")).as("cycle %d", cycle).isTrue();
      }
      applyDdl(second, SWAP, null);
      applyDdlToBoth("TRUNCATE shadow", null);
    }
    assertThat(hasConflict("live")).isFalse();
  }

  private static void evictHistory(ServerFixture server) {
    server.log.proposalMillis += 1000;
    for (int count = 0; count < 50; count++) {
      applyDdl(
          server,
          "CREATE TABLE padding (id INT /* " + "x".repeat(50_000) + " */ PRIMARY KEY)",
          null);
      applyDdl(server, "DROP TABLE padding", null);
      server.call(new ControlRequest.Prune(server.state.getAppliedPosition()));
    }
    assertThat(server.state.getTimeline().findLastEvicted()).isNotNull();
    server.log.proposalMillis += 1000;
  }

  private void checkCommonReload(String rolloutId) {
    reloadShadow(first, rolloutId);
    reloadShadow(second, rolloutId);
    applyDdl(first, SWAP, rolloutId);
    assertThat(hasConflict("live")).isTrue();
    applyDdl(second, SWAP, rolloutId);
    assertThat(hasConflict("live")).isFalse();
  }

  private static void reloadShadow(ServerFixture server, String rolloutId) {
    applyDdl(server, "DROP TABLE shadow", rolloutId);
    applyDdl(server, "CREATE TABLE shadow LIKE live", rolloutId);
  }

  private void applyDdlToBoth(String ddl, String rolloutId) {
    applyDdl(first, ddl, rolloutId);
    applyDdl(second, ddl, rolloutId);
  }

  private boolean hasConflict(String table) {
    TableIdentity identity = first.state.getLineages().getIdentity(table);
    return identity.conflictsWith(second.state.getLineages().getIdentity(table));
  }

  private static void applyDdl(ServerFixture server, String ddl, String rolloutId) {
    server.await(server.submitChange(server.resolveDdl(ddl, rolloutId), 0));
  }
}
