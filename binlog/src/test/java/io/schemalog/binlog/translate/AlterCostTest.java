package io.schemalog.binlog.translate;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.innodb.AlterAlgorithm;
import io.schemalog.innodb.AlterCost;
import io.schemalog.rollout.script.ScriptAnalysis;
import io.schemalog.sql.ddl.DdlResolver;
import io.schemalog.sql.ddl.DdlRules;
import io.schemalog.sql.ddl.InMemorySchema;
import io.schemalog.sql.ddl.StorageTracker;
import io.schemalog.sql.ddl.syntax.DdlParser;
import io.schemalog.sql.ddl.syntax.DdlStatement;
import io.schemalog.sql.script.MigrationScript;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The predicted cost of seeded statements is the cheapest that MySQL accepts. {@code
 * -Dbinlog.statements=N} and {@code -Dbinlog.firstSeed=N} select the seeds.
 */
@ExtendWith(MysqlExtension.class)
final class AlterCostTest {
  private static final String PARENT = "CREATE TABLE t1 (id INT PRIMARY KEY)";

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void predictsTheCheapestAlgorithmThatMysqlAccepts(
      boolean isPartitioned, FollowedDatabase database) throws Exception {
    int firstSeed = Integer.getInteger("binlog.firstSeed", 0);
    int seedCount = Integer.getInteger("binlog.statements", 400);
    Map<String, Integer> counts = new TreeMap<>();
    List<String> failures = new ArrayList<>();
    database.execute("SET sql_log_bin = 0", PARENT);
    for (int seed = firstSeed; seed < firstSeed + seedCount; seed++) {
      RandomAlterations random = new RandomAlterations(seed);
      String create = isPartitioned ? random.createPartitionedTable() : random.createTable();
      String alter;
      AlterCost predicted;
      try {
        InMemorySchema schema = new InMemorySchema(Map.of());
        applyStatement(PARENT, schema);
        TableDefinition source = applyStatement(create, schema);
        StorageTracker storage = new StorageTracker();
        storage.applyStatement(DdlParser.parseStatement(create), true);
        alter = "ALTER TABLE t0 " + random.createClauses(source);
        predicted =
            AlterCost.predict(
                ((DdlStatement.AlterTable) DdlParser.parseStatement(alter)).clauses(),
                source,
                applyStatement(alter, schema),
                storage.findScheme("t0"));
      } catch (SqlException _) {
        continue;
      }
      String actual = measureCost(create, alter, database);
      if (actual != null) {
        counts.merge(actual, 1, Integer::sum);
        if (!actual.equals(formatCost(predicted.algorithm(), predicted.blocksWrites()))) {
          failures.add(
              "Seed %d: MySQL %s, %s\n  %s;\n  %s"
                  .formatted(seed, actual, predicted, create, alter));
        }
      }
    }
    System.out.println(counts + ", " + failures.size() + " mispredicted");
    assertThat(String.join("\n", failures)).isEmpty();
    assertThat(counts).containsKeys("INSTANT", "IN_PLACE", "REBUILD", "COPY, blocking");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"DROP KEY f", "DROP v", "DROP KEY f, ADD w INT AS (n), DROP KEY k", "DROP KEY k"})
  void predictsDroppedIndexesOfAPartitionedTable(String clauses, FollowedDatabase database)
      throws Exception {
    String create =
        "CREATE TABLE t0 (n INT, v INT AS (n), KEY (v), KEY k (n), KEY f ((n + 1))) PARTITION BY HASH (n)";
    checkBlockingNote(create, clauses, database);
  }

  private static void checkBlockingNote(String create, String clauses, FollowedDatabase database)
      throws Exception {
    String alter = "ALTER TABLE t0 " + clauses;
    List<String> notes =
        ScriptAnalysis.analyze(
                MigrationScript.parse(create + ";" + alter),
                new InMemorySchema(Map.of()),
                DdlRules.OFFLINE,
                false)
            .listNotes(1);
    assertThat(notes.toString().contains("blocking"))
        .isEqualTo(measureCost(create, alter, database).contains("blocking"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"DROP v, ADD z INT", "DROP v, DROP c, ADD z INT", "DROP v, DROP c"})
  void predictsADroppedVirtualColumnBesideOtherColumns(String clauses, FollowedDatabase database)
      throws Exception {
    checkBlockingNote("CREATE TABLE t0 (n INT, c INT, v INT AS (n))", clauses, database);
  }

  private static TableDefinition applyStatement(String sql, InMemorySchema schema) {
    schema.applyChanges(
        DdlResolver.parse(sql, DdlRules.OFFLINE).resolve(schema.getTables(), Instant.EPOCH));
    return schema.getTables().get(schema.getTables().containsKey("t0") ? "t0" : "t1").definition();
  }

  /** Returns null if MySQL refuses a statement with every algorithm. A rebuild gives a new id. */
  private static @Nullable String measureCost(
      String create, String alter, FollowedDatabase database) throws SQLException {
    database.execute("DROP TABLE IF EXISTS t0");
    if (!tryExecute(create, database)) {
      return null;
    }
    String idQuery =
        "SELECT MAX(space) FROM information_schema.innodb_tables WHERE name LIKE 'orders/t0%'";
    String oldId = database.session.queryValue(idQuery);
    if (tryExecute(alter + ", ALGORITHM = INSTANT", database)) {
      return formatCost(AlterAlgorithm.INSTANT, false);
    }
    for (boolean blocksWrites : List.of(false, true)) {
      if (tryExecute(
          alter + ", ALGORITHM = INPLACE" + (blocksWrites ? "" : ", LOCK = NONE"), database)) {
        boolean isRebuilt = !database.session.queryValue(idQuery).equals(oldId);
        return formatCost(
            isRebuilt ? AlterAlgorithm.REBUILD : AlterAlgorithm.IN_PLACE, blocksWrites);
      }
    }
    return tryExecute(alter, database) ? formatCost(AlterAlgorithm.COPY, true) : null;
  }

  private static boolean tryExecute(String sql, FollowedDatabase database) {
    try {
      database.execute(sql);
      return true;
    } catch (SQLException _) {
      return false;
    }
  }

  private static String formatCost(AlterAlgorithm algorithm, boolean blocksWrites) {
    return algorithm + (blocksWrites ? ", blocking" : "");
  }
}
