package io.schemalog.router.routing;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The savepoints of a transaction on MySQL. Its shard is unknown until it writes or locks, so the
 * router keeps the names, and creates one savepoint in MySQL just before such a statement.
 */
public final class Savepoints {
  private static final int MAX_COUNT = 1024;

  /** A savepoint, which is number {@code id} on {@code shard}, or nowhere yet if that is -1. */
  private record Entry(String name, int shard, long id) {}

  /** The statement that undoes what {@code shard} has done since a savepoint. */
  public record Undo(int shard, String sql) {}

  /** Oldest first. */
  private final List<Entry> entries = new ArrayList<>(0);

  public void add(String name) {
    entries.removeIf(entry -> entry.name().equalsIgnoreCase(name));
    if (entries.size() == MAX_COUNT) {
      throw new SqlException(
          SqlError.LIMIT_EXCEEDED, "A transaction can have " + MAX_COUNT + " savepoints");
    }
    entries.add(new Entry(name, -1, 0));
  }

  /** Removes the savepoint {@code name} and all later ones, or throws error 1305. */
  public void release(String name) {
    entries.subList(findIndex(name), entries.size()).clear();
  }

  /** Removes the savepoints after {@code name}, and returns null if there is nothing to undo. */
  public @Nullable Undo rollBackTo(String name) {
    int index = findIndex(name);
    entries.subList(index + 1, entries.size()).clear();
    Entry entry = entries.get(index);
    return entry.shard() < 0
        ? null
        : new Undo(entry.shard(), "ROLLBACK TO SAVEPOINT s" + entry.id());
  }

  /** Returns the statement that must precede a write on {@code shard}, if any. */
  @Nullable String findCreation(int shard) {
    return entries.isEmpty() || entries.getLast().shard() == shard
        ? null
        : "SAVEPOINT s" + getNextId();
  }

  /** Records that {@link #findCreation} has run. One on another shard has had no write after it. */
  void onCreated(int shard) {
    long id = getNextId();
    entries.replaceAll(
        entry -> entry.shard() == shard ? entry : new Entry(entry.name(), shard, id));
  }

  /** Reuses the numbers of removed savepoints, which MySQL then replaces. */
  private long getNextId() {
    return entries.stream().mapToLong(Entry::id).max().orElse(0) + 1;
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
