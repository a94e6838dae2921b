package io.schemalog.sql.drift;

import static io.schemalog.sql.drift.ModelCluster.ALL_SHARDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The scripts for particular differences. {@link RepairModelTest} covers random ones. */
class RepairTest {
  private static final String CREATE = "CREATE TABLE t (id INT PRIMARY KEY, a INT, b INT)";
  private static final String SWAP = "ALTER TABLE t RENAME COLUMN a TO b, RENAME COLUMN b TO a";

  private final ModelCluster cluster = new ModelCluster();

  @Test
  void swapOfEqualTablesIsUndone() {
    cluster.rollOut(ALL_SHARDS, CREATE, "CREATE TABLE u LIKE t");
    cluster.rollOut(List.of(0), "RENAME TABLE t TO x, u TO t, x TO u");
    assertThat(planRepair(null, false))
        .contains("`orders:0`", "RENAME TABLE", "`t` TO `u`")
        .doesNotContain("orders:1");
  }

  @Test
  void swapIsNoDriftOnceTheNamesAreConfirmed() {
    String swap = "RENAME TABLE t TO x, u TO t, x TO u";
    cluster.rollOut(ALL_SHARDS, CREATE, "CREATE TABLE u LIKE t");
    cluster.runDirectly(List.of(0), swap);
    for (String table : List.of("t", "u")) {
      cluster.shards.forEach(shard -> shard.confirmName(table, "confirmation"));
    }
    assertThat(planRepair(null, false)).isEmpty();

    cluster.runDirectly(List.of(1), swap);
    assertThat(planRepair(null, false))
        .contains("`orders:1`", "RENAME TABLE")
        .doesNotContain("orders:0");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "RENAME TABLE t TO x, u TO t, x TO u",
        SWAP + "; ALTER TABLE t MODIFY a INT AFTER id"
      })
  void swapThatAResynchronizationMayHaveSkippedIsNotRepaired(String script) {
    cluster.rollOut(ALL_SHARDS, CREATE, "CREATE TABLE u LIKE t");
    cluster.rollOut(List.of(0, 1), script.split(";", -1));
    cluster.shards.getLast().resynchronize();
    assertThat(planRepair(null, false)).contains("not repaired").doesNotContain("RENAME", "ALTER");
  }

  @Test
  void resynchronizedMajorityUndoesNoSwap() {
    cluster.rollOut(ALL_SHARDS, CREATE, "CREATE TABLE u LIKE t");
    cluster.rollOut(List.of(0), "RENAME TABLE t TO x, u TO t, x TO u");
    cluster.shards.subList(1, 3).forEach(ModelShard::resynchronize);
    assertThat(planRepair(null, false)).contains("not repaired").doesNotContain("RENAME");
  }

  @Test
  void renameIsFollowedIfTheHistoryHasFoldedNames() {
    TableOrigins.Builder builder = new TableOrigins.Builder();
    builder.addChange("RENAME TABLE T TO x, U TO T, x TO U", null, Set.of("t", "u"), Set.of());
    assertThat(builder.build().getOrigin("t").names()).containsExactly("u", "t");
  }

  @Test
  void renameThatTheHistoryHasEvictedIsRepairedOnlyIfOneRolloutCreatedTheTable() {
    cluster.rollOut(ALL_SHARDS, CREATE);
    cluster.runDirectly(ALL_SHARDS, "CREATE TABLE v LIKE t");
    cluster.rollOut(List.of(0), "RENAME TABLE t TO u");
    cluster.shards.forEach(ModelShard::evictHistory);
    assertThat(planRepair(null, true)).contains("`u` TO `t`").doesNotContain("CREATE", "DROP");

    cluster.runDirectly(List.of(0), "RENAME TABLE u TO t, v TO w");
    cluster.shards.forEach(ModelShard::evictHistory);
    assertThat(planRepair(null, true))
        .contains("not repaired")
        .doesNotContain("CREATE", "DROP", "RENAME");
  }

  @Test
  void evictedSwapIsFoundOnlyIfSomeShardsLackIt() {
    cluster.rollOut(ALL_SHARDS, CREATE, "CREATE TABLE u LIKE t");
    cluster.runDirectly(List.of(0), "RENAME TABLE t TO x, u TO t, x TO u");
    cluster.shards.forEach(ModelShard::evictHistory);
    assertThat(planRepair(null, false)).contains("`orders:0`", "`t` TO `u`");

    cluster.runDirectly(List.of(1, 2), "RENAME TABLE t TO x, u TO t, x TO u");
    cluster.shards.forEach(ModelShard::evictHistory);
    assertThat(planRepair(null, false)).isEmpty();
  }

  @Test
  void columnThatWasAddedAgainIsNotRenamedBack() {
    cluster.rollOut(ALL_SHARDS, CREATE);
    cluster.runDirectly(
        List.of(0),
        "ALTER TABLE t DROP a",
        "ALTER TABLE t ADD a INT",
        "ALTER TABLE t RENAME COLUMN a TO c");
    assertThat(planRepair(null, true)).contains("not repaired").doesNotContain("ALTER");
  }

  @Test
  void narrowingOfACharacterSetNamesIt() {
    cluster.rollOut(ALL_SHARDS, "CREATE TABLE t (id INT PRIMARY KEY, a VARCHAR(5))");
    assertThat(planRepair("CREATE TABLE t (id INT PRIMARY KEY, a VARCHAR(5) CHARSET ascii)", false))
        .contains("to varchar(5) COLLATE ascii_general_ci");
  }

  @Test
  void droppingAndNarrowingNeedTheFlag() {
    cluster.rollOut(
        ALL_SHARDS,
        "CREATE TABLE t (id INT PRIMARY KEY, price DECIMAL(10,4), due DATETIME, stray INT)",
        "CREATE TABLE extra (id INT PRIMARY KEY)");
    String file = "CREATE TABLE t (id BIGINT PRIMARY KEY, price DECIMAL(10,2), due DATE)";
    assertThat(planRepair(file, false))
        .contains("needs --allow-breaking")
        .doesNotContain("ALTER", "DROP");
    assertThat(planRepair(file, true))
        .contains(
            "-- narrows column `t`.`price` from decimal(10,4) to decimal(10,2)",
            "-- narrows column `t`.`due` from datetime to date",
            "-- discards the data of column `t`.`stray`",
            "-- discards the data of table `extra`\nDROP TABLE `extra`;");
  }

  @Test
  void shardsLoadedFromDumpDoNotRepeatEarlierRenames() {
    cluster.rollOut(
        ALL_SHARDS,
        "CREATE TABLE t_old (id INT PRIMARY KEY, b INT, a INT)",
        "CREATE TABLE t (id INT PRIMARY KEY, b INT, a INT, c INT)");
    String file =
        String.join(
            ";",
            CREATE,
            SWAP,
            "CREATE TABLE t_new LIKE t",
            "ALTER TABLE t_new ADD c INT",
            "RENAME TABLE t TO t_old, t_new TO t");
    assertThat(planRepair(file, true)).isEmpty();
    assertThat(planRepair(file + "; ALTER TABLE t ADD d INT", true))
        .contains("ALTER TABLE `t` ADD COLUMN `d` int DEFAULT NULL AFTER `c`;")
        .doesNotContain("RENAME", "CHANGE", "DROP", "not repaired");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          RENAME TABLE t TO old; CREATE TABLE t LIKE old                            | DROP TABLE old
          RENAME TABLE t TO old; CREATE TABLE t LIKE old; RENAME TABLE old TO older | DROP TABLE older
          ALTER TABLE t RENAME COLUMN b TO old; ALTER TABLE t ADD b INT             | ALTER TABLE t DROP old
          ALTER TABLE t RENAME COLUMN b TO old; ALTER TABLE t ADD b INT             | ALTER TABLE t DROP old, DROP a
          """)
  void recordedRenameIsNotRepeatedOnTheSuccessor(String renames, String drop) {
    String file = CREATE + "; " + renames;
    cluster.rollOut(ALL_SHARDS, file.split(";"));
    cluster.rollOut(ALL_SHARDS, drop);
    assertThat(planRepair(file, true))
        .contains("not repaired")
        .doesNotContain("RENAME", "ALTER", "DROP");
  }

  @Test
  void laterColumnOfATemporaryNameIsNotRenamed() {
    String executedSql =
        """
        CREATE TABLE t (id INT PRIMARY KEY, price INT);
        ALTER TABLE t RENAME COLUMN price TO cost;
        ALTER TABLE t RENAME COLUMN cost TO price;
        ALTER TABLE t ADD cost INT;
        ALTER TABLE t ADD note INT
        """;
    cluster.rollOut(ALL_SHARDS, executedSql.split(";"));
    cluster.rollOut(ALL_SHARDS, "ALTER TABLE t DROP price");
    assertThat(planRepair(executedSql + "; ALTER TABLE t DROP cost", false))
        .contains("not repaired", "names have been reused")
        .doesNotContain("ALTER");
  }

  @Test
  void renamedColumnIsNotRenamedToItsSuccessor() {
    String executedSql =
        """
        CREATE TABLE t (id INT PRIMARY KEY, a INT);
        ALTER TABLE t ADD c INT;
        ALTER TABLE t RENAME COLUMN c TO b;
        ALTER TABLE t ADD c INT;
        ALTER TABLE t DROP a
        """;
    cluster.rollOut(ALL_SHARDS, executedSql.split(";"));
    cluster.rollOut(ALL_SHARDS, "ALTER TABLE t DROP c");
    assertThat(planRepair(executedSql + "; ALTER TABLE t DROP b", false))
        .contains("not repaired", "discards the data of column `t`.`b`")
        .doesNotContain("ALTER");
  }

  @Test
  void renameOfAReusedNameNeedsTheRecordOfEarlierRenames() {
    cluster.rollOut(ALL_SHARDS, CREATE, "CREATE TABLE first_archive LIKE t");
    String file =
        CREATE
            + "; RENAME TABLE t TO first_archive; CREATE TABLE t LIKE first_archive; RENAME TABLE t TO second_archive";
    assertThat(planRepair(file, true)).contains("not repaired").doesNotContain("RENAME", "DROP");
  }

  @Test
  void secondRotationIsFollowedIfOnlyTheFirstIsRecorded() {
    String rotation = "; RENAME TABLE t TO old; CREATE TABLE t LIKE old";
    String executedSql = CREATE + rotation + "; DROP TABLE old; ALTER TABLE t ADD c INT";
    cluster.rollOut(ALL_SHARDS, executedSql.split(";"));
    assertThat(planRepair(executedSql + rotation, false))
        .contains("`t` TO `old`")
        .doesNotContain("not repaired");
  }

  @Test
  void dumpDoesNotUndoEarlierRenames() {
    cluster.rollOut(ALL_SHARDS, CREATE, SWAP, "RENAME TABLE t TO u", CREATE);
    String dump = "CREATE TABLE u (id INT PRIMARY KEY, b INT, a INT, c INT);" + CREATE;
    assertThat(planRepair(dump, true))
        .contains("ALTER TABLE `u` ADD COLUMN `c`")
        .doesNotContain("RENAME", "CHANGE", "DROP", "not repaired");
  }

  @Test
  void renameThatMayOrMayNotHaveRunIsNotRepaired() {
    cluster.rollOut(ALL_SHARDS, CREATE);
    String file =
        CREATE + "; ALTER TABLE t CHANGE a b INT, CHANGE b a INT AFTER id; ALTER TABLE t ADD c INT";
    assertThat(planRepair(file, true))
        .contains("which of the file's renames")
        .doesNotContain("ALTER");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE t CHANGE a b INT, CHANGE b a INT AFTER id",
        "ALTER TABLE t ADD c INT; ALTER TABLE t DROP b; ALTER TABLE t RENAME COLUMN c TO b",
        "RENAME TABLE t TO x, u TO t, x TO u",
        "CREATE TABLE x LIKE t; DROP TABLE t; RENAME TABLE x TO t"
      })
  void renamesThatRestoreTheStructureCountAsRunOnlyIfTheyAreRecorded(String renames) {
    cluster.rollOut(ALL_SHARDS, CREATE, "CREATE TABLE u LIKE t");
    String file = CREATE + "; CREATE TABLE u LIKE t; " + renames;
    assertThat(planRepair(file, true))
        .contains("which of the file's renames")
        .doesNotContain("ALTER", "RENAME", "DROP");

    cluster.rollOut(ALL_SHARDS, renames.split(";"));
    assertThat(planRepair(file, true)).isEmpty();
  }

  @Test
  void fileWithDatabaseCollationGivesTheSameDefinitions() {
    String json = "CREATE TABLE t (id INT PRIMARY KEY, c JSON DEFAULT ('{}'))";
    String text = "CREATE TABLE u (id INT PRIMARY KEY, c TEXT) CHARSET=utf8mb4";
    cluster.rollOut(ALL_SHARDS, json + " COLLATE utf8mb4_bin", text);
    assertThat(
            planRepair(
                "CREATE DATABASE shop COLLATE utf8mb4_bin; USE shop;" + json + ";" + text, true))
        .isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "c JSON DEFAULT ('{}')",
        "c TEXT DEFAULT ('it''s \\\\ here')",
        "c INT DEFAULT (5)",
        "c FLOAT DEFAULT 12345.67",
        "c FLOAT DEFAULT 1.2345678e30",
        "c FLOAT(9,3) DEFAULT 12345.671",
        "c DOUBLE DEFAULT 0.1234567890123456",
        "c VARBINARY(4) DEFAULT 0xFF00",
        "c BIT(9) DEFAULT b'101'",
        "c DATETIME(3) DEFAULT CURRENT_TIMESTAMP(3) ON UPDATE CURRENT_TIMESTAMP(3)",
        "c ENUM('x','y''z') CHARACTER SET latin1 DEFAULT 'y''z' COMMENT 'a;\\nb'",
        "c INT, ALTER b DROP DEFAULT"
      })
  void addedColumnHasExactlyTheIntendedDefinition(String clauses) {
    String file = CREATE + "; ALTER TABLE t ADD " + clauses;
    cluster.rollOut(List.of(0, 1), CREATE);
    cluster.rollOut(List.of(0), "ALTER TABLE t ADD " + clauses);

    assertThat(planRepair(file, false)).doesNotContain("orders:0", "not repaired");
    cluster.runScript(cluster.planRepair(file, false, Map.of(), UnaryOperator.identity()));

    assertThat(cluster.shards.stream().map(ModelShard::getDefinitions).distinct()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"c INT AS (a*2) STORED", "c INT DEFAULT (a+1)", "UNIQUE KEY (a)"})
  void definitionThatTheClusterRefusesIsNotRepaired(String clauses) {
    cluster.rollOut(List.of(0), CREATE);
    assertThat(planRepair(CREATE + "; ALTER TABLE t ADD " + clauses, true))
        .contains("not repaired")
        .doesNotContain("ALTER", "CREATE");
  }

  private String planRepair(@Nullable String file, boolean allowsBreaking) {
    return cluster.planRepair(file, allowsBreaking, Map.of(), UnaryOperator.identity()).format();
  }
}
