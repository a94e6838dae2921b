package io.schemalog.mysqlquery.pool;

import io.schemalog.mysql.query.ConnectionSettings;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The pins that any pool of this process has needed, in the order of their first use, which puts
 * the busiest tables first. Thread-safe.
 */
final class UsedTables {
  static final UsedTables INSTANCE = new UsedTables();

  /** With more, it starts over, and so forgets dropped tables and former settings. */
  private static final int MAX_KEY_COUNT = 100_000;

  private static final int MAX_GROUP_COUNT = 64;

  /** The keys of one purpose, for connections with equal settings. Compared by identity. */
  final class Group {
    final ConnectionSettings settings;
    final Pin.Purpose purpose;
    private final List<Pin.Key> keys = new ArrayList<>();
    private final Set<Pin.Key> distinctKeys = new HashSet<>();

    private Group(GroupKey key) {
      this.settings = key.settings;
      this.purpose = key.purpose;
    }

    List<Pin.Key> listKeys(int startIndex, int maxCount) {
      synchronized (UsedTables.this) {
        return List.copyOf(keys.subList(startIndex, Math.min(keys.size(), startIndex + maxCount)));
      }
    }
  }

  private record GroupKey(ConnectionSettings settings, Pin.Purpose purpose) {}

  private final Map<GroupKey, Group> groups = new HashMap<>();
  private int keyCount;

  synchronized void recordPin(ConnectionSettings settings, Pin.Key key) {
    if (keyCount > MAX_KEY_COUNT || groups.size() > MAX_GROUP_COUNT) {
      groups.clear();
      keyCount = 0;
    }
    Group group = groups.computeIfAbsent(new GroupKey(settings, key.purpose()), Group::new);
    if (group.distinctKeys.add(key)) {
      group.keys.add(key);
      keyCount++;
    }
  }

  /** Returns the groups that have at least {@code minKeyCount} keys. */
  synchronized List<Group> listGroups(int minKeyCount) {
    return groups.values().stream().filter(group -> group.keys.size() >= minKeyCount).toList();
  }
}
