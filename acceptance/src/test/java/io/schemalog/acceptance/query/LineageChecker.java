package io.schemalog.acceptance.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.identity.TableEquivalence;
import io.schemalog.sql.query.merge.PositionalInserts;
import io.schemalog.tracker.TableLineage;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;

/** Compares what the router's code concludes from definitions with what the values show. */
final class LineageChecker {
  /** Totals over all seeds. A refusal is needless if no column that it reads has two names. */
  static final class Counts {
    long answerCount;
    long requiredRefusalCount;
    long needlessRefusalCount;
    long confirmationCount;
  }

  private final List<LineageShard> shards;
  private final Counts counts;
  private final InMemoryCluster cluster;

  LineageChecker(List<LineageShard> shards, Counts counts) {
    this.shards = shards;
    this.counts = counts;
    this.cluster = new InMemoryCluster(shards.size());
  }

  /** Runs every check, and returns whether {@code SELECT *} was refused needlessly. */
  boolean checkShards() {
    loadRows();
    for (LineageShard shard : shards) {
      checkPositionalInsert(shard);
      for (LineageShard other : shards) {
        if (TableEquivalence.areEquivalent(shard.getDefinition(), other.getDefinition())) {
          assertThat(listRenamedColumns(shard, other)).as("hidden drift").isEmpty();
        }
      }
    }
    for (String name : shards.getFirst().getValues().keySet()) {
      if (shards.stream().allMatch(shard -> shard.getValues().containsKey(name))) {
        checkSelect("id, " + name, List.of(name));
      }
    }
    return checkSelect("*", null);
  }

  /** Checks that shards which have made the same changes show no sign of a difference. */
  void checkAgreement() {
    for (LineageShard shard : shards) {
      assertThat(PositionalInserts.findOrderMismatch(shard.getDefinition(), listDefinitions()))
          .as("needless refusal of an INSERT")
          .isNull();
      assertThat(listDefinitions())
          .as("needless drift")
          .allMatch(other -> TableEquivalence.areEquivalent(shard.getDefinition(), other));
    }
  }

  /** Returns the columns of {@code other} whose absence on {@code shard} is reported as final. */
  static List<String> listFinalAbsences(LineageShard shard, LineageShard other) {
    TableLineage lineage = TableLineage.of(shard.getHistory(), LineageShard.TABLE);
    TableLineage otherLineage = TableLineage.of(other.getHistory(), LineageShard.TABLE);
    return other.getDefinition().columns().stream()
        .filter(column -> shard.getDefinition().findColumn(column.name()) == null)
        .filter(column ->
            switch (lineage.explainAbsence(column, shard.getDefinition(), other.getDefinition())) {
              case PENDING -> false;
              case DROPPED -> true;
              case RENAMED -> otherLineage.hasAlwaysKeptName(column);
            })
        .map(Column::name)
        .toList();
  }

  /** Returns whether, of any two shards, one has every lineage that the other has. */
  boolean differOnlyByAddedColumns() {
    BiPredicate<LineageShard, LineageShard> contains =
        (shard, other) -> shard.getValues().values().containsAll(other.getValues().values());
    return shards.stream()
        .allMatch(shard ->
            shards.stream()
                .allMatch(other -> contains.test(shard, other) || contains.test(other, shard)));
  }

  /** {@code names} is null for {@code *}. Returns whether the query was refused needlessly. */
  private boolean checkSelect(String items, List<String> names) {
    Set<String> renamed = new HashSet<>();
    shards.forEach(
        shard -> shards.forEach(other -> renamed.addAll(listRenamedColumns(shard, other))));
    boolean mustRefuse = names == null ? !renamed.isEmpty() : renamed.containsAll(names);
    StatementOutcome outcome = cluster.execute("SELECT " + items + " FROM t");
    if (outcome.errorNumber() != 0) {
      assertThat(outcome.errorNumber()).isEqualTo(SqlError.SCHEMA_MISMATCH.number());
      counts.requiredRefusalCount += mustRefuse ? 1 : 0;
      counts.needlessRefusalCount += mustRefuse ? 0 : 1;
      return !mustRefuse;
    }
    counts.answerCount++;
    assertThat(mustRefuse).as("wrong answer to SELECT %s: %s", items, outcome).isFalse();
    List<String> expectedNames =
        names != null
            ? names
            : shards.getFirst().getValues().keySet().stream()
                .filter(
                    name -> shards.stream().allMatch(shard -> shard.getValues().containsKey(name)))
                .toList();
    assertThat(outcome.labels().subList(1, outcome.labels().size())).isEqualTo(expectedNames);
    assertThat(outcome.rows())
        .isEqualTo(shards.stream().map(shard -> formatRow(shard, expectedNames, "|")).toList());
    return false;
  }

  /** An accepted row must mean the same on each shard that would accept it too. */
  private void checkPositionalInsert(LineageShard shard) {
    if (PositionalInserts.findOrderMismatch(shard.getDefinition(), listDefinitions()) != null) {
      return;
    }
    List<Long> lineages = List.copyOf(shard.getValues().values());
    for (LineageShard other : shards) {
      List<Long> otherLineages = List.copyOf(other.getValues().values());
      for (int index = 0;
          lineages.size() == otherLineages.size() && index < lineages.size();
          index++) {
        assertThat(otherLineages.indexOf(lineages.get(index)))
            .as("wrong answer to an INSERT")
            .isIn(index, -1);
      }
    }
  }

  /** Returns the names on {@code shard} of the lineages that {@code other} has under another. */
  private static List<String> listRenamedColumns(LineageShard shard, LineageShard other) {
    return shard.getValues().entrySet().stream()
        .filter(column ->
            other.getValues().containsValue(column.getValue())
                && !column.getValue().equals(other.getValues().get(column.getKey())))
        .map(Map.Entry::getKey)
        .toList();
  }

  private List<TableDefinition> listDefinitions() {
    return shards.stream().map(LineageShard::getDefinition).toList();
  }

  private void loadRows() {
    for (int index = 0; index < shards.size(); index++) {
      LineageShard shard = shards.get(index);
      cluster.replaceTable(index, LineageShard.TABLE, shard.getDefinition());
      List<String> names = new ArrayList<>(shard.getValues().keySet());
      cluster.runOnShard(index, "INSERT INTO t VALUES (" + formatRow(shard, names, ",") + ")");
    }
  }

  private static String formatRow(LineageShard shard, List<String> names, String separator) {
    return shard.getKey()
        + names.stream()
            .map(name -> separator + shard.getValues().get(name))
            .collect(Collectors.joining());
  }
}
