package io.schemalog.sql.ddl;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.catalog.SchemaChange;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableChange;
import io.schemalog.sql.breaking.BreakingChanges;
import io.schemalog.sql.replay.SchemaReplay;
import io.schemalog.sql.script.MigrationScript;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;

/** Damaged DDL is applied or refused with a SQL error, and never fails in another way. */
class DdlFuzzTest {
  private static final String TABLE =
      "CREATE TABLE t (id INT PRIMARY KEY, a INT, b VARCHAR(9), KEY k (a))";
  private static final List<String> STATEMENTS =
      List.of(
          "CREATE TABLE u ( id BIGINT AUTO_INCREMENT , c DECIMAL ( 5 , 2 ) DEFAULT 1.5 , PRIMARY KEY ( id ) ) AUTO_INCREMENT = 7",
          "ALTER TABLE t ADD c ENUM ( 'x' , 'y' ) DEFAULT 'x' AFTER a , DROP INDEX k , ADD KEY ( b ( 3 ) DESC )",
          "ALTER TABLE t CHANGE a c DATETIME ( 3 ) DEFAULT NOW ( 3 ) , CONVERT TO CHARSET latin1",
          "ALTER TABLE t ADD c INT DEFAULT 1 , ADD d BIT ( 9 ) DEFAULT 1 , ADD e TIME DEFAULT 1 , ADD f DATE DEFAULT ( 1 )",
          "ALTER TABLE t ADD CONSTRAINT f FOREIGN KEY ( a ) REFERENCES t ( id ) , ALTER b SET DEFAULT 'x'",
          "CREATE TABLE u ( a INT ) AS SELECT a , b AS c FROM t",
          "RENAME TABLE t TO u , u TO v");
  private static final String[] FRAGMENTS =
      """
      ( ) , ; ' ` \\ /*! */ -- # 0 -1 255 99999999999999999999 1e308 1e999 0xFF x'' b'1' '' 'x' `` NULL
      id a b t DEFAULT KEY PRIMARY UNIQUE binary TEXT JSON FLOAT YEAR SET POINT ZEROFILL DROP FIRST
      TEMPORARY LIKE DELIMITER _utf8 . NOT\
      """
          .split("\\s+");

  @Property(tries = 5000)
  void failsOnlyWithSqlErrors(@ForAll("generateDamagedDdl") String sql) {
    assertAppliedOrRefused(
        () -> new SchemaReplay().applyScript(MigrationScript.parse(TABLE + ";" + sql)));
    assertAppliedOrRefused(() -> {
      TestSchema schema = new TestSchema(2, TABLE);
      List<TableChange> changes = schema.resolve(sql);
      assertThat(new SchemaChange("id", sql, null, changes).tables()).isEqualTo(changes);
      BreakingChanges.find(schema.getTables(), changes);
      TestShard shard = new TestShard();
      shard.execute(null, TABLE);
      shard.apply(new SchemaChange("r1.0", sql, "r1", changes));
      shard.revert("r1", "r2");
    });
  }

  @Provide
  Arbitrary<String> generateDamagedDdl() {
    return Combinators.combine(
            Arbitraries.of(STATEMENTS),
            Arbitraries.of(FRAGMENTS).list().ofMinSize(1).ofMaxSize(3),
            Arbitraries.longs())
        .as((statement, fragments, seed) -> {
          Random random = new Random(seed);
          List<String> words = new ArrayList<>(List.of(statement.split(" ")));
          for (String fragment : fragments) {
            int index = random.nextInt(words.size());
            words.set(index, random.nextInt(4) == 0 ? fragment + " " + words.get(index) : fragment);
          }
          return String.join(" ", words);
        });
  }

  private static void assertAppliedOrRefused(Runnable action) {
    try {
      action.run();
    } catch (SqlException refusal) {
      assertThat(refusal.getMessage()).isNotBlank();
    }
  }
}
