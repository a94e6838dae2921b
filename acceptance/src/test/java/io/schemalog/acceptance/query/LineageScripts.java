package io.schemalog.acceptance.query;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** Random ALTER TABLE statements over so few column names that they are reused all the time. */
final class LineageScripts {
  static final List<String> NAMES = List.of("a", "b", "c", "d", "e");

  /**
   * The clauses of one statement.
   *
   * @param addedLineages the number that each added column's value records; a column that is absent
   *     here replaces one of its name, and takes that one's number
   */
  record Step(String clauses, Map<String, Long> addedLineages) {
    Step(String clauses) {
      this(clauses, Map.of());
    }
  }

  private final Random random;
  private long lastLineage;

  LineageScripts(Random random) {
    this.random = random;
  }

  long createLineage() {
    return ++lastLineage;
  }

  /** Returns one to three statements for a table with the columns {@code names} after its key. */
  List<Step> createScript(List<String> names) {
    List<String> current = new ArrayList<>(names);
    List<Step> steps = new ArrayList<>();
    for (int remaining = 1 + random.nextInt(3); remaining > 0; remaining--) {
      steps.add(createStep(current));
    }
    return steps;
  }

  /** Returns the names that are not among {@code names}, in random order. */
  List<String> listFreeNames(List<String> names) {
    List<String> free = new ArrayList<>(NAMES);
    free.removeAll(names);
    Collections.shuffle(free, random);
    return free;
  }

  /** Updates {@code names} to what they are after the returned statement. */
  private Step createStep(List<String> names) {
    Collections.shuffle(names, random);
    List<String> free = listFreeNames(names);
    String first = names.getFirst();
    while (true) {
      int kind = random.nextInt(10);
      if ((kind < 4 && free.isEmpty()) || (kind >= 5 && names.size() < 2)) {
        continue;
      }
      String added = free.isEmpty() ? "" : free.getFirst();
      String second = names.getLast();
      if (kind < 4) {
        names.add(added);
      }
      if (kind == 1 || kind == 2 || kind == 5 || kind == 6) {
        names.remove(first);
      }
      return switch (kind) {
        case 0 -> createAddition("", added, " AFTER " + first);
        case 1 -> createAddition("DROP " + first + ", ", added, "");
        case 2 -> new Step(formatRename(first, added));
        case 3 -> createAddition(formatRename(first, added) + ", ", first, "");
        case 4 -> new Step("DROP %1$s, ADD %1$s INT".formatted(first));
        case 5 -> new Step("DROP " + first);
        case 6 -> new Step("DROP " + second + ", " + formatRename(first, second));
        case 7 ->
            createAddition("DROP " + second + ", " + formatRename(first, second) + ", ", first, "");
        case 8 -> new Step(formatRename(first, second) + ", " + formatRename(second, first));
        default -> new Step("MODIFY " + first + " INT AFTER " + second);
      };
    }
  }

  private Step createAddition(String earlierClauses, String name, String position) {
    return new Step(
        earlierClauses + "ADD " + name + " INT" + position, Map.of(name, createLineage()));
  }

  static String formatRename(String oldName, String newName) {
    return "RENAME COLUMN " + oldName + " TO " + newName;
  }
}
