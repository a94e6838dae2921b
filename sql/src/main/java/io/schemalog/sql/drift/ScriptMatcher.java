package io.schemalog.sql.drift;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Matches a shard's tables, or the columns of one, with those that a script leaves.
 *
 * <p>Recorded renames alone do not decide this, because a shard that was loaded from a dump has the
 * results of the script's early renames and no record of them. So the matcher looks, for each group
 * of names that renames connect, for the states of the script that the shard's lineages allow. They
 * must all give one result, and a reused name is renamed only if the shard has recorded every
 * earlier rename.
 */
final class ScriptMatcher {
  /**
   * A table or a column.
   *
   * @param id identifies it across the states of the script; unused for a shard's
   * @param names its known names, oldest first, of which the last is the current one
   * @param shape is equal for items of equal structure
   */
  record Item(long id, List<String> names, Object shape) {
    String getName() {
      return names.getLast();
    }

    boolean sharesNameWith(Item other) {
      return !Collections.disjoint(names, other.names);
    }

    /** Returns whether this item's recorded names are the last ones of {@code other}. */
    boolean endsLike(Item other) {
      int offset = other.names.size() - names.size();
      return offset >= 0 && other.names.subList(offset, other.names.size()).equals(names);
    }

    boolean hasSameFirstName(Item other) {
      return names.getFirst().equals(other.names.getFirst());
    }
  }

  private final List<Item> actual;
  private final List<Item> intended;

  private ScriptMatcher(List<Item> actual, List<Item> intended) {
    this.actual = actual;
    this.intended = intended;
  }

  /**
   * Returns the intended name of each of the {@code actual} items that the script keeps.
   *
   * @param states the items after each statement of the script; the last are the intended ones
   * @throws UnrepairableException if no state fits, or several give different results
   */
  static Map<String, String> matchItems(List<Item> actual, List<List<Item>> states) {
    Map<String, String> intendedNames = new TreeMap<>();
    Set<String> renamedNames = new HashSet<>();
    for (Set<String> group : groupNames(actual, states)) {
      renamedNames.addAll(group);
      List<Item> items = selectItems(actual, group);
      if (!items.isEmpty()) {
        List<List<Item>> groupStates =
            states.stream().map(state -> selectItems(state, group)).toList();
        intendedNames.putAll(
            new ScriptMatcher(items, groupStates.getLast()).matchGroup(groupStates));
      }
    }
    for (Item item : actual) {
      if (!renamedNames.contains(item.getName()) && findNamesake(item, states.getLast()) != null) {
        intendedNames.put(item.getName(), item.getName());
      }
    }
    return intendedNames;
  }

  /** Returns the sets of names that the renames of the shard or the script connect. */
  private static List<Set<String>> groupNames(List<Item> actual, List<List<Item>> states) {
    List<Set<String>> groups = new ArrayList<>();
    Stream.concat(actual.stream(), states.stream().flatMap(List::stream))
        .map(Item::names)
        .filter(names -> names.size() > 1)
        .distinct()
        .forEach(names -> {
          Set<String> merged = new HashSet<>(names);
          groups.stream()
              .filter(group -> !Collections.disjoint(group, names))
              .forEach(merged::addAll);
          groups.removeIf(merged::containsAll);
          groups.add(merged);
        });
    return groups;
  }

  private static List<Item> selectItems(List<Item> items, Set<String> names) {
    return items.stream().filter(item -> names.contains(item.getName())).toList();
  }

  private static @Nullable Item findNamesake(Item item, List<Item> state) {
    return state.stream()
        .filter(other -> other.getName().equals(item.getName()))
        .findFirst()
        .orElse(null);
  }

