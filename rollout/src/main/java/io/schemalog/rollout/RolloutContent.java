package io.schemalog.rollout;

import io.schemalog.rollout.script.RolloutSpec;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a rollout changes.
 *
 * @param revertedId the rollout that it undoes, in which case it has no statements of its own
 */
public record RolloutContent(
    List<String> statements, List<String> tables, @Nullable String revertedId) {
  static RolloutContent of(RolloutSpec spec) {
    Stream<RolloutSpec.Statement> statements =
        spec.scripts().stream().flatMap(script -> script.statements().stream());
    if (spec.scripts().size() > 1 && !spec.isRevertByName()) {
      // The placement has given some statements of one file to several scripts.
      statements =
          statements.distinct().sorted(Comparator.comparingInt(RolloutSpec.Statement::line));
    }
    return new RolloutContent(
        statements.map(RolloutSpec.Statement::sql).toList(), spec.tables(), spec.revertedId());
  }
}
