package io.schemalog.router.session;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.netty.util.collection.LongObjectHashMap;
import io.netty.util.collection.LongObjectMap;
import io.schemalog.catalog.Fingerprint;
import io.schemalog.mysql.server.ConnectionBudget;
import io.schemalog.mysql.server.ResultLayout;
import io.schemalog.sql.query.Query;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/**
 * The first columns that a connection got for each {@code SELECT *}. An emulated PDO statement
 * keeps their names until a result has another number of columns. Owned by the connection's event
 * loop.
 */
final class FirstLayouts {
  private static final int MAX_LAYOUT_COUNT = 256;

  private static final int MAX_NAME_LIST_COUNT = 16;

  /** Estimates the memory of an entry of {@link #evictedNames}. */
  private static final int EVICTED_ENTRY_BYTES = 64;

  /** The digest of the latest of the {@code nameListCount} lists of names that a key had. */
  private record EvictedNames(long digest, int nameListCount) {}

  private record Key(String tableName, int selectListHash, int columnCount) {
    long computeDigest() {
      return Fingerprint.digest(
              (selectListHash + " " + columnCount + " " + tableName).getBytes(UTF_8))
          .low();
    }
  }

  private final ConnectionBudget budget;

  /** What remains of the least recently used keys, by their digests. */
  private final LongObjectMap<EvictedNames> evictedNames = new LongObjectHashMap<>(1);

  private final SequencedMap<Key, List<ResultLayout>> layouts =
      new LinkedHashMap<>(0, 0.75f, /* accessOrder= */ true);

  FirstLayouts(ConnectionBudget budget) {
    this.budget = budget;
  }

  /**
   * Returns whether every list of names that was sent fits {@code layout}, and if so adds its own.
   */
  boolean matchesCachedNames(Query query, ResultLayout layout) {
    Key key = createKey(query, layout);
    List<ResultLayout> sent = layouts.get(key);
    if (sent == null) {
      return tryAddKey(key, layout);
    }
    if (!sent.stream().allMatch(layout::hasSameColumns)) {
      return false;
    }
    return sent.stream().anyMatch(other -> other.getNames().equals(layout.getNames()))
        || sent.stream()
            .anyMatch(
                other -> other.computeColumnNamesDigest() == layout.computeColumnNamesDigest())
        || (sent.size() < MAX_NAME_LIST_COUNT && sent.add(layout));
  }

  /**
   * Returns the first layout whose names the client may apply to {@code layout}, or that if none is
   * kept.
   */
  ResultLayout getFirstLayout(Query query, ResultLayout layout) {
    return layouts.getOrDefault(createKey(query, layout), List.of(layout)).getFirst();
  }

  void clear() {
    budget.release((long) EVICTED_ENTRY_BYTES * evictedNames.size());
    evictedNames.clear();
    layouts.clear();
  }

  /** Returns false if {@code key} was evicted with other names, or the budget is exhausted. */
  private boolean tryAddKey(Key key, ResultLayout layout) {
    long keyDigest = key.computeDigest();
    EvictedNames evicted = evictedNames.get(keyDigest);
    if (evicted != null) {
      boolean hasSameNames = evicted.digest() == layout.computeColumnNamesDigest();
      if (!hasSameNames || evicted.nameListCount() > 1) {
        return hasSameNames;
      }
      evictedNames.remove(keyDigest);
    } else if (layouts.size() == MAX_LAYOUT_COUNT && !budget.tryReserve(EVICTED_ENTRY_BYTES)) {
      return false;
    }
    if (layouts.size() == MAX_LAYOUT_COUNT) {
      Map.Entry<Key, List<ResultLayout>> oldest = requireNonNull(layouts.pollFirstEntry());
      List<ResultLayout> sent = oldest.getValue();
      evictedNames.put(
          oldest.getKey().computeDigest(),
          new EvictedNames(sent.getLast().computeColumnNamesDigest(), sent.size()));
    }
    layouts.put(key, new ArrayList<>(List.of(layout)));
    return true;
  }

  private static Key createKey(Query query, ResultLayout layout) {
    return new Key(query.getTableName(), query.hashSelectList(), layout.getNames().size());
  }
}
