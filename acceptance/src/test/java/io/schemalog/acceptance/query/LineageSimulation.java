package io.schemalog.acceptance.query;

import static io.schemalog.acceptance.query.LineageScripts.formatRename;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.ShardKeys;
import io.schemalog.acceptance.query.LineageScripts.Step;
import io.schemalog.acceptance.query.LineageShard.Naming;
import io.schemalog.catalog.Column;
import io.schemalog.catalog.identity.ColumnAlignment;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/**
 * One seed: rounds in which two or three shards drift apart and then agree again, with every check
 * after each statement on each shard. A quarter of the seeds include the upgrade from 0.2.0.
 */
final class LineageSimulation {
  private static final int ROUND_COUNT = 10;

  private final Random random;
  private final LineageScripts scripts;
  private final List<LineageShard> shards = new ArrayList<>();
  private final LineageChecker.Counts counts;
  private final LineageChecker checker;
  private final List<String> trace = new ArrayList<>();
  private boolean isUpgradePending;
  private boolean hasLegacyColumns;
  private boolean hasUpgradedDuringChange;
  private boolean haveRunSameStatements = true;

  /** Whether some column has different recorded names, or legacy ids, on different shards. */
  private boolean hasUnequalLineages;

  LineageSimulation(long seed, UnaryOperator<Column> fault, LineageChecker.Counts counts) {
    this.random = new Random(new Random(seed).nextLong());
    this.scripts = new LineageScripts(random);
    this.counts = counts;
    Map<String, Long> values = new LinkedHashMap<>();
    List.of("a", "b", "c").forEach(name -> values.put(name, scripts.createLineage()));
    int shardCount = 2 + random.nextInt(2);
    for (int shard = 0; shard < shardCount; shard++) {
      shards.add(new LineageShard(ShardKeys.findKeys(shardCount, shard, 1)[0], values, fault));
    }
    this.checker = new LineageChecker(shards, counts);
    this.isUpgradePending = random.nextInt(4) == 0;
  }

  String formatTrace() {
    return String.join("\n", trace);
  }

  void run() {
    for (int round = 0; round < ROUND_COUNT; round++) {
      String rolloutId = "r" + round;
      int kind = random.nextInt(7);
      trace.add("round " + round);
      haveRunSameStatements &= kind < 3;
      switch (kind) {
        case 0, 1 -> runOnAllShards(rolloutId);
        case 2 -> runOnAllShards(null);
        case 3 -> runAndRevertCanaries(rolloutId, true);
        case 4 -> runAndRevertCanaries(rolloutId, false);
        case 5 -> runDetour();
        default -> addColumnsInDifferentWays();
      }
      // A rollout aligns the lineages, and so must leave no refusal behind.
      checkAgreement(hasUnequalLineages && kind > 1);
      if (upgradeSometimes()) {
        hasUnequalLineages = !haveRunSameStatements;
        checkAgreement(hasUnequalLineages);
      }
      hasUnequalLineages |= hasUpgradedDuringChange;
    }
  }

  /** Runs a rollout or, if {@code rolloutId} is null, the same DDL on each shard's target. */
  private void runOnAllShards(String rolloutId) {
    List<Step> script = scripts.createScript(listNames());
    ColumnAlignment alignment = rolloutId == null ? ColumnAlignment.NONE : computeAlignment();
    List<Set<Naming>> removedEarlier =
        shards.stream().map(shard -> Set.copyOf(shard.getRemovedNamings())).toList();
    int[] progress = new int[shards.size()];
    for (int shard : shuffleSteps(Collections.nCopies(shards.size(), script))) {
      alterTable(shard, script.get(progress[shard]++), alignment, rolloutId);
      for (int behind = 0; behind < shards.size(); behind++) {
        if (progress[behind] < progress[shard]) {
          checkPendingColumns(behind, shard, removedEarlier.get(shard), rolloutId != null);
        }
      }
      hasUpgradedDuringChange |= haveRunSameStatements && upgradeSometimes();
    }
  }

