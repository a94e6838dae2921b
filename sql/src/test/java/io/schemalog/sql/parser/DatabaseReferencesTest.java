package io.schemalog.sql.parser;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class DatabaseReferencesTest {
  /** Each {@code db} is a database, and no other token is. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT t.a, db.t.b, db.f(t.c), t.*, db.t.* FROM db.t, db.u WHERE t.a IN (t.b, t.c) ORDER BY t.a, t.b",
        "SELECT STRAIGHT_JOIN t.a FROM db.t STRAIGHT_JOIN db.u ON (t.a, t.b) = (1, 2) AND t.c, db.v",
        "SELECT 1 FROM (db.t, (db.u LEFT JOIN db.v USING (a))), db.w JOIN (db.x) ON t.a",
        "SELECT 1 FROM t USE INDEX FOR ORDER BY (a), db.u IGNORE INDEX FOR JOIN (b), db.v GROUP BY t.a, t.b",
        "SELECT EXTRACT(YEAR FROM t.a), (SELECT t.a FROM db.u), t.b FROM (SELECT t.a FROM db.t) d, db.v",
        "SELECT 1 FROM JSON_TABLE(t.a, '$' COLUMNS (a TEXT CHARACTER SET ascii PATH '$')) j, db.t",
        "SELECT t.from, t.a, @db_.a, 'db_.t' FROM { OJ db.t LEFT JOIN db.u ON t.a } FOR SHARE OF db.t",
        "WITH c AS (TABLE db.t), d AS (SELECT t.a FROM db.t) SELECT t.a FROM c UNION SELECT t.a FROM db.u",
        "(SELECT t.a FROM db.t) UNION (SELECT t.a, t.b FROM db.t FOR UPDATE)",
        "INSERT db.t (t.a) VALUES (t.a), (t.b) ON DUPLICATE KEY UPDATE t.a = 1, t.b = 2",
        "REPLACE INTO db.t SELECT t.a FROM db.u ON DUPLICATE KEY UPDATE t.a = 1, t.b = 2",
        "UPDATE IGNORE (db.t JOIN db.u ON t.a), db.v SET t.a = 1, t.b = (SELECT 1 FROM db.w)",
        "WITH c AS (SELECT 1) DELETE t.*, db.u, db.v.* FROM t JOIN db.u ON t.a, db.v WHERE t.a",
        "DELETE FROM db.t USING db.t, db.u WHERE t.a",
        "EXPLAIN FORMAT = TREE UPDATE db.t SET t.a = 1",
        "SET @a = (SELECT t.a FROM db.t), @@session.b = db.f()",
        "CALL db.p",
        "LOCK TABLES t READ, db.u AS a WRITE",
        "DESCRIBE db.t",
        "SHOW FULL COLUMNS FROM t FROM db WHERE a IN (b)",
        "SHOW INDEX IN db.t",
        "SHOW TABLE STATUS FROM db LIKE 'a'",
        "SHOW CREATE DATABASE IF NOT EXISTS db",
        "CREATE TABLE db.t (LIKE db.u)",
        "CREATE TABLE db.t (a INT CHECK (t.a > 0), b INT REFERENCES db.u (a) ON DELETE SET NULL) CHARACTER SET ascii",
        "CREATE TEMPORARY TABLE db.t SELECT t.a FROM db.u",
        "ALTER TABLE db.t ALTER a SET DEFAULT 1, ADD b TIMESTAMP ON UPDATE NOW(), ADD CHECK (t.a), RENAME TO db.u",
        "CREATE INDEX i ON db.t (a)",
        "DROP INDEX i ON db.t",
        "RENAME TABLE db.t TO db.u, db.v TO db.w"
      })
  void findsExactlyTheDatabases(String sql) {
    List<Token> tokens = DatabaseReferences.readTokens(sql, SqlDialect.DEFAULT);
    assertThat(DatabaseReferences.find(tokens))
        .extracting(DatabaseReferences.Reference::index)
        .containsExactlyElementsOf(
            IntStream.range(0, tokens.size())
                .filter(index -> tokens.get(index).value().equals("db"))
                .boxed()
                .toList());
  }

  @Test
  void removesOnlyTheQualifiersOfOneDatabase() {
    assertThat(
            DatabaseReferences.removeQualifiers(
                "ALTER TABLE `shop` . order ADD CHECK (shop.a), ADD b INT REFERENCES other.t (a), COMMENT 'shop.a'",
                "shop"))
        .isEqualTo(
            "ALTER TABLE `order` ADD CHECK (shop.a), ADD b INT REFERENCES other.t (a), COMMENT 'shop.a'");
  }
}
