package io.schemalog.sql.drift;

import static java.util.Objects.requireNonNull;

import io.schemalog.sql.drift.RepairPlanner.Shard;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Decides which name each table should have, within a group of names that renames connect. */
final class TableNames {
  /** The shards whose tables have equal origins and definitions, of which {@code first} is one. */
  private record Layout(Shard first, List<Integer> shards) {
    boolean hasGap() {
      return first.tables().keySet().stream()
          .anyMatch(name -> first.origins().getOrigin(name).hasGap());
    }
  }

  private TableNames() {}

  /**
   * Returns, for each shard, the intended name of each of its tables that stays. A null {@code
   * schema} takes the names that most shards share.
   *
   * @throws UnrepairableException unless each table is known to get one name on all shards
   */
  static NavigableMap<Integer, Map<String, String>> computeIntendedNames(
      Set<String> names, NavigableMap<Integer, Shard> shards, @Nullable IntendedSchema schema) {
    Map<List<?>, Layout> layoutsByKey = new LinkedHashMap<>();
    shards.forEach((number, shard) ->
        layoutsByKey
            .computeIfAbsent(
                List.of(
                    shard.tables(),
                    shard.origins().dropped(),
                    shard.tables().keySet().stream().map(shard.origins()::getOrigin).toList()),
                _ -> new Layout(shard, new ArrayList<>()))
            .shards()
            .add(number));
    List<Layout> layouts = List.copyOf(layoutsByKey.values());
    Shard reference = schema == null ? chooseReference(layouts) : null;
    NavigableMap<Integer, Map<String, String>> namesByShard = new TreeMap<>();
    for (Layout layout : layouts) {
      Shard shard = layout.first();
      Map<String, String> intendedNames =
          reference != null
              ? followReference(shard, reference)
              : requireNonNull(schema).matchTables(names, shard.tables(), shard.origins());
      layout.shards().forEach(number -> namesByShard.put(number, intendedNames));
    }
    for (Layout first : layouts) {
      for (Layout second : layouts) {
        checkAgreement(first, second, namesByShard);
      }
    }
    checkGaps(layouts, namesByShard, schema != null);
    return namesByShard;
  }

  /**
   * A rename needs the whole history of its shard and, without a file, of one that is as intended.
   */
  private static void checkGaps(
      List<Layout> layouts, Map<Integer, Map<String, String>> namesByShard, boolean hasFile) {
    boolean hasReference = hasFile;
    List<Layout> renamed = new ArrayList<>();
    for (Layout layout : layouts) {
      Map<String, String> names = requireNonNull(namesByShard.get(layout.shards().getFirst()));
      if (layout.first().tables().keySet().stream()
          .allMatch(name -> name.equals(names.get(name)))) {
        hasReference |= !layout.hasGap();
      } else {
        renamed.add(layout);
      }
    }
    for (Layout layout : renamed) {
      if (layout.hasGap() || !hasReference) {
        throw new UnrepairableException(
            "a resynchronization may have skipped a rename, so the history does not show which table each name means");
      }
    }
  }

  /**
   * Returns the pairs of names that may be one table because of a rename that the histories have
   * lost: each shard has only one of the two, and one does not record its creation.
   */
  static List<List<String>> listUnrecordedRenames(Shard first, Shard second) {
    List<List<String>> pairs = new ArrayList<>();
    List<String> secondOnly = listExtraTables(second, first);
    for (String name : listExtraTables(first, second)) {
      for (String other : secondOnly) {
        if (first.origins().getOrigin(name).creation() == null
            || second.origins().getOrigin(other).creation() == null) {
          pairs.add(List.of(name, other));
        }
      }
    }
    return pairs;
  }

  private static List<String> listExtraTables(Shard shard, Shard other) {
    return shard.tables().keySet().stream()
        .filter(name -> !other.tables().containsKey(name))
        .toList();
  }

  /** Returns the first shard of those whose tables and names most shards have. */
  private static Shard chooseReference(List<Layout> layouts) {
    return Collections.max(
            layouts,
            Comparator.comparingInt(candidate ->
                layouts.stream()
                    .filter(layout -> hasSameTables(layout.first(), candidate.first()))
                    .mapToInt(layout -> layout.shards().size())
                    .sum()))
        .first();
  }

  private static boolean hasSameTables(Shard shard, Shard other) {
    Map<String, String> matches = matchTables(shard, other);
    return shard.tables().keySet().equals(other.tables().keySet())
        && shard.tables().keySet().stream().allMatch(name -> name.equals(matches.get(name)));
  }

  /** A table that {@code reference} lacks stays, unless another table has its name there. */
  private static Map<String, String> followReference(Shard shard, Shard reference) {
    Map<String, String> names = new HashMap<>(matchTables(shard, reference));
    listExtraTables(shard, reference).forEach(name -> names.putIfAbsent(name, name));
    return names;
  }

  private static void checkAgreement(
      Layout first, Layout second, Map<Integer, Map<String, String>> namesByShard) {
    Map<String, String> firstNames = requireNonNull(namesByShard.get(first.shards().getFirst()));
    Map<String, String> secondNames = requireNonNull(namesByShard.get(second.shards().getFirst()));
    matchTables(first.first(), second.first())
        .forEach((name, otherName) -> {
          if (!Objects.equals(firstNames.get(name), secondNames.get(otherName))) {
            throw new UnrepairableException(
                "table `%s` of shard %d is `%s` on shard %d, and its intended name is not known"
                    .formatted(
                        name, first.shards().getFirst(), otherName, second.shards().getFirst()));
          }
        });
  }

  private static Map<String, String> matchTables(Shard shard, Shard other) {
    Map<String, String> matches =
        shard
            .origins()
            .matchTables(shard.tables().keySet(), other.origins(), other.tables().keySet());
    for (List<String> pair : listUnrecordedRenames(shard, other)) {
      if (!matches.containsKey(pair.getFirst()) && !matches.containsValue(pair.getLast())) {
        throw new UnrepairableException(
            "the history no longer shows whether table `%s` is named `%s` on other shards"
                .formatted(pair.getFirst(), pair.getLast()));
      }
    }
    return matches;
  }
}
