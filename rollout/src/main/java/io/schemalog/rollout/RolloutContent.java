package io.schemalog.rollout;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a rollout changes.
 *
 * @param revertedId the rollout that it undoes, in which case it has no statements of its own
 */
public record RolloutContent(
    List<String> statements, List<String> tables, @Nullable String revertedId) {
  static RolloutContent of(RolloutSpec spec) {
    return new RolloutContent(
        spec.scripts().stream()
            .flatMap(script -> script.statements().stream())
            .map(RolloutSpec.Statement::sql)
            .toList(),
        spec.tables(),
        spec.revertedId());
  }
}
