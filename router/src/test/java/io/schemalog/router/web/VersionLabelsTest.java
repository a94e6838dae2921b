package io.schemalog.router.web;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.catalog.Fingerprint;
import io.schemalog.catalog.LogPosition;
import io.schemalog.protocol.control.ChangeOrigin;
import io.schemalog.protocol.control.HistoryItem;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

final class VersionLabelsTest {
  private final VersionLabels labels = new VersionLabels();

  @Test
  void labelNamesFirstChangeThatMadeDefinition() {
    List<HistoryItem> history =
        List.of(
            createItem(1, "r1"),
            createItem(2, "r2"),
            createItem(3, "r2"),
            createItem(1, "r3"),
            createItem(4, null));
    assertThat(List.of(1, 2, 3, 4, 5))
        .map(version -> VersionLabels.describeOrigin(new Fingerprint(0, version), history))
        .containsExactly("r1", "r2", "r2.2", "s7", "old");
  }

  @Test
  void definitionsOfOneRolloutOnDriftedShardsAreDistinguished() {
    assertThat(labels.assignLabel("r5").text()).isEqualTo("r5");
    assertThat(labels.assignLabel("r5").text()).isEqualTo("r5/2");
  }

  @Test
  void versionsGetDistinctColors() {
    assertThat(
            IntStream.range(0, VersionLabels.COLOR_COUNT)
                .map(version -> labels.assignLabel("r" + version + version).color()))
        .doesNotHaveDuplicates();
  }

  private static HistoryItem createItem(int version, @Nullable String rolloutId) {
    return new HistoryItem(
        new LogPosition(7, 1, 1),
        1,
        "item",
        new Fingerprint(0, version),
        "",
        new ChangeOrigin(rolloutId, null));
  }
}
