package io.schemalog.binlog.translate;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The server is asked about a statement when it has executed later ones. */
@ExtendWith(MysqlExtension.class)
final class LaggingDdlTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE explicit ADD KEY wide (n, m); RENAME TABLE explicit TO u",
        "ALTER TABLE explicit ADD KEY wide (n, m); ALTER TABLE explicit RENAME KEY k TO j",
        "ALTER TABLE explicit ADD KEY wide (n, m); ALTER TABLE explicit RENAME COLUMN n TO o",
        "ALTER TABLE explicit ADD KEY wide (n, m); DROP INDEX wide ON explicit",
        "ALTER TABLE explicit ADD KEY wide (n, m); ALTER TABLE explicit RENAME KEY k TO j; DROP INDEX j ON explicit",
        "ALTER TABLE implicit ADD KEY wide (n, m); RENAME TABLE implicit TO u",
        "ALTER TABLE dropped ADD KEY wide (n, m)",
        "ALTER TABLE dropped ADD KEY (n, m)",
        "CREATE TABLE other.t (n INT); CREATE TABLE t LIKE other.t; ALTER TABLE t ADD m INT UNIQUE",
        "CREATE TABLE other.t (n INT KEY); CREATE TABLE u (n INT, FOREIGN KEY (n) REFERENCES other.t (n)); RENAME TABLE other.t TO t",
        "CREATE TABLE other.t (n INT) PARTITION BY HASH (n); CREATE TABLE t LIKE other.t; ALTER TABLE t REMOVE PARTITIONING",
        "ALTER TABLE implicit ADD KEY (n, m); ALTER TABLE implicit RENAME KEY n TO j, RENAME COLUMN n TO o",
        "ALTER TABLE implicit ADD KEY wide (m, n); ALTER TABLE implicit DROP m",
        "ALTER TABLE explicit ADD CONSTRAINT a FOREIGN KEY (n) REFERENCES p (id); ALTER TABLE implicit ADD CONSTRAINT b FOREIGN KEY (n) REFERENCES p (id)",
        "CREATE TABLE other.t (n INT); CREATE TABLE t LIKE other.t; INSERT t VALUES (1); ALTER TABLE t ADD m INT, ADD KEY k (n), RENAME u",
        "ALTER TABLE dropped ADD KEY n (n, m)",
        "ALTER TABLE dropped ADD KEY wide (n, m); ALTER TABLE dropped ADD KEY n (n)",
        "SET default_storage_engine = MyISAM; CREATE TABLE t (n INT)",
        "SET default_storage_engine = MyISAM; CREATE TABLE t (n INT); RENAME TABLE t TO u",
        "CREATE TABLE t (n INT); RENAME TABLE t TO u; CREATE TABLE t (n INT) ENGINE MyISAM"
      })
  void historyHasTheIndexesAndEnginesOfMysql(String script, FollowedDatabase database)
      throws Exception {
    database.execute(
        "CREATE TABLE p (id INT KEY)",
        "CREATE TABLE explicit (n INT, m INT, KEY k (n), FOREIGN KEY (n) REFERENCES p (id))",
        "CREATE TABLE implicit (n INT, m INT, FOREIGN KEY (n) REFERENCES p (id))",
        "CREATE TABLE dropped (n INT, m INT, FOREIGN KEY (n) REFERENCES p (id))",
        "ALTER TABLE dropped DROP FOREIGN KEY dropped_ibfk_1");
    database.attach();

    database.execute(script.split("; ", -1));

    database.check();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "RENAME TABLE t TO u",
        "ALTER TABLE t RENAME COLUMN d TO f",
        "ALTER TABLE t DROP e"
      })
  void marksARenamedTableOnlyIfItHasAZeroDate(String sql, FollowedDatabase database)
      throws Exception {
    database.defersSnapshots = true;
    for (int day : new int[] {1, 31}) {
      database.reset();
      database.executeAndCheck(
          "SET sql_mode = 'ALLOW_INVALID_DATES'",
          "CREATE TABLE t (d DATE, e DATE)",
          "INSERT t (d) VALUES ('2021-02-%02d')".formatted(day));
      database.execute(
          "SET sql_mode = '', old_alter_table = ON",
          "OPTIMIZE TABLE t",
          "SET sql_mode = 'STRICT_ALL_TABLES', old_alter_table = OFF",
          sql);

      database.check();

      assertThat(database.unloggedCauses).hasSize(day == 1 ? 0 : 1);
    }
  }

  @Test
  void marksAZeroedDateInATableThatHasGrown(FollowedDatabase database) throws Exception {
    database.executeAndCheck(
        "SET sql_mode = 'ALLOW_INVALID_DATES'",
        "CREATE TABLE t (d DATE)",
        "INSERT t VALUES ('2021-02-31')");
    database.execute(
        "SET sql_mode = '', old_alter_table = ON",
        "OPTIMIZE TABLE t",
        "SET binlog_transaction_compression = ON");
    for (int count = 0; count < 21; count++) {
      database.execute("INSERT t SELECT NULL FROM t");
    }

    database.follow(1);

    assertThat(database.unloggedCauses).singleElement().asString().contains("invalid dates");
  }

  @Test
  void marksBlackholeAlthoughTheEngineWasRecordedEarly(FollowedDatabase database) throws Exception {
    database.execute(
        "CREATE TABLE t (n INT)", "INSERT t VALUES (1)", "ALTER TABLE t ENGINE BLACKHOLE");

    database.check();
  }

  @Test
  void serverShowsWhetherANewForeignKeyReplacedAnAlteredIndex(FollowedDatabase database)
      throws Exception {
    database.execute("CREATE TABLE t (id INT KEY, n INT, FOREIGN KEY (n) REFERENCES t (id))");
    database.attach();

    database.executeAndCheck(
        "ALTER TABLE t ADD FOREIGN KEY (n) REFERENCES t (id), ALTER INDEX n INVISIBLE");
  }

  @Test
  void unrelatedAlterationsDoNotRepeatAScan(FollowedDatabase database) throws Exception {
    database.executeAndCheck("CREATE TABLE t (d DATE)", "INSERT t VALUES ('2021-02-01')");
    database.execute("OPTIMIZE TABLE t");
    database.statementBeforeLookahead = "ALTER TABLE t COMMENT 'c', ALGORITHM = INPLACE";

    database.follow(1);

    assertThat(database.unloggedCauses).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "RENAME TABLE p TO swap, q TO p, swap TO q",
        "RENAME TABLE p TO other.p",
        "ALTER TABLE p CHANGE id code INT",
        "ALTER TABLE p RENAME COLUMN id TO code, RENAME r"
      })
  void movedTableHasTheParentOfItsPosition(String sql, FollowedDatabase database) throws Exception {
    database.defersSnapshots = true;
    database.executeAndCheck(
        "CREATE TABLE p (id INT KEY)",
        "CREATE TABLE q LIKE p",
        "CREATE TABLE other.t (n INT, CONSTRAINT k FOREIGN KEY (n) REFERENCES orders.p (id))");
    database.execute("RENAME TABLE other.t TO t", sql);
    database.follow(2);

    assertThat(database.history.catalog().find("t").constraints().getFirst().sql())
        .endsWith("REFERENCES `p` (`id`)");
    database.check();
  }
}
