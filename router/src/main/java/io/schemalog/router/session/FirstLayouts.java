package io.schemalog.router.session;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.Fingerprint;
import io.schemalog.mysql.server.ResultLayout;
import io.schemalog.sql.query.Query;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The first columns that a connection got for each {@code SELECT *}. An emulated PDO statement
 * keeps their names until a result has another number of columns. Owned by the connection's event
 * loop.
 */
final class FirstLayouts {
  private static final int MAX_LAYOUT_COUNT = 256;

  private static final int MAX_NAME_LIST_COUNT = 16;

  private record Key(String tableName, int selectListHash, int columnCount) {
    long computeDigest() {
      return Fingerprint.digest(
              (selectListHash + " " + columnCount + " " + tableName).getBytes(UTF_8))
          .low();
    }
  }

  private final Supplier<NameListIds> currentIds;

  /** Null until the first eviction. */
  private @Nullable NameListIds nameListIds;

  /** The lists of names that were sent for the least recently used keys. */
  private final BitSet evictedIds = new BitSet(0);

  private final SequencedMap<Key, List<ResultLayout>> layouts =
      new LinkedHashMap<>(0, 0.75f, /* accessOrder= */ true);

  FirstLayouts(Supplier<NameListIds> currentIds) {
    this.currentIds = currentIds;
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

  /** Returns false if {@code key} was evicted with other names, or no other key can be evicted. */
  private boolean tryAddKey(Key key, ResultLayout layout) {
    if (layouts.size() == MAX_LAYOUT_COUNT) {
      if (nameListIds == null) {
        nameListIds = currentIds.get();
      }
      List<Long> sentDigests =
          nameListIds.getIds(key.computeDigest()).entrySet().stream()
              .filter(entry -> evictedIds.get(entry.getValue()))
              .map(Map.Entry::getKey)
              .toList();
      long digest = layout.computeColumnNamesDigest();
      if (sentDigests.stream().anyMatch(sent -> sent != digest)) {
        // All lists that were sent fit each other.
        return sentDigests.contains(digest);
      }
      Map.Entry<Key, List<ResultLayout>> oldest = requireNonNull(layouts.firstEntry());
      for (ResultLayout sent : oldest.getValue()) {
        int id =
            nameListIds.findOrAddId(
                oldest.getKey().computeDigest(), sent.computeColumnNamesDigest());
        if (id < 0) {
          return false;
        }
        evictedIds.set(id);
      }
      layouts.pollFirstEntry();
    }
    layouts.put(key, new ArrayList<>(List.of(layout)));
    return true;
  }

  private static Key createKey(Query query, ResultLayout layout) {
    return new Key(query.getTableName(), query.hashSelectList(), layout.getNames().size());
  }
}
