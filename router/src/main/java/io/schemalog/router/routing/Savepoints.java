package io.schemalog.router.routing;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The savepoints of a transaction on MySQL. Its shards are unknown until it writes or locks, so the
 * router keeps the names, and creates one savepoint on a shard just before such a statement.
 */
public final class Savepoints {
  private static final int MAX_COUNT = 1024;

  /** The name of the savepoint before a write on several shards. No identifier has a NUL. */
  public static final String STATEMENT = "\0";

  /** A savepoint, with its number on each shard that has written or locked after it. */
  private record Entry(String name, Map<Integer, Integer> idsByShard) {}

  /** The statement that undoes what {@code shard} has done since a savepoint. */
  public record Undo(int shard, String sql) {}

  /** Oldest first. */
  private final List<Entry> entries = new ArrayList<>(0);

  public void add(String name) {
    entries.removeIf(entry -> entry.name().equalsIgnoreCase(name));
    if (entries.size() >= MAX_COUNT && !name.equals(STATEMENT)) {
      throw new SqlException(
          SqlError.LIMIT_EXCEEDED, "A transaction can have " + MAX_COUNT + " savepoints");
    }
    entries.add(new Entry(name, new TreeMap<>()));
  }

  /** Removes the savepoint {@code name} and all later ones, or throws error 1305. */
  public void release(String name) {
    entries.subList(findIndex(name), entries.size()).clear();
  }

  /** Removes the savepoints after {@code name}, and returns what each shard must undo. */
  public List<Undo> rollBackTo(String name) {
    int index = findIndex(name);
    entries.subList(index + 1, entries.size()).clear();
    return entries.get(index).idsByShard().entrySet().stream()
        .map(id -> new Undo(id.getKey(), "ROLLBACK TO SAVEPOINT s" + id.getValue()))
        .toList();
  }

  /** Returns the statement that must precede a write on {@code shard}, if any. */
  public @Nullable String findCreation(int shard) {
    return entries.isEmpty() || entries.getLast().idsByShard().containsKey(shard)
        ? null
        : "SAVEPOINT s" + getNextId(shard);
  }

  /** Records that {@link #findCreation} has run. It stands for all that {@code shard} lacked. */
  public void onCreated(int shard) {
    int id = getNextId(shard);
    entries.forEach(entry -> entry.idsByShard().putIfAbsent(shard, id));
  }

  /** Reuses the numbers of removed savepoints, which MySQL then replaces. */
  private int getNextId(int shard) {
    return entries.stream()
            .mapToInt(entry -> entry.idsByShard().getOrDefault(shard, 0))
            .max()
            .orElse(0)
        + 1;
  }

  private int findIndex(String name) {
    return IntStream.range(0, entries.size())
        .filter(index -> entries.get(index).name().equalsIgnoreCase(name))
        .findFirst()
        .orElseThrow(() ->
            new SqlException(
                SqlError.SAVEPOINT_NOT_FOUND, "SAVEPOINT " + name + " does not exist"));
  }
}
