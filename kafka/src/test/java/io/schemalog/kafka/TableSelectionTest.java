package io.schemalog.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.kafka.shard.TableSelection;
import io.schemalog.kafka.shard.TopicState;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class TableSelectionTest {
  private static final TableSelection BOTH = TableSelection.of(List.of("a", "b"));

  @Test
  void pendingRefreshEndsWhenItsTableIsAcceptedOrDeselected() {
    TableSelection stale = BOTH.withStaleTables(List.of("a", "b"));

    assertThat(stale.withGlobs(List.of("a"), _ -> false).listRefreshGlobs()).containsExactly("a");
    assertThat(stale.withGlobs(List.of("a", "b"), "a"::equals).listRefreshGlobs())
        .containsExactly("b");
  }

  @Test
  void acceptedGlobIsSentWholeAlsoAfterARestart() {
    List<String> globs = List.of("a", "b", "c");
    TableSelection added = applySelections("a,b a").withGlobs(globs, _ -> true);

    assertThat(added.withGlobs(globs, _ -> true).listRefreshGlobs()).containsExactly("b", "c");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"a,b a a,b", "a b b,a*", "a* b ab", "* a a,b", "a b *", "a? c *b", "a* a? a*"})
  void tableThatMayReturnIsRefused(String selections) {
    assertThatThrownBy(() -> applySelections(selections)).hasMessageContaining("' again");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          a a* a       | a
          a * a,b      | a,b
          c c,a* c,ab  | ab
          a* ab,a?     | ''
          a* a*,b* b*  | b*
          a? b a???    | a???
          """)
  void onlyTablesWithoutRowsInKafkaAreSent(String selections, String expectedGlobs) {
    assertThat(String.join(",", applySelections(selections).listRefreshGlobs()))
        .isEqualTo(expectedGlobs);
  }

  /** Spaces separate the successive values of the property tables. No refresh completes. */
  private static TableSelection applySelections(String selections) {
    TopicState state = TopicState.EMPTY;
    for (String globs : selections.split(" ", -1)) {
      TableSelection next = state.selection().withGlobs(List.of(globs.split(",", -1)), _ -> false);
      state = TopicState.parse(state.withSelection(next).toMap());
    }
    return state.selection();
  }
}
