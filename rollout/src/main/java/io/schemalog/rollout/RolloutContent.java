package io.schemalog.rollout;

import io.schemalog.catalog.Collation;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a rollout changes.
 *
 * @param revertedId the rollout that it undoes, in which case it has no statements of its own
 * @param defaultCollation the collation of a new table that declares none
 */
public record RolloutContent(
    List<String> statements,
    List<String> tables,
    @Nullable String revertedId,
    Collation defaultCollation) {
  static RolloutContent of(RolloutSpec spec) {
    return new RolloutContent(
        spec.scripts().stream()
            .flatMap(script -> script.statements().stream())
            .map(RolloutSpec.Statement::sql)
            .toList(),
        spec.tables(),
        spec.revertedId(),
        spec.defaultCollation());
  }
}
