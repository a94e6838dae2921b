package io.schemalog.sql.drift;

import static io.schemalog.sql.drift.ModelCluster.ALL_SHARDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.catalog.ColumnLineage;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.identity.TableEquivalence;
import io.schemalog.sql.ddl.DdlResolver;
import io.schemalog.sql.drift.ModelShard.Address;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Repairs random drift. Each column's values have the meaning of the statement that added it, which
 * the planner cannot see. {@code -Drepair.seeds=N} sets the number of seeds.
 */
class RepairModelTest {
  private static final int SEED_COUNT = Integer.getInteger("repair.seeds", 500);

  private int repairCount;
  private int completeCount;
  private int movedCount;

  @Test
  void noValueIsLostOrChangesItsMeaning() {
    runSeeds(SEED_COUNT, UnaryOperator.identity());

    System.out.printf(
        "%d seeds: %d repairs, %d of them complete; %d columns moved%n",
        SEED_COUNT, repairCount, completeCount, movedCount);
    assertThat(completeCount).isGreaterThan(repairCount * 3 / 4);
    assertThat(movedCount).isGreaterThan(SEED_COUNT);
  }

  /** Each has drift that resembles another, whose repair discards other values. */
  @ParameterizedTest
  @ValueSource(
      ints = {5130, 18411, 27197, 29313, 34436, 34747, 36435, 42542, 73519, 75783, 88286, 112336})
  void ambiguousDriftLosesNoValue(int seed) {
    runSeed(new ModelCluster(), new Random(new Random(seed).nextLong()), UnaryOperator.identity());

    assertThat(completeCount).isLessThan(repairCount);
  }

  /** Each has two shards that add one column by separate statements, and one that renames it. */
  @ParameterizedTest
  @ValueSource(ints = {65060, 66404, 69656})
  void separatelyAddedColumnIsNotRenamed(int seed) {
    runSeed(new ModelCluster(), new Random(new Random(seed).nextLong()), UnaryOperator.identity());

    assertThat(completeCount).isLessThan(repairCount);
  }

  @Test
  void catchesTablesMatchedByName() {
    assertFaultIsCaught(shard -> {
      TableOrigins.Builder origins = new TableOrigins.Builder();
      for (String table : shard.tables().keySet()) {
        origins.addChange(
            "CREATE TABLE", "r1", Collections.singleton(table), Collections.emptySet());
      }
      return new RepairPlanner.Shard(shard.tables(), origins.build());
    });
  }

  @Test
  void catchesColumnsMatchedByName() {
    assertFaultIsCaught(shard -> {
      Map<String, TableDefinition> tables = new TreeMap<>(shard.tables());
      tables.replaceAll((_, table) ->
          table.withColumns(
              table.columns().stream()
                  .map(column -> column.withLineage(ColumnLineage.NEW))
                  .toList()));
      return new RepairPlanner.Shard(tables, shard.origins());
    });
  }

  private void assertFaultIsCaught(UnaryOperator<RepairPlanner.Shard> fault) {
    assertThatThrownBy(() -> runSeeds(500, fault))
        .hasMessageFindingMatch("lost value|changed meaning|hidden drift");
  }

  private void runSeeds(int seedCount, UnaryOperator<RepairPlanner.Shard> fault) {
    for (int seed = 0; seed < seedCount; seed++) {
      ModelCluster cluster = new ModelCluster();
      try {
        runSeed(cluster, new Random(new Random(seed).nextLong()), fault);
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError(
            "seed " + seed + ": " + e.getMessage() + "\n" + String.join("\n", cluster.trace), e);
      }
    }
  }

  /** Runs rounds of a complete rollout, drift and a repair, for as long as the repairs succeed. */
  private void runSeed(
      ModelCluster cluster, Random random, UnaryOperator<RepairPlanner.Shard> fault) {
    RandomMigrations migrations = new RandomMigrations(random);
    List<String> file =
        new ArrayList<>(
            List.of(RandomMigrations.formatCreation("t"), RandomMigrations.formatCreation("u")));
    cluster.rollOut(ALL_SHARDS, file.toArray(String[]::new));
    for (int round = 0; round < 3; round++) {
      List<String> common = migrations.createScript(cluster.shards.getFirst().getTables());
      cluster.rollOut(ALL_SHARDS, common.toArray(String[]::new));
      file.addAll(common);
      List<Integer> order = new ArrayList<>(ALL_SHARDS);
      Collections.shuffle(order, random);
      if (random.nextInt(8) == 0) {
        cluster.trace.add("evict the history of shard " + order.getFirst());
        cluster.shards.get(order.getFirst()).evictHistory();
        Collections.shuffle(order, random);
      }
      List<Integer> reached = order.subList(0, 1 + random.nextInt(2));
      ModelShard canary = cluster.shards.get(reached.getFirst());
      List<String> script = migrations.createScript(canary.getTables());
      if (random.nextBoolean()) {
        cluster.runDirectly(reached, script.toArray(String[]::new));
      } else {
        cluster.rollOut(reached, script.toArray(String[]::new));
        checkUnfinishedRollout(cluster, script, fault);
      }
      ModelShard last = cluster.shards.get(order.getLast());
      boolean usesFile = round == 0 && random.nextInt(3) == 0;
      if (usesFile) {
        file.addAll(script);
      } else if (random.nextInt(4) == 0) {
        cluster.rollOut(
            List.of(order.getLast()),
            migrations.createScript(last.getTables()).toArray(String[]::new));
      }
      String text = usesFile ? String.join(";\n", file) : null;
      repair(cluster, text, false, fault);
      if (!repair(cluster, text, true, fault)) {
        return;
      }
    }
  }

