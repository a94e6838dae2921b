package io.schemalog.binlog.translate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.schemalog.catalog.Constraint;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * DDL and rows that the releases of MySQL read differently are followed as the server read them.
 */
final class ReleaseFollowTest {
  @Nested
  final class Release80 extends Cases {
    @RegisterExtension static final MysqlExtension MYSQL = new MysqlExtension("8_0");
  }

  @Nested
  final class DefaultRelease extends Cases {
    @RegisterExtension static final MysqlExtension MYSQL = new MysqlExtension();
  }

  @Nested
  final class Release9 extends Cases {
    @RegisterExtension static final MysqlExtension MYSQL = new MysqlExtension("9");
  }

  abstract static class Cases {
    @Test
    void followsReferencesOnColumns(FollowedDatabase database) throws Exception {
      database.executeAndCheck(
          "CREATE TABLE p (id INT PRIMARY KEY, u INT UNIQUE)",
          "CREATE TABLE c (id INT PRIMARY KEY, FOREIGN KEY (z) REFERENCES p (u), a INT REFERENCES p (id) ON DELETE CASCADE, b INT UNIQUE REFERENCES p, z INT, y INT REFERENCES c)",
          "ALTER TABLE c ADD q INT REFERENCES p (id) FIRST, ADD (r INT REFERENCES p (u))",
          "CREATE TABLE other.p (id INT PRIMARY KEY)",
          "CREATE TABLE d (a INT REFERENCES other.p)",
          "CREATE TABLE e (a INT REFERENCES p (id)) ENGINE = MyISAM",
          "ALTER TABLE p RENAME COLUMN id TO pid");

      assertThat(database.history.catalog().find("c").constraints())
          .filteredOn(constraint -> constraint.kind() == Constraint.Kind.FOREIGN_KEY)
          .hasSize(database.session.getVersion().enforcesColumnReferences() ? 6 : 1);
    }

    @Test
    void followsTheVersionedCommentsThatTheServerHasExecuted(FollowedDatabase database)
        throws Exception {
      database.executeAndCheck(
          "CREATE TABLE t (a INT /*!80030 , b INT */ /*!80400 , c INT */ /*!90000 , d INT */ /*!99999 , e INT */)",
          "/*!80300 SET gtid_next = 'AUTOMATIC:job' */",
          "ALTER TABLE t ADD f INT /*!80400 FIRST */ /*!90000 , DROP a */",
          "INSERT t (f) VALUES (1)");
    }

    @Test
    void followsNumbersAsDefaultsOfLabels(FollowedDatabase database) throws Exception {
      database.executeAndCheck(
          "CREATE TABLE t (a ENUM('0', '1') DEFAULT 1, b SET('x', '1') DEFAULT TRUE)",
          "INSERT t VALUES ()",
          "ALTER TABLE t ADD c ENUM('2', '1') NOT NULL DEFAULT 2, MODIFY a ENUM('0', '1', '2') DEFAULT 2",
          "ALTER TABLE t ALTER c SET DEFAULT 1");
      // The server no longer has the default when the first of these is read.
      database.execute(
          "ALTER TABLE t ADD d ENUM('0', '1') DEFAULT 1", "ALTER TABLE t ALTER d SET DEFAULT '1'");
      database.check();
    }

    @Test
    void followsVectors(FollowedDatabase database) throws Exception {
      assumeTrue(database.session.getVersion().hasVectors());
      database.executeAndCheck(
          "CREATE TABLE v (id INT PRIMARY KEY, s VARCHAR(3) CHARSET latin1, a VECTOR, b VECTOR(3) NOT NULL, t TEXT CHARSET utf8mb4)",
          "INSERT v VALUES (1, 'a', NULL, TO_VECTOR('[1,2,3]'), 'x'), (2, 'b', TO_VECTOR('[-0.5]'), TO_VECTOR('[1]'), 'y')",
          "UPDATE v SET a = b",
          "ALTER TABLE v MODIFY b VECTOR(4) NOT NULL",
          "ALTER TABLE v ADD c VECTOR(2), ADD d VECTOR(2) NOT NULL",
          "ALTER TABLE v DROP d",
          "ALTER TABLE v CONVERT TO CHARACTER SET utf8mb4",
          "DELETE FROM v WHERE id = 2");
      assertThat(database.unloggedCauses).isEmpty();
      assertThat(database.history.catalog().find("v").findColumn("b").type())
          .hasToString("vector(4)");

      database.executeAndCheck(
          "ALTER TABLE v MODIFY b BLOB NOT NULL",
          "ALTER TABLE v MODIFY b VECTOR(3) NOT NULL, ADD e VECTOR(2) DEFAULT (TO_VECTOR('[1]'))",
          "CREATE TABLE w SELECT * FROM v");
      database.attach();
      database.check();
    }

    @Test
    void tracksTheNamesOfConditionalAndDualityViews(FollowedDatabase database) throws Exception {
      assumeTrue(database.session.getVersion().id() >= 90400);
      database.executeAndCheck(
          "CREATE TABLE p (id INT PRIMARY KEY)",
          "CREATE VIEW IF NOT EXISTS a AS SELECT 1",
          "CREATE JSON DUALITY VIEW b AS SELECT JSON_DUALITY_OBJECT('_id': id) FROM p");

      assertThat(database.state.context().viewNames()).containsExactlyInAnyOrder("a", "b");
    }
  }
}
