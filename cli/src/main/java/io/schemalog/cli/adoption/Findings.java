package io.schemalog.cli.adoption;

import com.fasterxml.jackson.databind.node.ArrayNode;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** What one part of the check has found, each message once with all its subjects. Thread-safe. */
final class Findings {
  /** Only an error decides the exit status. */
  enum Severity {
    ERROR,
    WARNING
  }

  private record Key(Severity severity, String message) {
    String formatSeverity() {
      return severity.name().toLowerCase(Locale.ROOT);
    }
  }

  private static final int MAX_PRINTED_SUBJECT_COUNT = 20;

  private final Map<Key, Set<String>> subjectsByKey =
      new TreeMap<>(Comparator.comparing(Key::severity).thenComparing(Key::message));

  /** {@code subject} is a server's address or a table's name. */
  synchronized void add(Severity severity, Object subject, String message) {
    subjectsByKey
        .computeIfAbsent(new Key(severity, message), _ -> new LinkedHashSet<>())
        .add(subject.toString());
  }

  synchronized boolean hasError(Object subject, String message) {
    return subjectsByKey
        .getOrDefault(new Key(Severity.ERROR, message), Set.of())
        .contains(subject.toString());
  }

  synchronized long countErrors() {
    return subjectsByKey.keySet().stream().filter(key -> key.severity == Severity.ERROR).count();
  }

  synchronized void print() {
    subjectsByKey.forEach((key, subjects) ->
        System.out.printf(
            "  %s: %s: %s%n", key.formatSeverity(), formatSubjects(subjects), key.message));
  }

  synchronized void addJson(ArrayNode array) {
    subjectsByKey.forEach((key, subjects) -> {
      ArrayNode names =
          array
              .addObject()
              .put("severity", key.formatSeverity())
              .put("message", key.message)
              .putArray("subjects");
      subjects.stream().sorted().forEach(names::add);
    });
  }

  private static String formatSubjects(Collection<String> subjects) {
    List<String> printed = subjects.stream().sorted().limit(MAX_PRINTED_SUBJECT_COUNT).toList();
    int omittedCount = subjects.size() - printed.size();
    return String.join(", ", printed) + (omittedCount == 0 ? "" : " and " + omittedCount + " more");
  }
}
