package io.schemalog.router.session.mysql;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import io.schemalog.mysql.server.CharacterSet;
import io.schemalog.mysql.server.TextResult;
import io.schemalog.router.forwarding.ClientStatement;
import io.schemalog.router.session.local.LocalResult;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The errors and warnings of a session's latest statement. Owned by its event loop. */
final class Diagnostics {
  private static final String ERROR = "Error";

  private record Condition(String level, long code, String message) {}

  private List<Condition> conditions = List.of();

  /** It can exceed the number of conditions, as with {@code max_error_count}. */
  private int count;

  // What @@warning_count and @@error_count show during a statement.
  private int formerCount;
  private List<Condition> formerConditions = List.of();

  /** Called for each statement but SHOW WARNINGS and SHOW ERRORS. */
  void beginStatement() {
    formerCount = count;
    formerConditions = conditions;
    count = 0;
    conditions = List.of();
  }

  long getFormerWarningCount() {
    return formerCount;
  }

  long getFormerErrorCount() {
    return listErrors(formerConditions).size();
  }

  void setError(int number, String message) {
    conditions = List.of(new Condition(ERROR, number, message));
    count = 1;
  }

  /** Replaces the conditions with the rows of {@code replies} to SHOW WARNINGS. */
  void setWarnings(List<byte[]> replies, int reportedCount, CharacterSet characterSet) {
    conditions = new ArrayList<>();
    for (byte[] reply : replies) {
      for (List<byte @Nullable []> row : requireNonNull(TextResult.decode(reply)).rows()) {
        byte[] message = requireNonNull(row.get(2));
        conditions.add(
            new Condition(
                new String(requireNonNull(row.getFirst()), US_ASCII),
                Long.parseLong(new String(requireNonNull(row.get(1)), US_ASCII)),
                characterSet.decodeLeniently(message, 0, message.length)));
      }
    }
    count = Math.max(reportedCount, conditions.size());
  }

  LocalResult listConditions(ClientStatement.ShowConditions show) {
    List<Condition> selected = show.hasOnlyErrors() ? listErrors(conditions) : conditions;
    LocalResult result = new LocalResult(show.listLabels());
    if (show.isCount()) {
      return result.addRow((long) (show.hasOnlyErrors() ? selected.size() : count));
    }
    selected.stream()
        .skip(show.offset())
        .limit(show.limit())
        .forEach(row -> result.addRow(row.level(), row.code(), row.message()));
    return result;
  }

  private static List<Condition> listErrors(List<Condition> all) {
    return all.stream().filter(condition -> condition.level().equals(ERROR)).toList();
  }
}
