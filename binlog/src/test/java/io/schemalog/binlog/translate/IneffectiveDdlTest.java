package io.schemalog.binlog.translate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.binlog.source.SourceState;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** MySQL logs some DDL that has had no effect. */
@ExtendWith(MysqlExtension.class)
final class IneffectiveDdlTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE IF NOT EXISTS v LIKE t; DROP VIEW v; CREATE TABLE v (m INT); INSERT v VALUES (1)",
        "CREATE TABLE IF NOT EXISTS v LIKE plain; DROP VIEW v; CREATE TABLE v (m INT)",
        "CREATE TABLE other.u (n INT); CREATE TABLE IF NOT EXISTS v LIKE other.u; DROP VIEW v; CREATE TABLE v (m INT)",
        "CREATE TABLE IF NOT EXISTS v (n INT); DROP VIEW IF EXISTS absent, orders.v",
        "CREATE TABLE IF NOT EXISTS v (n INT) ENGINE = MyISAM; RENAME TABLE v TO w; CREATE TABLE v (m INT)",
        "CREATE TABLE IF NOT EXISTS v (n INT); RENAME TABLE v TO w; DROP VIEW w",
        "CREATE TABLE IF NOT EXISTS v (n INT, n INT); DROP TABLE IF EXISTS v; DROP VIEW v",
        "CREATE TABLE IF NOT EXISTS v (n INT, n INT); DROP DATABASE orders; CREATE DATABASE orders",
        "CREATE TABLE IF NOT EXISTS u (n INT) ENGINE = MyISAM; INSERT u VALUES (1); DROP TABLE IF EXISTS u; CREATE VIEW u AS SELECT 1",
        "CREATE TABLE IF NOT EXISTS u LIKE plain; ALTER TABLE u ADD m INT; DROP TABLE u; CREATE VIEW u AS SELECT 1",
        "SET default_storage_engine = MyISAM; CREATE TABLE IF NOT EXISTS u (n INT); INSERT u VALUES (1); DROP TABLE IF EXISTS u; CREATE VIEW u AS SELECT 1; DROP VIEW u",
        "SET default_storage_engine = MyISAM; CREATE TABLE IF NOT EXISTS u (n INT); RENAME TABLE u TO w, v TO u",
        "CREATE TABLE IF NOT EXISTS u SELECT 1 AS n; CREATE TABLE IF NOT EXISTS v SELECT 1 AS n",
        "CREATE TABLE IF NOT EXISTS t (m INT, FOREIGN KEY (m) REFERENCES absent (id)); CREATE TABLE IF NOT EXISTS t LIKE plain",
        "CREATE TEMPORARY TABLE u (m INT); CREATE TABLE IF NOT EXISTS t LIKE u; CREATE TABLE IF NOT EXISTS v LIKE u; DROP TABLE u",
        "DROP TABLE IF EXISTS v, absent; DROP VIEW IF EXISTS absent; OPTIMIZE TABLE v, absent; REPAIR TABLE v",
        "ALTER TABLE t; ALTER TABLE t RENAME t; ALTER TABLE t DISABLE KEYS; INSERT t VALUES (1)",
        "RENAME TABLE t TO u, v TO t; CREATE TABLE IF NOT EXISTS t LIKE u; RENAME TABLE t TO v, u TO t",
        "CREATE TABLE IF NOT EXISTS v (n INT) ENGINE = MyISAM; DROP TABLE IF EXISTS v; DROP VIEW v",
        "CREATE TABLE IF NOT EXISTS v LIKE plain; DROP DATABASE orders; CREATE DATABASE orders",
        "CREATE TABLE IF NOT EXISTS v (n INT); DROP TABLE IF EXISTS v; DROP VIEW v; CREATE TABLE v (m INT); INSERT v VALUES (1)",
        "CREATE TABLE IF NOT EXISTS v (n INT); DROP TABLE IF EXISTS v; CREATE OR REPLACE VIEW v AS SELECT 2",
        "SET default_storage_engine = MyISAM; CREATE TABLE IF NOT EXISTS u (n INT); DROP TABLE IF EXISTS u; CREATE OR REPLACE VIEW u AS SELECT 2",
        "CREATE SQL SECURITY INVOKER VIEW orders.`vi``ëw` AS SELECT x'ff'; RENAME TABLE v TO w, `vi``ëw` TO u; CREATE TABLE IF NOT EXISTS u LIKE plain; CREATE TABLE IF NOT EXISTS v LIKE plain; DROP TABLE IF EXISTS u, v",
        "CREATE VIEW other.u AS SELECT 1; DROP VIEW IF EXISTS other.v; CREATE TABLE IF NOT EXISTS u LIKE plain; CREATE TABLE IF NOT EXISTS v LIKE plain; DROP TABLE IF EXISTS u, v",
        "DROP VIEW v; CREATE TABLE IF NOT EXISTS v LIKE plain; DROP TABLE IF EXISTS v",
        "CREATE DATABASE IF NOT EXISTS orders COLLATE latin1_bin; CREATE TABLE u (s TEXT)"
      })
  void historyHasOnlyTheTablesOfMysql(String script, FollowedDatabase database) throws Exception {
    List<List<String>> histories = new ArrayList<>();
    for (boolean isLagging : new boolean[] {false, true}) {
      database.reset();
      database.execute(
          "CREATE TABLE t (n INT)",
          "CREATE TABLE plain (n INT) ENGINE = MyISAM",
          "CREATE VIEW v AS SELECT 1 AS n");
      database.attach();

      if (isLagging) {
        database.execute(script.split("; ", -1));
        database.check();
      } else {
        database.executeAndCheck(script.split("; ", -1));
      }
      histories.add(listChangedTables(database));
    }
    assertThat(histories.getLast()).isEqualTo(histories.getFirst());
  }

  @Test
  void recordedViewsSurviveAResume(FollowedDatabase database) throws Exception {
    database.reset();
    database.executeAndCheck("CREATE VIEW v AS SELECT 1");
    database.execute(
        "CREATE TABLE IF NOT EXISTS v (n INT) ENGINE = MyISAM", "DROP DATABASE orders");

    database.resume();
    database.check();

    assertThat(listChangedTables(database)).isEmpty();
  }

  @Test
  void viewsThatAnEarlierReleaseHasNotRecordedAreReadOrRefused(FollowedDatabase database)
      throws Exception {
    String[] skipped = {
      "CREATE TABLE IF NOT EXISTS v (n INT) ENGINE = MyISAM", "DROP TABLE IF EXISTS v"
    };
    database.reset();
    database.executeAndCheck("CREATE VIEW v AS SELECT 1");
    database.execute(
        "CREATE TABLE IF NOT EXISTS u (n INT) ENGINE = MEMORY", "DROP TABLE IF EXISTS u");
    resumeWithoutViews(database);
    database.execute(skipped);
    database.check();
    assertThat(listChangedTables(database)).containsExactly("Create u", "Drop u");

    database.execute(skipped);
    resumeWithoutViews(database);
    assertThatThrownBy(database::check).hasMessageContaining("'v' may have been a view");
  }

  private static void resumeWithoutViews(FollowedDatabase database) throws Exception {
    SourceState state = database.state;
    database.state =
        new SourceState(
            state.executed(),
            state.lastGtid(),
            state.lastCommitMicros(),
            state.partialRowCount(),
            state.context().withViewNames(null),
            state.anchors());
    database.resume();
  }

  private static List<String> listChangedTables(FollowedDatabase database) {
    return database.records.stream()
        .flatMap(record -> Stream.ofNullable(record.change()))
        .flatMap(change -> change.tables().stream())
        .map(table -> table.getClass().getSimpleName() + " " + table.name())
        .toList();
  }
}