  private Map<String, String> matchGroup(List<List<Item>> states) {
    List<Item> scriptItems = states.stream().flatMap(List::stream).toList();
    boolean reusesNames =
        scriptItems.stream().anyMatch(item -> item.names().size() > 1)
            && scriptItems.stream().map(Item::id).distinct().count() > 1;
    List<List<Item>> allowed =
        states.stream().filter(state -> agreesWith(state, Item::endsLike)).toList();
    List<List<Item>> equal = allowed.stream().filter(this::hasShapesOf).toList();
    if (equal.isEmpty() && hasShapesOf(intended)) {
      // A column that one statement drops and adds keeps a lineage that the script does not give
      // it.
      allowed = List.of();
    }
    Set<@Nullable Map<String, String>> results = new HashSet<>();
    for (List<Item> state : equal.isEmpty() ? allowed : equal) {
      Map<String, String> result = followScript(state);
      boolean isRecorded = agreesWith(state, (item, other) -> item.names().equals(other.names()));
      results.add(!reusesNames || isRecorded || keepsNames(result) ? result : null);
    }
    if (allowed.isEmpty()) {
      // The shard has renames, or lacks or has items, that no state explains.
      Map<String, String> result = followScript(intended);
      results.add(!reusesNames || (hasShapesOf(intended) && keepsNames(result)) ? result : null);
    }
    Map<String, String> result = results.size() == 1 ? results.iterator().next() : null;
    if (result == null) {
      throw new UnrepairableException(
          "names have been reused, and it is not known which of the file's renames have run; run them yourself, or pass a dump as --file");
    }
    return result;
  }

  /** Returns whether {@code state} has the shard's names, and each pair satisfies {@code test}. */
  private boolean agreesWith(List<Item> state, BiPredicate<Item, Item> test) {
    return state.size() == actual.size()
        && actual.stream()
            .allMatch(item -> {
              Item other = findNamesake(item, state);
              return other != null && test.test(item, other);
            });
  }

  private boolean hasShapesOf(List<Item> state) {
    return agreesWith(state, (item, other) -> item.shape().equals(other.shape()));
  }

  private boolean keepsNames(@Nullable Map<String, String> result) {
    return result != null
        && actual.stream().allMatch(item -> item.getName().equals(result.get(item.getName())));
  }

  /** Pairs equal names and plain renames, or returns null if recorded renames contradict that. */
  private @Nullable Map<Item, Item> pairWith(List<Item> state) {
    Map<Item, Item> pairs = new HashMap<>();
    for (boolean isByName : List.of(true, false)) {
      for (Item item : actual) {
        state.stream()
            .filter(other ->
                isByName ? other.getName().equals(item.getName()) : other.sharesNameWith(item))
            .filter(other -> !pairs.containsKey(item) && !pairs.containsValue(other))
            .findFirst()
            .ifPresent(other -> pairs.put(item, other));
      }
    }
    Set<Item> certain = new HashSet<>();
    Set<Item> plausible = new HashSet<>();
    pairs.forEach((item, other) -> {
      if (item.getName().equals(other.getName())) {
        if (item.hasSameFirstName(other)) {
          certain.addAll(List.of(item, other));
        } else if (item.shape().equals(other.shape())) {
          plausible.addAll(List.of(item, other));
        }
      }
    });
    for (Item item : actual) {
      for (Item other : state) {
        if (item.sharesNameWith(other)
            && !other.equals(pairs.get(item))
            && !certain.contains(item)
            && !certain.contains(other)
            && !(plausible.contains(item) && plausible.contains(other))) {
          return null;
        }
      }
    }
    return pairs;
  }

  /**
   * Returns the intended names of a shard that is in {@code state}, or null if its lineages
   * contradict that, or an item that {@code state} lacks may be a differently named intended one.
   */
  private @Nullable Map<String, String> followScript(List<Item> state) {
    Map<Item, Item> pairs = pairWith(state);
    if (pairs == null) {
      return null;
    }
    Map<String, String> names = new TreeMap<>();
    pairs.forEach((item, other) ->
        intended.stream()
            .filter(target -> target.id() == other.id())
            .forEach(target -> names.put(item.getName(), target.getName())));
    for (Item item : actual) {
      for (Item target : intended) {
        if (names.containsKey(item.getName()) || names.containsValue(target.getName())) {
          continue;
        }
        // A name that the script drops and adds again keeps its values.
        if (target.names().equals(List.of(item.getName()))) {
          names.put(item.getName(), target.getName());
        } else if (!pairs.containsKey(item) && item.sharesNameWith(target)) {
          return null;
        }
      }
    }
    return names;
  }
}
