package io.schemalog.agent.state;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.TableVersion;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * Numbers the tables that were created under one name. A table follows those that were renamed away
 * and have not returned, so one that a single shard has created and reverted does not count.
 */
final class TableGenerations {
  private TableGenerations() {}

  /** Returns the generation of a table created after the name's {@code changes}, oldest first. */
  static int computeNextGeneration(String name, List<TimedChange> changes) {
    Map<Long, Integer> generationsByTableId = new HashMap<>();
    NavigableSet<Integer> renamedGenerations = new TreeSet<>(List.of(-1));
    for (int index = 1; index < changes.size(); index++) {
      TimedChange change = changes.get(index);
      TableVersion version = requireNonNull(change.findTable(name)).before();
      if (version == null) {
        continue;
      }
      if (changes.get(index - 1).findSource(version.tableId()) == null) {
        generationsByTableId.put(version.tableId(), renamedGenerations.last() + 1);
      }
      Integer generation = generationsByTableId.get(version.tableId());
      if (generation != null && isRename(change, name)) {
        renamedGenerations.add(generation);
      } else if (generation != null) {
        renamedGenerations.remove(generation);
      }
    }
    return renamedGenerations.last() + 1;
  }

  private static boolean isRename(TimedChange change, String name) {
    return change.tables().stream()
        .anyMatch(table -> table.after() != null && !table.name().equals(name));
  }
}
