package io.schemalog.sql.drift;

import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Matches a shard's tables, or the columns of one, with those that a script leaves.
 *
 * <p>Recorded renames alone do not decide this, because a shard that was loaded from a dump has the
 * results of the script's early renames and no record of them. So the matcher finds the state of
 * the script that is closest to the shard, and follows the script's own renames from there.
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
   * @throws UnrepairableException if no state fits, or equally close ones give different results
   */
  static Map<String, String> matchItems(List<Item> actual, List<List<Item>> states) {
    ScriptMatcher matcher = new ScriptMatcher(actual, states.getLast());
    Set<@Nullable Map<String, String>> closestResults = new HashSet<>();
    int minDistance = Integer.MAX_VALUE;
    for (List<Item> state : states) {
      Map<Item, Item> pairs = matcher.pairWith(state);
      int distance = pairs == null ? Integer.MAX_VALUE : matcher.measureDistance(pairs, state);
      if (pairs == null || distance > minDistance) {
        continue;
      }
      if (distance < minDistance) {
        minDistance = distance;
        closestResults.clear();
      }
      closestResults.add(matcher.followScript(pairs));
    }
    Map<String, String> result =
        closestResults.size() == 1 ? closestResults.iterator().next() : null;
    if (result == null) {
      throw new UnrepairableException(
          "names have been reused, and it is not known which of the file's renames have run; run them yourself, or pass a dump as --file");
    }
    return result;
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

  private int measureDistance(Map<Item, Item> pairs, List<Item> state) {
    int distance = actual.size() + state.size() - 2 * pairs.size();
    for (Map.Entry<Item, Item> pair : pairs.entrySet()) {
      Item item = pair.getKey();
      distance += item.shape().equals(pair.getValue().shape()) ? 0 : 1;
      distance += item.names().size() == 1 || item.hasSameFirstName(pair.getValue()) ? 0 : 1;
    }
    return distance;
  }

  /** Returns null if an item that {@code pairs} lacks may be a differently named intended one. */
  private @Nullable Map<String, String> followScript(Map<Item, Item> pairs) {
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
