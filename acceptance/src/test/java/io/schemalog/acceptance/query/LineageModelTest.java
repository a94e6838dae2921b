package io.schemalog.acceptance.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnLineage;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** Runs {@link LineageSimulation}. {@code -Dlineage.seeds=N} sets the number of seeds. */
class LineageModelTest {
  private static final int SEED_COUNT = Integer.getInteger("lineage.seeds", 500);

  @Test
  void everyAnswerKeepsEachLineageUnderOneName() {
    LineageChecker.Counts counts = runSeeds(SEED_COUNT, UnaryOperator.identity());

    System.out.printf(
        "%d seeds: %d answers, %d required refusals, %d needless ones, %d confirmations%n",
        SEED_COUNT,
        counts.answerCount,
        counts.requiredRefusalCount,
        counts.needlessRefusalCount,
        counts.confirmationCount);
    assertThat(counts.requiredRefusalCount).isPositive();
    assertThat(counts.needlessRefusalCount).isLessThan(counts.answerCount / 20);
  }

  @Test
  void catchesLostFormerNames() {
    assertFaultIsCaught(
        column ->
            column.withLineage(new ColumnLineage(0, List.of(), column.lineage().generation())),
        "wrong answer|hidden drift");
  }

  @Test
  void catchesLostGenerations() {
    assertFaultIsCaught(
        column ->
            column.withLineage(
                new ColumnLineage(
                    column.lineage().legacyId(),
                    column.lineage().formerNames().stream()
                        .map(name -> new ColumnLineage.Name(name.text(), 0))
                        .toList(),
                    0)),
        "wrong answer|hidden drift");
  }

  @Test
  void catchesLineagesThatDependOnColumnIds() {
    assertFaultIsCaught(
        column ->
            column.lineage().isLegacy() || column.lineage().generation() == 0
                ? column
                : column.withLineage(
                    new ColumnLineage(0, column.lineage().formerNames(), column.id())),
        "needless refusal");
  }

  private static void assertFaultIsCaught(UnaryOperator<Column> fault, String expectedPattern) {
    assertThatThrownBy(() -> runSeeds(500, fault))
        .isInstanceOf(AssertionError.class)
        .hasMessageFindingMatch(expectedPattern);
  }

  private static LineageChecker.Counts runSeeds(int seedCount, UnaryOperator<Column> fault) {
    LineageChecker.Counts counts = new LineageChecker.Counts();
    for (int seed = 0; seed < seedCount; seed++) {
      LineageSimulation simulation = new LineageSimulation(seed, fault, counts);
      try {
        simulation.run();
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError(
            "seed " + seed + ": " + e.getMessage() + "\n" + simulation.formatTrace(), e);
      }
    }
    return counts;
  }
}