  /**
   * A shard that is behind may call an absence final only if it once removed that column itself,
   * which nothing tells from being ahead. Outside a rollout, any column of that name is that
   * column.
   */
  private void checkPendingColumns(
      int behind, int ahead, Set<Naming> removedEarlier, boolean isRollout) {
    LineageShard other = shards.get(ahead);
    Set<Naming> removed = shards.get(behind).getRemovedNamings();
    for (String name : LineageChecker.listFinalAbsences(shards.get(behind), other)) {
      Naming naming = new Naming(other.getValues().get(name), name);
      boolean isRegained =
          other.getRemovedNamings().contains(naming) && !removedEarlier.contains(naming);
      assertThat(
              isRollout
                  ? removed.contains(naming) && !isRegained
                  : removed.stream().anyMatch(each -> each.name().equals(name)))
          .as("wrong answer: shard %d is yet to receive %s", behind, name)
          .isTrue();
    }
  }

  /** Some shards run one script, or each its own, and then revert it in any order. */
  private void runAndRevertCanaries(String rolloutId, boolean isSameScript) {
    Map<String, Long> earlierValues = shards.getFirst().getValues();
    List<Step> common = scripts.createScript(listNames());
    List<List<Step>> scriptsByShard = new ArrayList<>();
    for (int shard = 0; shard < shards.size(); shard++) {
      List<Step> script = isSameScript ? common : scripts.createScript(listNames());
      scriptsByShard.add(random.nextInt(3) == 0 ? List.of() : script);
    }
    runScripts(scriptsByShard, computeAlignment(), rolloutId);
    for (int shard : shuffleSteps(scriptsByShard).stream().distinct().toList()) {
      trace.add("shard " + shard + ": revert");
      shards.get(shard).revertRollout(rolloutId, earlierValues);
      checkShards();
    }
  }

  /** One shard runs DDL that leaves its columns as they were. */
  private void runDetour() {
    List<String> names = listNames();
    int index = random.nextInt(names.size());
    String name = names.get(index);
    String other = scripts.listFreeNames(names).stream().findFirst().orElse("temporary");
    Step addition =
        new Step(
            "ADD " + name + " INT AFTER " + (index == 0 ? "id" : names.get(index - 1)),
            Map.of(name, shards.getFirst().getValues().get(name)));
    List<Step> script =
        switch (random.nextInt(4)) {
          case 0 ->
              List.of(new Step(formatRename(name, other)), new Step(formatRename(other, name)));
          case 1 ->
              List.of(
                  new Step("ADD " + other + " INT", Map.of(other, scripts.createLineage())),
                  new Step("DROP " + other));
          case 2 -> List.of(new Step("DROP " + name + ", " + addition.clauses()));
          default -> {
            hasUnequalLineages |= !isNeverRenamed(name);
            yield List.of(new Step("DROP " + name), addition);
          }
        };
    int shard = random.nextInt(shards.size());
    script.forEach(step -> alterTable(shard, step, ColumnAlignment.NONE, null));
  }

  /** A separate ADD starts a lineage, which equals another shard's only if that has no renames. */
  private boolean isNeverRenamed(String name) {
    long lineage = shards.getFirst().getValues().get(name);
    return shards.stream()
        .flatMap(shard -> shard.getRemovedNamings().stream())
        .allMatch(naming -> (naming.lineage() == lineage) == naming.name().equals(name));
  }

  /** Each shard adds the same two columns, in either order, and perhaps under a misspelt name. */
  private void addColumnsInDifferentWays() {
    List<String> free = scripts.listFreeNames(listNames());
    if (free.size() < 2) {
      return;
    }
    String last = listNames().getLast();
    long firstLineage = scripts.createLineage();
    Step second =
        new Step("ADD " + free.get(1) + " INT", Map.of(free.get(1), scripts.createLineage()));
    List<List<Step>> scriptsByShard = new ArrayList<>();
    for (int shard = 0; shard < shards.size(); shard++) {
      List<Step> script = new ArrayList<>();
      String name = free.getFirst();
      if (random.nextInt(4) == 0) {
        // Until it is renamed, nothing relates the misspelt column to those of other shards.
        String misspelt = "misspelt" + scripts.createLineage();
        LineageShard target = shards.get(shard);
        trace.add(
            "shard " + shard + ": ADD " + misspelt + ", then " + formatRename(misspelt, name));
        target.alterTable(
            new Step("ADD " + misspelt + " INT", Map.of(misspelt, firstLineage)),
            ColumnAlignment.NONE,
            null);
        target.alterTable(new Step(formatRename(misspelt, name)), ColumnAlignment.NONE, null);
        hasUnequalLineages = true;
      } else {
        script.add(new Step("ADD " + name + " INT AFTER " + last, Map.of(name, firstLineage)));
      }
      script.add(random.nextInt(script.size() + 1), second);
      scriptsByShard.add(script);
    }
    runScripts(scriptsByShard, ColumnAlignment.NONE, null);
  }

