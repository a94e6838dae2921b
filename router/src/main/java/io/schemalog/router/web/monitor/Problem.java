package io.schemalog.router.web.monitor;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Something that needs an operator's attention.
 *
 * @param key identifies it across refreshes
 * @param since when it began, or null if that is unknown
 * @param steps what to run next, in order of preference
 * @param link the address parameters that show more, or none
 */
public record Problem(
    String key,
    Severity severity,
    String title,
    @Nullable Since since,
    List<String> details,
    List<Step> steps,
    Map<String, String> link) {
  /** From worst to least. */
  public enum Severity {
    CRITICAL,
    WARNING,
    NOTICE
  }

  /** A shell command, and when to run it. */
  public record Step(String purpose, String command) {
    /**
     * Quotes the {@code arguments} of {@code schemalog}, so that a name cannot become a command.
     */
    public static Step of(String purpose, String... arguments) {
      StringBuilder command = new StringBuilder("schemalog");
      for (String argument : arguments) {
        command
            .append(' ')
            .append(
                argument.matches("[\\w.,:=/-]+")
                    ? argument
                    : "'" + argument.replace("'", "'\\''") + "'");
      }
      return new Step(purpose, command.toString());
    }
  }

  /** Returns, for example, {@code 1 server is} or {@code 3 servers are}. */
  public static String formatCount(int count, String singular, String plural) {
    return count + " " + (count == 1 ? singular : plural);
  }

  /** Prefixes {@code ranges} with {@code shard} or {@code shards}. */
  public static String formatShards(String ranges) {
    return (ranges.matches("\\d+") ? "shard " : "shards ") + ranges;
  }
}
