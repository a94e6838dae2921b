package io.schemalog.sql.ddl;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.IndexDefinition;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.sql.revert.Revert;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

/**
 * Reverts random rollouts after random later DDL, reverts and pruning. Every table, column and
 * index has a unique comment, by which the checks identify it without ids. {@code -Drevert.seeds=N}
 * selects the number of runs.
 */
class RevertModelTest {
  private static final int SEED_COUNT = Integer.getInteger("revert.seeds", 1_000);
  private static final int STEP_COUNT = 25;
  private static final List<String> TABLES = List.of("t", "u", "v");
  private static final List<String> COLUMNS = List.of("a", "b", "c", "d");
  private static final List<String> TYPES =
      List.of("INT", "BIGINT", "INT NOT NULL", "INT DEFAULT 1");

  /** A rollout, with the state of each object around it, and the SQL that undid it at its end. */
  private record Applied(
      String id, Map<String, String> before, Map<String, String> after, List<String> undoSql) {}

  @Test
  void revertUndoesItsRolloutAndNothingElse() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      new Run(seed, false).run();
    }
  }

  @Test
  void detectsRevertThatReplaysStoredSql() {
    assertThatThrownBy(
            () -> {
              for (int seed = 0; seed < 1_000; seed++) {
                new Run(seed, true).run();
              }
            })
        .hasMessageContaining("an object that the revert changed");
  }

  private static final class Run {
    private final Random random;
    private final boolean replaysSql;
    private final List<String> log = new ArrayList<>();
    private final TestShard shard = new TestShard();
    private final List<Applied> revertible = new ArrayList<>();
    private int objectCount;
    private int rolloutCount;

    Run(int seed, boolean replaysSql) {
      this.random = new Random(new Random(seed).nextLong());
      this.replaysSql = replaysSql;
      log.add("seed " + seed);
    }

    void run() {
      for (int step = 0; step < STEP_COUNT; step++) {
        int choice = random.nextInt(10);
        if (choice < 4) {
          runRollout();
        } else if (choice < 6) {
          executeStatement(null);
        } else if (choice < 7) {
          shard.prune();
          log.add("prune");
        } else if (!revertible.isEmpty()) {
          int age = random.nextInt(1 + random.nextInt(revertible.size()));
          revertRollout(revertible.get(revertible.size() - 1 - age));
        }
      }
    }

    private void runRollout() {
      String id = "r" + ++rolloutCount;
      Map<String, String> before = describeObjects();
      for (int count = random.nextInt(3); count >= 0; count--) {
        executeStatement(id);
      }
      addRevertible(id, before);
    }

    private void addRevertible(String id, Map<String, String> before) {
      Revert revert = shard.planRevert(id);
      assertThat(revert.conflicts()).as("conflicts without a later change: %s", log).isEmpty();
      List<String> undoSql =
          revert.changes().stream().flatMap(change -> change.statements().stream()).toList();
      revertible.add(new Applied(id, before, describeObjects(), undoSql));
    }

    private void revertRollout(Applied rollout) {
      String id = "r" + ++rolloutCount;
      log.add(id + ": revert " + rollout.id());
      Map<String, String> before = describeObjects();
      if (!(replaysSql
          ? replaySql(rollout, id)
          : shard.revert(rollout.id(), id).conflicts().isEmpty())) {
        assertThat(describeObjects())
            .as("after a refusal: %s", log)
            .matches(after -> replaysSql || after.equals(before));
        return;
      }
      Map<String, String> after = describeObjects();
      Set<String> comments = new HashSet<>();
      List.of(before, after, rollout.before(), rollout.after())
          .forEach(objects -> comments.addAll(objects.keySet()));
      for (String comment : comments) {
        if (!Objects.equals(before.get(comment), after.get(comment))) {
          assertThat(before.get(comment) + " -> " + after.get(comment))
              .as("%s is an object that the revert changed: %s", comment, log)
              .isEqualTo(rollout.after().get(comment) + " -> " + rollout.before().get(comment));
        } else if (!replaysSql
            && !Objects.equals(rollout.before().get(comment), rollout.after().get(comment))) {
          assertThat(after.get(comment))
              .as("%s is an object that the rollout changed: %s", comment, log)
              .isEqualTo(rollout.before().get(comment));
        }
      }
      revertible.remove(rollout);
      addRevertible(id, before);
    }

    private boolean replaySql(Applied rollout, String id) {
      try {
        rollout.undoSql().forEach(sql -> shard.execute(id, sql));
        return true;
      } catch (SqlException _) {
        return false;
      }
    }

    /** Tries statements until one resolves. */
    private void executeStatement(String rolloutId) {
      while (true) {
        String sql = generateStatement();
        try {
          shard.execute(rolloutId, sql);
          log.add(rolloutId + ": " + sql);
          return;
        } catch (SqlException _) {
          // It names something that is missing, or a name that is taken.
        }
      }
    }

    private String generateStatement() {
      String table = pick(TABLES);
      String other = pick(TABLES);
      if (!shard.getTables().containsKey(table)) {
        return "CREATE TABLE %s (id INT PRIMARY KEY %s, a INT %s) %s"
            .formatted(table, createComment(), createComment(), createComment());
      }
      return switch (random.nextInt(14)) {
        case 0 -> "DROP TABLE " + table;
        case 1 -> "TRUNCATE " + table;
        case 2 -> "RENAME TABLE " + table + " TO " + other;
        case 3 -> "RENAME TABLE %1$s TO hold, %2$s TO %1$s, hold TO %2$s".formatted(table, other);
        default ->
            "ALTER TABLE "
                + table
                + " "
                + generateClause(table)
                + (random.nextInt(3) == 0 ? ", " + generateClause(table) : "");
      };
    }

    private String generateClause(String table) {
      String name = pick(COLUMNS);
      String other = pick(COLUMNS);
      String index = "k" + random.nextInt(2);
      String position = random.nextInt(4) == 0 ? " FIRST" : "";
      Column column = shard.getTable(table).definition().findColumn(name);
      return switch (column == null ? 0 : random.nextInt(10)) {
        case 0 -> "ADD " + name + " " + pick(TYPES) + " " + createComment() + position;
        case 1, 2 -> "DROP " + name;
        case 3 -> "RENAME COLUMN " + name + " TO " + other;
        case 4 -> "RENAME COLUMN %1$s TO %2$s, RENAME COLUMN %2$s TO %1$s".formatted(name, other);
        case 5, 6 ->
            "MODIFY %s %s COMMENT '%s'%s".formatted(name, pick(TYPES), column.comment(), position);
        case 7 ->
            "ADD KEY %s (%s, %s) %s"
                .formatted(index, name, random.nextBoolean() ? "id" : other, createComment());
        case 8 -> "DROP KEY " + index;
        default -> "RENAME KEY " + index + " TO k" + random.nextInt(2);
      };
    }

    private String createComment() {
      return "COMMENT 'o" + ++objectCount + "'";
    }

    private String pick(List<String> values) {
      return values.get(random.nextInt(values.size()));
    }

    private Map<String, String> describeObjects() {
      Map<String, String> objects = new HashMap<>();
      shard
          .getTables()
          .forEach((name, version) -> {
            TableDefinition table = version.definition();
            addObject(objects, table.comment(), name);
            for (Column column : table.columns()) {
              addObject(
                  objects,
                  column.comment(),
                  List.of(
                      table.comment(),
                      column.name(),
                      column.type(),
                      column.nullable(),
                      column.defaultValue()));
            }
            for (IndexDefinition index : table.indexes()) {
              if (!index.isUnique()) {
                List<String> parts =
                    index.parts().stream()
                        .map(part -> table.findColumnById(part.columnId()).comment())
                        .toList();
                addObject(objects, index.comment(), index.name() + parts);
              }
            }
          });
      return objects;
    }

    private void addObject(Map<String, String> objects, String comment, Object state) {
      assertThat(objects.put(comment, state.toString()))
          .as("a second %s: %s", comment, log)
          .isNull();
    }
  }
}
