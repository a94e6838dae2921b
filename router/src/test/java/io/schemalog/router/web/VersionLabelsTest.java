package io.schemalog.router.web;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.catalog.Fingerprint;
import io.schemalog.catalog.LogPosition;
import io.schemalog.protocol.control.ChangeOrigin;
import io.schemalog.protocol.control.HistoryItem;
import io.schemalog.router.web.VersionLabels.Label;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

final class VersionLabelsTest {
  private final VersionLabels labels = new VersionLabels();
  private final List<Fingerprint> visible = new ArrayList<>();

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
        .map(version -> assignLabel(version, history).text())
        .containsExactly("r1", "r2", "r2.2", "s7", "old");
  }

  @Test
  void definitionsOfOneRolloutOnDriftedShardsAreDistinguished() {
    assertThat(assignLabel(1, List.of(createItem(1, "r5"))).text()).isEqualTo("r5");
    assertThat(assignLabel(2, List.of(createItem(2, "r5"))).text()).isEqualTo("r5/2");
  }

  @Test
  void visibleVersionsGetDistinctColorsAndKeepThem() {
    List<Label> assigned = new ArrayList<>();
    for (int version = 0; version < VersionLabels.COLOR_COUNT; version++) {
      assigned.add(assignLabel(version, List.of(createItem(version, "r" + version + version))));
    }
    assertThat(assigned).map(Label::color).doesNotHaveDuplicates();
    visible.clear();
    assertThat(assignLabel(3, List.of())).isEqualTo(assigned.get(3));
  }

  private Label assignLabel(int version, List<HistoryItem> history) {
    Fingerprint fingerprint = new Fingerprint(0, version);
    visible.add(fingerprint);
    labels.assignLabel(fingerprint, history, visible);
    return requireNonNull(labels.findLabel(List.of(fingerprint)));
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
