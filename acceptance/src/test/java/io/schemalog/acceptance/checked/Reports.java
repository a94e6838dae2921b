package io.schemalog.acceptance.checked;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.CommandResult;
import java.util.List;

/** Assertions on the report of a checked run. */
final class Reports {
  private Reports() {}

  /**
   * Returns the report, which may have no violation but the one that depends on the machine's
   * speed: a wait of 2 s beside a schema change.
   */
  static String requireOnlySlowQueries(CommandResult result) {
    String description = result.errors() + result.output();
    List<String> kinds =
        result.output().lines().filter(line -> line.matches("[A-Z_]+: \\d+")).toList();
    assertThat(kinds).as(description).allMatch(line -> line.startsWith("BLOCKED_QUERY:"));
    assertThat(result.output())
        .as(description)
        .containsPattern("\nviolations +\\d")
        .doesNotContain("refused for a schema mismatch");
    assertThat(result.exitStatus()).as(description).isEqualTo(kinds.isEmpty() ? 0 : 1);
    return result.output();
  }
}