  /** While the rollout is only paused, no statement may name one of its tables. */
  private static void checkUnfinishedRollout(
      ModelCluster cluster, List<String> script, UnaryOperator<RepairPlanner.Shard> fault) {
    Map<String, String> excluded = new HashMap<>();
    for (String sql : script) {
      DdlResolver.parse(sql, ModelShard.RULES)
          .listTableNames()
          .forEach(table -> excluded.put(table, "unfinished"));
    }
    assertThat(cluster.planRepair(null, true, excluded, fault).format().lines())
        .filteredOn(line -> !line.startsWith("--"))
        .noneMatch(
            line -> excluded.keySet().stream().anyMatch(table -> line.contains("`" + table + "`")));
  }

  /** Runs one repair, checks it, and returns whether it was complete. */
  private boolean repair(
      ModelCluster cluster,
      @Nullable String file,
      boolean allowsBreaking,
      UnaryOperator<RepairPlanner.Shard> fault) {
    cluster.trace.add("repair; file: " + (file != null) + ", --allow-breaking: " + allowsBreaking);
    List<Map<String, Address>> before =
        cluster.shards.stream().map(ModelShard::getAddressesByMeaning).toList();
    RepairScript script = cluster.planRepair(file, allowsBreaking, Map.of(), fault);
    cluster.runScript(script);
    List<Map<String, Address>> after =
        cluster.shards.stream().map(ModelShard::getAddressesByMeaning).toList();
    for (int shard : ALL_SHARDS) {
      before
          .get(shard)
          .forEach((meaning, oldAddress) -> {
            Address address = after.get(shard).get(meaning);
            String subject = "%s of shard %d, now %s".formatted(oldAddress, shard, address);
            assertThat(address != null || allowsBreaking).as("lost value: " + subject).isTrue();
            List<Integer> others = ALL_SHARDS.stream().filter(other -> other != shard).toList();
            if (address != null && isRenamed(oldAddress, address)) {
              movedCount++;
              assertThat(others)
                  .as("changed meaning: " + subject)
                  .anyMatch(other -> address.equals(after.get(other).get(meaning)));
            }
            for (int other : others) {
              Address otherAddress = after.get(other).get(meaning);
              if (otherAddress != null
                  && (!script.hasOmissions()
                      || looksEqual(cluster, shard, other, otherAddress, oldAddress))) {
                assertThat(address)
                    .as((address == null ? "lost value: " : "hidden drift: ") + subject)
                    .isEqualTo(otherAddress);
              }
            }
          });
    }
    if (allowsBreaking) {
      repairCount++;
      completeCount += script.hasOmissions() ? 0 : 1;
    }
    if (script.hasOmissions()) {
      return false;
    }
    assertThat(cluster.planRepair(file, true, Map.of(), fault).format().lines())
        .as("second repair")
        .allMatch(line -> line.matches("(--|USE) .*"));
    assertThat(
            TableDrift.listDifferingTables(
                cluster.shards.stream().map(ModelShard::getDefinitions).toList()))
        .as("incomplete repair")
        .isEmpty();
    cluster.shards.forEach(shard -> shard.copyMeanings(cluster.shards.getFirst()));
    return true;
  }

  /** The key stands for its table, whose other columns may exist on one shard only. */
  private static boolean isRenamed(Address before, Address after) {
    return before.column().equals("id")
        ? !before.equals(after)
        : !before.column().equals(after.column());
  }

  /** Returns whether both shards have one table of both addresses, and it shows no drift. */
  private static boolean looksEqual(
      ModelCluster cluster, int shard, int other, Address first, Address second) {
    ModelShard firstShard = cluster.shards.get(shard);
    ModelShard secondShard = cluster.shards.get(other);
    Address key = new Address(first.table(), "id");
    return first.table().equals(second.table())
        && firstShard.getAddressesByMeaning().entrySet().stream()
            .filter(entry -> entry.getValue().equals(key))
            .anyMatch(secondShard.getAddressesByMeaning().entrySet()::contains)
        && TableEquivalence.areEquivalent(
            firstShard.getDefinitions().get(first.table()),
            secondShard.getDefinitions().get(first.table()));
  }
}
