package io.schemalog.sql.ddl;

import static io.schemalog.sql.ddl.render.SqlText.quoteIdentifier;
import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Turns simultaneous renames into the steps of one {@code RENAME TABLE}. */
public final class RenameSequence {
  private static final String TEMPORARY_NAME = "_schemalog_revert";

  public record Step(String from, String to) {}

  private RenameSequence() {}

  /** Orders the steps so that each target is free, and breaks cycles with a temporary name. */
  public static List<Step> listSteps(Map<String, String> targetsByName) {
    Map<String, String> namesByTarget = new LinkedHashMap<>();
    targetsByName.forEach((name, target) -> namesByTarget.put(target, name));
    List<Step> steps = new ArrayList<>();
    for (String target : List.copyOf(namesByTarget.keySet())) {
      if (!targetsByName.containsKey(target)) {
        addChain(target, namesByTarget, steps);
      }
    }
    while (!namesByTarget.isEmpty()) {
      String start = namesByTarget.keySet().iterator().next();
      steps.add(new Step(start, TEMPORARY_NAME));
      namesByTarget.put(requireNonNull(targetsByName.get(start)), TEMPORARY_NAME);
      addChain(start, namesByTarget, steps);
    }
    return steps;
  }

  public static String formatStatement(List<Step> steps) {
    return steps.stream()
        .map(step -> quoteIdentifier(step.from()) + " TO " + quoteIdentifier(step.to()))
        .collect(Collectors.joining(", ", "RENAME TABLE ", ""));
  }

  private static void addChain(
      String freeName, Map<String, String> namesByTarget, List<Step> steps) {
    String target = freeName;
    for (String name = namesByTarget.remove(target);
        name != null;
        name = namesByTarget.remove(target)) {
      steps.add(new Step(name, target));
      target = name;
    }
  }
}