  private void runScripts(
      List<List<Step>> scriptsByShard, ColumnAlignment alignment, String rolloutId) {
    int[] progress = new int[shards.size()];
    for (int shard : shuffleSteps(scriptsByShard)) {
      alterTable(shard, scriptsByShard.get(shard).get(progress[shard]++), alignment, rolloutId);
    }
  }

  /** Returns each shard's number once for each of its steps, in random order. */
  private List<Integer> shuffleSteps(List<List<Step>> scriptsByShard) {
    List<Integer> order = new ArrayList<>();
    for (int shard = 0; shard < shards.size(); shard++) {
      order.addAll(Collections.nCopies(scriptsByShard.get(shard).size(), shard));
    }
    Collections.shuffle(order, random);
    return order;
  }

  private void alterTable(int shard, Step step, ColumnAlignment alignment, String rolloutId) {
    trace.add("shard %d: %s (rollout %s)".formatted(shard, step.clauses(), rolloutId));
    LineageShard target = shards.get(shard);
    ColumnAlignment renames =
        rolloutId == null ? target.alignRenames(step, shards) : ColumnAlignment.NONE;
    hasUnequalLineages |= !renames.lineages().isEmpty();
    target.alterTable(step, rolloutId == null ? renames : alignment, rolloutId);
    checkShards();
  }

  private void checkShards() {
    if (random.nextInt(5) == 0) {
      int shard = random.nextInt(shards.size());
      trace.add("shard " + shard + ": prune");
      shards.get(shard).pruneHistory();
    }
    if (checker.checkShards() && !hasUnequalLineages && !hasLegacyColumns) {
      assertThat(checker.differOnlyByAddedColumns()).as("needless refusal of SELECT *").isFalse();
    }
  }

  /** If a refusal remains on equal shards, confirming the names must end it. */
  private void checkAgreement(boolean mayRefuse) {
    assertThat(shards.stream().map(shard -> List.copyOf(shard.getValues().entrySet())).distinct())
        .hasSize(1);
    if (checker.checkShards()) {
      assertThat(mayRefuse).as("needless refusal on equal shards").isTrue();
      counts.confirmationCount++;
      trace.add("confirm all names");
      Step confirmation =
          new Step(
              listNames().stream()
                  .map(name -> formatRename(name, name))
                  .collect(Collectors.joining(", ")));
      shards.forEach(shard -> shard.alterTable(confirmation, ColumnAlignment.NONE, null));
      assertThat(checker.checkShards()).as("needless refusal after confirming").isFalse();
    }
    checker.checkAgreement();
  }

  /** Returns whether the upgrade took place now. */
  private boolean upgradeSometimes() {
    if (!isUpgradePending || random.nextInt(8) != 0) {
      return false;
    }
    trace.add("upgrade");
    shards.forEach(LineageShard::discardLineages);
    isUpgradePending = false;
    hasLegacyColumns = true;
    return true;
  }

  /** Passes through the encoding, as for a router that takes the rollout over. */
  private ColumnAlignment computeAlignment() {
    ColumnAlignment.Builder builder = new ColumnAlignment.Builder();
    shards.forEach(shard -> builder.addShard(shard.getTables()));
    ByteWriter writer = new ByteWriter();
    builder.build().encode(writer);
    return ColumnAlignment.decode(new ByteReader(writer.toByteArray()));
  }

  private List<String> listNames() {
    return List.copyOf(shards.getFirst().getValues().keySet());
  }
}
