package io.schemalog.sql.ddl;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.catalog.TableVersion;
import io.schemalog.sql.revert.Revert;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Reverts of rollout r1 on one shard, after other changes. */
class RevertTest {
  private static final String SWAP_TABLES = "RENAME TABLE t TO hold, u TO t, hold TO u";

  private final TestShard shard = createShard();

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          CREATE TABLE w LIKE t                               | rows written to the new table w
          DROP TABLE t, u                                     | its rows cannot be restored
          TRUNCATE t                                          | truncated from table t cannot be restored
          ALTER TABLE t DROP a, ADD c INT FIRST, RENAME TO w  | dropped column t.a cannot be restored
          ALTER TABLE t MODIFY a BIGINT FIRST                 | prevent the revert
          DROP TABLE u; CREATE TABLE u (k INT PRIMARY KEY)    | table u is recreated empty
          RENAME TABLE t TO old; CREATE TABLE t LIKE u        | rows written to the new table t
          DROP TABLE t; RENAME TABLE u TO t                   | table t is recreated empty
          ALTER TABLE t ADD c INT; TRUNCATE t; ALTER TABLE t DROP c | truncated from table t
          ALTER TABLE t CHANGE a price INT, CHANGE price a DECIMAL(10,2) FIRST, COMMENT 'x' |
          RENAME TABLE t TO hold, u TO t, v TO u, hold TO v   |
          RENAME TABLE t TO w; RENAME TABLE u TO t; ALTER TABLE w ADD KEY (price), RENAME TO u |
          """)
  void restoresStructureAndNamesLostData(String script, String note) {
    Map<String, String> before = shard.showCreateTables();
    shard.execute("r1", script);
    shard.prune();

    Revert revert = shard.revert("r1", "r2");

    assertThat(shard.showCreateTables()).isEqualTo(before);
    assertThat(shard.planRevert("r1").changes()).isEmpty();
    if (note == null) {
      assertThat(revert.notes()).isEmpty();
    } else {
      assertThat(revert.notes()).anyMatch(actual -> actual.contains(note));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          ALTER TABLE t ADD draft INT               | ALTER TABLE t RENAME COLUMN price TO draft, RENAME COLUMN draft TO price
          ALTER TABLE t ADD draft INT               | ALTER TABLE t DROP price, RENAME COLUMN draft TO price
          ALTER TABLE t ADD draft INT               | ALTER TABLE t DROP draft, RENAME COLUMN price TO draft
          ALTER TABLE t ADD draft INT               | ALTER TABLE t DROP draft, ADD draft INT
          ALTER TABLE t ADD draft INT               | ALTER TABLE t ADD UNIQUE KEY (id, draft)
          ALTER TABLE u ADD a INT                   | RENAME TABLE t TO hold, u TO t, hold TO u
          CREATE TABLE shadow LIKE t                | RENAME TABLE t TO hold, shadow TO t, hold TO shadow
          CREATE TABLE shadow LIKE t                | ALTER TABLE shadow ADD kept INT
          CREATE TABLE shadow LIKE t                | RENAME TABLE shadow TO live
          ALTER TABLE t ALTER price SET DEFAULT 0   | ALTER TABLE t MODIFY price DECIMAL(14,6) DEFAULT 0
          ALTER TABLE t MODIFY price DECIMAL(12,2)  | ALTER TABLE t MODIFY price DECIMAL(14,6)
          ALTER TABLE t MODIFY price DECIMAL(14,6); ALTER TABLE t MODIFY price DECIMAL(12,2) | ALTER TABLE t MODIFY price DECIMAL(14,6)
          ALTER TABLE t DROP price                  | ALTER TABLE t ADD price TEXT
          ALTER TABLE t RENAME COLUMN a TO c        | ALTER TABLE t RENAME COLUMN price TO a
          ALTER TABLE t CHANGE price old INT, ADD price INT | ALTER TABLE t DROP old
          ALTER TABLE t RENAME KEY a TO k           | ALTER TABLE t DROP KEY k
          ALTER TABLE t DROP KEY a                  | ALTER TABLE t DROP a
          ALTER TABLE t ADD KEY k (price)           | ALTER TABLE t RENAME KEY k TO other
          ALTER TABLE t ADD KEY k (price)           | ALTER TABLE t DROP KEY k, ADD KEY k (a, price)
          ALTER TABLE t MODIFY a INT FIRST          | ALTER TABLE t MODIFY price DECIMAL(10,2) FIRST
          ALTER TABLE t MODIFY a INT NOT NULL       | ALTER TABLE t DROP PRIMARY KEY, ADD PRIMARY KEY (id, a)
          ALTER TABLE t COMMENT 'first'             | ALTER TABLE t COMMENT 'second'
          DROP TABLE t                              | RENAME TABLE u TO t
          RENAME TABLE t TO w                       | CREATE TABLE t LIKE u
          RENAME TABLE t TO old; CREATE TABLE t LIKE u | DROP TABLE old
          """)
  void refusesAndNamesLaterChange(String script, String later) {
    shard.execute("r1", script);
    shard.execute("r2", "ALTER TABLE v ADD unrelated INT");
    shard.execute("r3", later);
    shard.execute("r4", "ALTER TABLE v DROP unrelated");

    for (int pruneCount = 0; pruneCount < 2; pruneCount++, shard.prune()) {
      Revert revert = shard.planRevert("r1");
      assertThat(revert.changes()).isEmpty();
      assertThat(revert.conflicts()).singleElement().asString().contains("rollout r3 (" + later);
    }
  }

  @Test
  void namesDirectChangeByPositionUntilItIsPruned() {
    shard.execute("r1", "ALTER TABLE t ADD draft INT");
    shard.execute(null, "ALTER TABLE t ADD x INT");
    shard.execute(null, "ALTER TABLE t MODIFY draft BIGINT");
    String position = shard.getTable("t").position().toString();
    shard.execute("r2", "ALTER TABLE t ADD y INT");

    assertThat(shard.planRevert("r1").conflicts()).singleElement().asString().contains(position);
    shard.prune();
    assertThat(shard.planRevert("r1").conflicts()).singleElement().asString().contains("pruned");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          ALTER TABLE t ADD draft INT              | ALTER TABLE t MODIFY price DECIMAL(14,6), ADD z INT
          ALTER TABLE t ALTER a SET DEFAULT 1      | ALTER TABLE t RENAME COLUMN price TO cost
          ALTER TABLE t DROP price                 | ALTER TABLE t ADD z INT, ADD KEY (z)
          ALTER TABLE t ADD draft INT              | TRUNCATE t
          ALTER TABLE t ADD KEY k (price)          | ALTER TABLE t DROP a
          CREATE TABLE IF NOT EXISTS t LIKE u      | ALTER TABLE t ADD z INT
          DROP TABLE IF EXISTS w                   | CREATE TABLE w LIKE u
          """)
  void keepsUnrelatedLaterChange(String script, String later) {
    TestShard expected = createShard();
    expected.execute("r2", later);
    shard.execute("r1", script);
    shard.execute("r2", later);

    assertThat(shard.revert("r1", "r3").conflicts()).isEmpty();
    assertThat(shard.showCreateTables()).isEqualTo(expected.showCreateTables());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE t DROP draft",
        "ALTER TABLE t RENAME COLUMN draft TO final",
        "ALTER TABLE t DROP draft, DROP price, ADD draft TEXT",
        "DROP TABLE t",
        SWAP_TABLES
      })
  void revertsInReverseOrder(String later) {
    Map<String, String> before = shard.showCreateTables();
    shard.execute("r1", "ALTER TABLE t ADD draft INT, MODIFY price DECIMAL(12,2)");
    shard.execute("r2", later);

    assertThat(shard.revert("r2", "r3").conflicts()).isEmpty();
    assertThat(shard.revert("r1", "r4").conflicts()).isEmpty();
    assertThat(shard.showCreateTables()).isEqualTo(before);
  }

  @Test
  void keepsChangeBetweenStatementsOfRollout() {
    shard.execute("r1", "ALTER TABLE u ADD first INT");
    shard.execute(null, "ALTER TABLE u ADD kept INT");
    shard.execute("r1", "ALTER TABLE u ADD second INT");

    shard.revert("r1", "r2");

    assertThat(shard.getTable("u").definition()).hasToString("(id bigint, kept int)");
  }

  @Test
  void changeAfterPlanningMakesTheUndoStale() {
    shard.execute("r1", "CREATE TABLE shadow LIKE t");
    Revert.Change undo = shard.planRevert("r1").changes().getFirst();
    shard.execute(null, "RENAME TABLE t TO hold, shadow TO t, hold TO shadow");
    Map<String, TableVersion> before = shard.getTables();

    shard.apply(undo.toSchemaChange("r2"));

    assertThat(shard.getTables()).isEqualTo(before);
  }

  @Test
  void restoredColumnHasNewIdAndFormerLineage() {
    shard.execute(null, "ALTER TABLE t RENAME COLUMN price TO cost");
    TableVersion before = shard.getTable("t");
    shard.execute("r1", "ALTER TABLE t DROP cost");

    shard.revert("r1", "r2");

    assertThat(shard.getTable("t").definition().findColumn("cost"))
        .isEqualTo(before.definition().findColumn("cost").withId(before.nextColumnId()));
  }

  private static TestShard createShard() {
    TestShard shard = new TestShard();
    shard.execute(
        null,
        """
        CREATE TABLE t (id INT PRIMARY KEY, a INT, price DECIMAL(10,2), KEY (a));
        CREATE TABLE u (id BIGINT PRIMARY KEY);
        CREATE TABLE v (id CHAR(2) PRIMARY KEY)
        """);
    return shard;
  }
}
