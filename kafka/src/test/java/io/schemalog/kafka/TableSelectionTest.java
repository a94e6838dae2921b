package io.schemalog.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.kafka.shard.TopicState;
import java.util.List;
import org.junit.jupiter.api.Test;

final class TableSelectionTest {
  private static final TopicState BOTH = TopicState.EMPTY.withGlobs(List.of("a", "b"), _ -> false);

  @Test
  void pendingRefreshEndsWhenItsTableIsAcceptedOrDeselected() {
    TopicState stale = BOTH.withStaleGlobs(List.of("a", "b"));

    assertThat(stale.withGlobs(List.of("a"), _ -> false).staleGlobs()).containsExactly("a");
    assertThat(stale.withGlobs(List.of("a", "b"), "a"::equals).staleGlobs()).containsExactly("b");
  }

  @Test
  void globThatReturnsIsRefusedUnlessAccepted() {
    TopicState reduced = BOTH.withGlobs(List.of("a"), _ -> false);

    assertThatThrownBy(() -> reduced.withGlobs(List.of("a", "b"), _ -> false))
        .hasMessageContaining("selects 'b' again");
    assertThat(reduced.withGlobs(List.of("a", "b", "c"), "b"::equals).staleGlobs())
        .containsExactly("c");
  }
}
