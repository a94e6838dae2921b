package io.schemalog.binlog.translate;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.catalog.history.SavedChange;
import io.schemalog.protocol.control.ControlRequest.TryStatements;
import io.schemalog.sql.ddl.DdlRules;
import io.schemalog.sql.ddl.text.TableText;
import io.schemalog.sql.drift.IntendedSchema;
import io.schemalog.sql.drift.MysqlTables;
import io.schemalog.sql.drift.RepairPlanner;
import io.schemalog.sql.drift.TableOrigins;
import io.schemalog.sql.drift.TableScripts;
import io.schemalog.sql.replay.SchemaReplay;
import io.schemalog.sql.script.MigrationScript;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A repair gives MySQL the definition that the migration gives it. */
@ExtendWith(MysqlExtension.class)
final class RepairFormsTest {
  private static final String TABLES =
      "CREATE TABLE p (id INT KEY, n INT); CREATE TABLE c (n INT, FOREIGN KEY (n) REFERENCES p (id))";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE p RENAME COLUMN id TO number; ALTER TABLE p ADD note TEXT",
        "ALTER TABLE p RENAME COLUMN id TO number; ALTER TABLE p DROP n",
        "CREATE TABLE u (id INT KEY); CREATE TABLE v (n INT, FOREIGN KEY (n) REFERENCES u (id)); RENAME TABLE u TO t",
        "ALTER TABLE p RENAME COLUMN id TO number; ALTER TABLE c ADD note TEXT",
        "ALTER TABLE p ADD KEY USING BTREE (n), ADD storage INT COLUMN_FORMAT FIXED FIRST",
        "ALTER TABLE p ADD (a INT STORAGE DISK UNIQUE, KEY k (a, n) using btree COMMENT 'k')",
        "CREATE INDEX k USING BTREE ON p (n); ALTER TABLE p RENAME INDEX k TO j",
        "CREATE INDEX k ON p (n) USING BTREE; ALTER TABLE p DROP KEY k, ADD KEY k (n, id)",
        "ALTER TABLE p ADD storage INT; ALTER TABLE p CHANGE storage disk INT, ADD r INT REFERENCES p (id) ON DELETE RESTRICT",
        "ALTER TABLE p MODIFY n BIGINT COLUMN_FORMAT DYNAMIC; ALTER TABLE p ALTER n SET DEFAULT 1",
        "CREATE TABLE u (n INT, PRIMARY KEY (n) USING BTREE, FOREIGN KEY (n) REFERENCES p (id) ON DELETE RESTRICT ON UPDATE CASCADE); RENAME TABLE u TO t",
        "CREATE TABLE t (n INT, KEY (n) KEY_BLOCK_SIZE 4) ENGINE InnoDB, ROW_FORMAT COMPRESSED DEFAULT CHARACTER SET latin1 COMMENT 'x' PARTITION BY HASH (n) PARTITIONS 3; CREATE TABLE u LIKE t",
        "ALTER TABLE p ADD f FLOAT DEFAULT 1.2345678, ADD d DATE DEFAULT '2027-01-02'",
        "CREATE TABLE t (n INT) PARTITION BY HASH (n); ALTER TABLE t REMOVE PARTITIONING"
      })
  void repairGivesMysqlsOwnDefinition(String migration, FollowedDatabase database)
      throws Exception {
    String script = TABLES + "; " + migration;
    RepairPlanner.Shard migrated = createShard(script, database);
    Map<String, String> expected = RecordedRollout.readTexts(database);
    for (boolean usesFile : List.of(true, false)) {
      TableScripts scripts = new TableScripts();
      String repair =
          new RepairPlanner(
                  new TreeMap<>(Map.of(0, migrated, 1, migrated, 2, createShard(TABLES, database))),
                  usesFile ? replayScript(script, scripts) : null,
                  DdlRules.OFFLINE,
                  /* allowsBreaking= */ true,
                  new Tables(new TrialServer(database), expected, scripts))
              .planRepair(Map.of())
              .format(_ -> "");
      if (migration.contains("INT REFERENCES")
          && database.session.getVersion().enforcesColumnReferences()) {
        // The clause has made a foreign key, which a repair does not add to an existing table.
        assertThat(repair).contains("not repaired in table p", "p_ibfk_1");
        assertThat(repair.replaceAll("(?m)^-- .*", "")).isBlank();
        continue;
      }
      assertThat(repair).startsWith("-- shard 2");
      database.execute(repair.replaceAll("(?m)^-- .*", "").strip().split(";"));
      assertThat(RecordedRollout.readTexts(database)).as(repair).isEqualTo(expected);
      database.check();
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ALTER TABLE p MODIFY id BIGINT | error 3780
          ALTER TABLE c MODIFY n BIGINT  | error 3780
          DROP TABLE v; CREATE TABLE v (a INT, b TEXT, g INT) | error 3106
          ALTER TABLE v RENAME COLUMN b TO c; ALTER TABLE v RENAME COLUMN a TO b, ADD KEY (g) | , FORCE;
          ALTER TABLE v ADD e ENUM('a', '?') | MySQL does not show
          """)
  void printsNoStatementThatFailsOrCorruptsTheTable(
      String migration, String expected, FollowedDatabase database) throws Exception {
    String tables = TABLES + "; CREATE TABLE v (a INT, b TEXT, g INT AS (1))";
    TableScripts scripts = new TableScripts();
    RepairPlanner planner =
        new RepairPlanner(
            new TreeMap<>(Map.of(0, createShard(tables, database))),
            replayScript(tables + "; " + migration, scripts),
            DdlRules.OFFLINE,
            true,
            new Tables(new TrialServer(database), Map.of(), scripts));
    assertThat(planner.planRepair(Map.of()).format()).contains(expected);
  }

  private static IntendedSchema replayScript(String script, TableScripts scripts) {
    IntendedSchema intended = new IntendedSchema();
    new SchemaReplay(
            DdlRules.OFFLINE,
            (sql, changes) -> {
              intended.applyChanges(changes);
              scripts.addStatement(sql, changes);
            })
        .applyScript(MigrationScript.parse(script));
    return intended;
  }

  private static RepairPlanner.Shard createShard(String script, FollowedDatabase database)
      throws Exception {
    database.reset();
    database.executeAndCheck(script.split("; "));
    TableOrigins.Builder origins = new TableOrigins.Builder();
    for (SavedChange change : database.history.getChangesAfter(0)) {
      Set<String> changed = new HashSet<>();
      Set<String> removed = new HashSet<>();
      change
          .tables()
          .forEach(table -> (table.after() == null ? removed : changed).add(table.name()));
      origins.addChange(change.ddl(), null, changed, removed);
    }
    return new RepairPlanner.Shard(database.history.catalog().toSortedMap(), origins.build());
  }

  /** The repaired shard is {@code server}, and the others have {@code texts}. */
  private record Tables(TrialServer server, Map<String, String> texts, TableScripts scripts)
      implements MysqlTables {
    @Override
    public TableText getText(int shard, String table) {
      return new TableText(texts.get(table));
    }

    @Override
    public TableText replayTable(String table) {
      TableScripts.Script script = scripts.getScript(table);
      return runTrial(
          new TryStatements(
              script.statements(), List.of(table), false, true, script.collation().name()));
    }

    @Override
    public TableText tryStatements(
        int shard, List<String> statements, String table, boolean copiesTables) {
      return runTrial(new TryStatements(statements, List.of(table), copiesTables, true, null));
    }

    private TableText runTrial(TryStatements trial) {
      return new TableText(server.runTrial(trial).get(trial.tables().getFirst()));
    }
  }
}
